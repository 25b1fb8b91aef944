package node

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

// newPutWithDeadline returns a request whose commit deadline is timeout ahead of the span time.
func (r *testRegion) newPutWithDeadline(key string, timeout time.Duration) *cellindexv1.PutObjectRequest {
	bucket := r.findBucket(testCell)
	current, err := r.client.GetBucket(r.t.Context(),
		&cellindexv1.GetBucketRequest{Account: testAccount, Bucket: bucket})
	require.NoError(r.t, err)
	return &cellindexv1.PutObjectRequest{
		Account: testAccount, Bucket: bucket, Key: key, Size: 1, Etag: "etag", Location: []byte(key),
		RequestId: key, CommitDeadline: current.SpanTime + int64(timeout), HistoryId: current.HistoryId,
	}
}

// startWithSharedWallClock initializes one cell. All machines have one wall clock, which starts in 2030.
func (r *testRegion) startWithSharedWallClock() (stepClock func(time.Duration)) {
	var offset atomic.Int64
	offset.Store(int64(30 * 365 * 24 * time.Hour))
	for _, machine := range r.listMachines() {
		machine.config.WallClock = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
	}
	r.startAll()
	r.initialize(1)
	return func(step time.Duration) { offset.Add(int64(step)) }
}

// recoverFromStoppedC destroys a and b, and recovers the cell from c, which is powered off.
func (r *testRegion) recoverFromStoppedC() {
	for _, machine := range []*testMachine{r.a, r.b} {
		machine.powerOff()
		machine.wipeDisk()
	}
	for _, machine := range []*testMachine{r.a, r.b, r.c} {
		machine.start()
	}
	time.Sleep(2 * time.Second)
	request := newRecoveryRequest(testCell, "a", "b")
	request.AcceptFreedLocations = true
	_, err := r.requestRecovery(request)
	require.NoError(r.t, err)
}

// The recovery loses 5 minutes in which the cell has reached no other node, and follows a power loss of all nodes.
func TestSecondRecoveryFromAnEarlyStateNeedsNoCorrectClock(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newTestRegion(t)
		stepClock := r.startWithSharedWallClock()
		time.Sleep(5 * time.Second)
		r.c.powerOff()
		r.recoverFromStoppedC()
		r.waitUntilHealthy()
		r.c.powerOff()
		reconnect := r.w.isolate()
		time.Sleep(5*time.Minute - time.Second)
		expired := r.newPutWithDeadline("expired", 0)
		time.Sleep(time.Second)
		r.restartOnly()
		reconnect()
		// A larger error would put the resume time below that of the survivor, which reveals it.
		stepClock(-4 * time.Minute)
		r.w.start()
		r.recoverFromStoppedC()
		attemptCount := 0
		// The attempts continue while the span time reaches the deadline again.
		for r.newPutWithDeadline("", 0).CommitDeadline <= expired.CommitDeadline {
			_, err := r.client.PutObject(t.Context(), expired)
			require.ErrorIs(t, err, cellindexv1.Error_OUTCOME_UNKNOWN)
			time.Sleep(30 * time.Second)
			attemptCount++
		}
		knownissue.ExpectFailure(t, "span-time-goes-back", attemptCount > 0)
		_, err := r.client.PutObject(t.Context(), r.newPutWithDeadline("current", time.Minute))
		require.NoError(t, err)
		r.requireKeys(testCell, "current")
	})
}
