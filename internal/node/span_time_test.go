package node

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

func (r *testRegion) readSpanTime() time.Duration {
	response, err := r.client.GetBucket(r.t.Context(),
		&cellindexv1.GetBucketRequest{Account: testAccount, Bucket: r.findBucket(testCell)})
	require.NoError(r.t, err)
	return time.Duration(response.SpanTime)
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
	_, err := (&recoveryService{node: r.w.node}).RecoverCell(r.t.Context(), &cellindexv1.RecoverCellRequest{
		Cell: testCell.String(), DiscardedNodes: []string{"a", "b"}, AcceptFreedLocations: true,
	})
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
		time.Sleep(5 * time.Minute)
		reported := r.readSpanTime()
		r.restartOnly()
		reconnect()
		// A larger error would put the resume time below that of the survivor, which reveals it.
		stepClock(-4 * time.Minute)
		r.w.start()
		r.recoverFromStoppedC()
		require.Greater(t, r.readSpanTime(), reported)
	})
}

func TestResumeClockReachesANodeThatMissedTheRecovery(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		const resumeTime = 2 * ownership.MinResumeTime
		r.a.node.resumeClock.Raise(resumeTime)
		time.Sleep(5 * time.Second)
		require.Greater(t, r.w.node.resumeClock.ReadTime(), resumeTime)
	})
}
