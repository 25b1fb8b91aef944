package cell_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/celltest"
	"github.com/vokara/cellindex/internal/cell/dedup"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// planRecovery returns the contents of a cell that is recovered from the present state.
func (f *fixture) planRecovery(evidence ownership.Evidence) kv.Batch {
	view := f.WaitForLeader().Store().NewView()
	defer view.Close()
	keyspaces := append([]byte{dedup.Keyspace}, cell.OwnershipKeyspaces...)
	for _, bounds := range index.SpanRanges(routing.FullSpan) {
		keyspaces = append(keyspaces, bounds.Start[0])
	}
	contents, err := kv.ReadKeyspaces(view, keyspaces)
	require.NoError(f.t, err)
	survivor, err := cell.ParseReplicaState(contents, 1)
	require.NoError(f.t, err)
	recovery, err := ownership.Recover(survivor, evidence)
	require.NoError(f.t, err)
	recoveryEffects, err := cell.RecoveryEffects(recovery)
	require.NoError(f.t, err)
	return append(contents, recoveryEffects...)
}

// startRecovered starts a new incarnation of cell id, whose wall clock is off by clockOffset.
func startRecovered(t *testing.T, id routing.CellID, effects kv.Batch, clockOffset time.Duration) *fixture {
	return startIncarnation(t, celltest.Options{ID: id, ExtraEffects: effects, WallClockOffset: clockOffset})
}

func startIncarnation(t *testing.T, options celltest.Options) *fixture {
	f := startFixtureWithOptions(t, options)
	f.WaitUntil("the cell serves", func() bool { return f.readSpanTime(bucketKey) != 0 })
	return f
}

func (f *fixture) countDueGarbage() int {
	fetch := f.newCall(bucketKey, (&cellindexv1.FetchGarbageRequest{Span: testMove.Span.Proto()}).Envelope())
	return len(f.requireSuccess(fetch).GetFetchGarbage().Records)
}

func (f *fixture) addGarbage() {
	rejected := f.newPut(bucketKey, "absent")
	rejected.Request.GetPutObject().IfMatch = "other"
	f.requireFailure(rejected, cellindexv1.Error_NO_SUCH_KEY)
}

func (f *fixture) requireGarbageAfterGracePeriod(expectedCount int) {
	time.Sleep(celltest.GarbageGracePeriod - 3*time.Second)
	require.Zero(f.t, f.countDueGarbage())
	time.Sleep(6 * time.Second)
	require.Equal(f.t, expectedCount, f.countDueGarbage())
}

func TestDeadlineStaysPassedAfterRecoveryFromAnOlderState(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		f.addGarbage()
		put := f.repeatWithDeadline(f.newPut(bucketKey, "a"), 10*time.Second)
		effects := f.planRecovery(ownership.Evidence{})
		time.Sleep(5 * time.Minute)
		reported := f.getBucketTime()

		recovered := startRecovered(t, 1, effects, -time.Hour)
		require.Greater(t, recovered.getBucketTime(), reported)
		recovered.requireFailure(put, cellindexv1.Error_OUTCOME_UNKNOWN)
		recovered.addGarbage()
		recovered.requireGarbageAfterGracePeriod(2)

		later := recovered.newPut(bucketKey, "a")
		recovered.powerCycle(time.Hour)
		recovered.requireSuccess(later)
	})
}

// loseWrite takes a minute, in the middle of which it writes. It then recovers the earlier state.
func (f *fixture) loseWrite(t *testing.T, clockOffset time.Duration) (recovered *fixture, lostID, nextID string) {
	effects := f.planRecovery(ownership.Evidence{})
	time.Sleep(30 * time.Second)
	lostID = f.requireSuccess(f.newPut(bucketKey, "a")).GetPutObject().VersionId
	time.Sleep(30 * time.Second)
	recovered = startRecovered(t, 1, effects, clockOffset)
	return recovered, lostID, recovered.requireSuccess(recovered.newPut(bucketKey, "a")).GetPutObject().VersionId
}

func TestRecoveryReusesNoVersionIDAlthoughTheClockHasGoneBack(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		recovered, lostID, nextID := f.loseWrite(t, -time.Hour)
		require.Greater(t, nextID, lostID)
		_, lostID, nextID = recovered.loseWrite(t, -time.Hour-25*time.Second)
		require.Greater(t, nextID, lostID)
	})
}

func TestIncarnationsThatRepeatTheSameTimesShareNoID(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		effects, startTime := f.planRecovery(ownership.Evidence{}), time.Now()
		ids, incarnation := map[int64]bool{}, uint64(1)
		for i := range index.IdentifierClassCount {
			if incarnation++; i%3 == 2 {
				incarnation = cell.AlignIncarnation(uint64(i)*1000, incarnation-1)
			}
			// Each recovery has the same state, and a clock that shows the same time.
			recovered := startIncarnation(t, celltest.Options{
				ID: 1, Incarnation: incarnation, ExtraEffects: effects,
				WallClock: func() time.Time { return startTime },
			})
			put := recovered.newPut(bucketKey, "a")
			put.Request.SetCommitDeadline(int64(recovered.readSpanTime(bucketKey) + time.Minute))
			time.Sleep(time.Second - recovered.readSpanTime(bucketKey)%time.Second + 3*time.Second)
			id := recovered.requireSuccess(put).GetPutObject().WriteId
			require.NotContains(t, ids, id)
			ids[id] = true
		}
	})
}

func TestRecoveryReusesNoVersionIDAlthoughTheClockIsDecadesBehind(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		// The simulated clock starts in the year 2000, so the writes before the recovery are in 2030.
		source := startIncarnation(t, celltest.Options{
			ID: 1, Spans: []routing.Span{ownedSpan}, WallClockOffset: 30 * 365 * 24 * time.Hour,
		})
		source.createBucket(bucketKey)
		_, lostID, nextID := source.loseWrite(t, 0)
		require.Greater(t, nextID, lostID)
	})
}

// recoverBeforeProtocolV4 returns a cell that has lost 5 minutes, and a mutation whose deadline was in them.
func (f *fixture) recoverBeforeProtocolV4(t *testing.T, clockOffset time.Duration) (*fixture, cell.Call) {
	effects := f.planRecovery(ownership.Evidence{})
	time.Sleep(ownership.MaxDeadlineRetention)
	put := f.repeatWithDeadline(f.newPut(bucketKey, "a"), 10*time.Second)
	time.Sleep(5*time.Minute - ownership.MaxDeadlineRetention)
	return startIncarnation(t, celltest.Options{
		ID: 1, ProtocolVersion: peerpb.ProtocolV4 - 1, ExtraEffects: effects, WallClockOffset: clockOffset,
	}), put
}

func TestDeadlineStaysPassedAfterARecoveryOfAStateBeforeProtocolV4(t *testing.T) {
	for _, clockOffset := range []time.Duration{0, -time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			f := startIncarnation(t, celltest.Options{ID: 1, Spans: []routing.Span{ownedSpan}})
			f.createBucket(bucketKey)
			f.addGarbage()
			recovered, put := f.recoverBeforeProtocolV4(t, clockOffset)
			require.GreaterOrEqual(t, recovered.getBucketTime(), ownership.MinResumeTime)
			require.True(t, recovered.WaitForLeader().Replica().Descriptor().SupportsProtocol(peerpb.MinCellProtocol))
			recovered.requireFailure(put, cellindexv1.Error_OUTCOME_UNKNOWN)
			recovered.addGarbage()
			recovered.requireGarbageAfterGracePeriod(2)
		})
	}
}

func TestDeadlineStaysPassedWhenASpanReturnsToItsSource(t *testing.T) {
	runInTransfer(t, func(t *testing.T, m *transfer) {
		m.fenceSource()
		m.activateDestination(m.handOff())
		m.source.powerCycle(time.Minute)
		reported := m.destination.getBucketTime()
		m.commit(m.source.leader.Load().Transitions.Revoke(testMove, nil))
		require.Greater(t, m.source.getBucketTime(), reported)
	})
}

func TestOutdatedCopyKeepsTheGracePeriodsOfItsSpan(t *testing.T) {
	for _, timeOffset := range []time.Duration{-30 * time.Second, time.Hour} {
		t.Run(timeOffset.String(), func(t *testing.T) {
			runInCell(t, func(t *testing.T, source *fixture) {
				// The offset is that of a span which has moved before.
				state := ownership.NewState(1, ownedSpan)
				state.Records[0].TimeOffset = timeOffset
				encoded, err := state.Proto().MarshalVT()
				require.NoError(t, err)
				leader := source.WaitForLeader().Replica()
				require.NoError(t, leader.Execute(t.Context(), func(writer kv.Transaction) error {
					writer.Set([]byte("\x03ownership"), encoded)
					return nil
				}))
				source.powerCycle(0)
				m := &transfer{t: t, source: source, destination: startFixture(t, 2)}
				m.commit(source.leader.Load().Transitions.StartMove(testMove))
				m.commit(m.destination.leader.Load().Transitions.Accept(testMove))
				m.copyAll()
				source.powerCycle(time.Minute)
				source.addGarbage()
				m.copyAll()

				activated := routing.Route{Span: testMove.Span, Cell: testMove.Destination, Epoch: testMove.Epoch}
				effects := m.destination.planRecovery(ownership.Evidence{Routes: []routing.Route{activated}})
				startRecovered(t, 2, effects, 0).requireGarbageAfterGracePeriod(1)
			})
		})
	}
}
