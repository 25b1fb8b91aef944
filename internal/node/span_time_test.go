package node

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell/backup"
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

// measureV3RecoveryJump returns how far span time moves in a recovery that loses 5 minutes, with a clock that is an
// hour slow. The cell keeps protocol version 3, because it lacks two of its five voters.
func measureV3RecoveryJump(t *testing.T, backupURL string) (jump time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		r := newTestRegion(t)
		retention, err := backup.UpdateSettings(
			&cellindexv1.RetentionSettings{GarbageGracePeriod: durationpb.New(time.Hour)},
			&cellindexv1.UpdateRetentionRequest{BackupUrl: &backupURL}, time.Now())
		require.NoError(t, err)
		r.initialSettings = &peerpb.ControlState{ReplicaCount: 5, Retention: retention}
		stepClock := r.startWithSharedWallClock()
		if backupURL != "" {
			stored, err := backup.OpenRegion(backupURL, r.id)
			require.NoError(t, err)
			defer stored.Close()
			require.NoError(t, stored.Initialize(t.Context(), r.routingMap, time.Now()))
		}
		time.Sleep(5 * time.Second)
		r.c.powerOff()
		time.Sleep(5 * time.Minute)
		reported := r.readSpanTime()
		r.a.powerOff()
		r.b.powerOff()
		stepClock(-time.Hour)
		r.recoverFromStoppedC()
		jump = r.readSpanTime() - reported
		require.False(t, r.findLeader(testCell).Descriptor().SupportsProtocol(peerpb.ProtocolV4))
	})
	return jump
}

func TestRecoveryBeforeProtocolV4NeedsNoCorrectClock(t *testing.T) {
	t.Parallel()
	require.Positive(t, measureV3RecoveryJump(t, ""))
}

// A longer skip would shorten the restore window under a leader of version 3.
func TestRecoveryBeforeProtocolV4TakesTheLostTimeFromTheBackup(t *testing.T) {
	t.Parallel()
	jump := measureV3RecoveryJump(t, "file://"+t.TempDir())
	require.InDelta(t, ownership.MaxDeadlineRetention.Seconds(), jump.Seconds(), 15)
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
