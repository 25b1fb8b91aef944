package cell_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/celltest"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

func (f *fixture) getBucket() *cellindexv1.GetBucketResponse {
	get := f.newCall(bucketKey, (&cellindexv1.GetBucketRequest{Account: account, Bucket: bucket}).Envelope())
	return f.requireSuccess(get).GetGetBucket()
}

func (f *fixture) newResolution(put cell.Call, historyID uint64) cell.Call {
	write := put.Request.GetPutObject()
	return f.newCall(bucketKey, (&cellindexv1.ResolveLocationRequest{
		Account: account, Bucket: bucket, BucketId: f.getBucket().Bucket.BucketId,
		Key: write.Key, Location: write.Location, WriteDeadline: write.CommitDeadline, HistoryId: historyID,
	}).Envelope())
}

func (f *fixture) resolveWrite(put cell.Call, historyID uint64) cellindexv1.ResolveLocationResponse_State {
	return f.requireSuccess(f.newResolution(put, historyID)).GetResolveLocation().State
}

func TestExpiredWriteDoesNotCommitAfterSpanTimeHasGoneBack(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		first := startRecovered(t, 1, f.planRecovery(ownership.Evidence{}), 0)
		effects := first.planRecovery(ownership.Evidence{})
		time.Sleep(30 * time.Second)
		put := first.repeatWithDeadline(first.newPut(bucketKey, "a"), time.Second)
		time.Sleep(30 * time.Second)

		second := startRecovered(t, 1, effects, -55*time.Second)
		require.Less(t, second.getBucket().SpanTime, put.Request.CommitDeadline())
		second.requireFailure(put, cellindexv1.Error_OUTCOME_UNKNOWN)
		put.Request.SetHistoryID(0)
		second.requireFailure(put, cellindexv1.Error_OUTCOME_UNKNOWN)
		put.GeneratedID = true
		second.requireFailure(put, cellindexv1.Error_DEADLINE_PASSED)
		require.Zero(t, second.countVersions())
		second.requireSuccess(second.repeatWithDeadline(put, time.Second))
	})
}

func TestTwoRecoveriesOfOneStateHaveDifferentHistories(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		require.Zero(t, f.getBucket().HistoryId)
		effects := f.planRecovery(ownership.Evidence{})
		first, second := startRecovered(t, 1, effects, 0), startRecovered(t, 1, effects, 0)
		put := first.repeatWithDeadline(first.newPut(bucketKey, "a"), time.Minute)
		second.requireFailure(put, cellindexv1.Error_OUTCOME_UNKNOWN)
		first.powerCycle(time.Second)
		first.requireSuccess(put)
	})
}

func TestResultThatSurvivesARecoveryIsReturnedWithEitherHistoryID(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		put := f.repeatWithDeadline(f.newPut(bucketKey, "a"), time.Minute)
		expected := f.requireSuccess(put).GetPutObject().VersionId
		recovered := startRecovered(t, 1, f.planRecovery(ownership.Evidence{}), 0)
		distant := recovered.repeatWithDeadline(put, time.Hour)
		distant.Request.SetHistoryID(1)
		for _, retry := range []cell.Call{put, distant, recovered.repeatWithDeadline(put, time.Second)} {
			require.Equal(t, expected, recovered.requireSuccess(retry).GetPutObject().VersionId)
		}
		require.Equal(t, 1, recovered.countVersions())
	})
}

func TestWriteOfALostHistoryIsNotResolvedWithoutItsHistoryID(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		effects := f.planRecovery(ownership.Evidence{})
		first := startRecovered(t, 1, effects, 365*24*time.Hour)
		lost := first.repeatWithDeadline(first.newPut(bucketKey, "a"), time.Second)
		first.requireSuccess(lost)
		second := startRecovered(t, 1, effects, 0)
		second.requireFailure(second.newResolution(lost, 0), cellindexv1.Error_INVALID_ARGUMENT)
		second.resolveWrite(lost, cellindexv1.FirstHistoryID)
		time.Sleep(3 * celltest.GarbageGracePeriod)
		require.Equal(t,
			cellindexv1.ResolveLocationResponse_UNREFERENCED, second.resolveWrite(lost, cellindexv1.FirstHistoryID))
	})
}

func TestWriteOfALostHistoryIsResolvedAfterTheGracePeriod(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		effects := f.planRecovery(ownership.Evidence{})
		first := startRecovered(t, 1, effects, 365*24*time.Hour)
		lost := first.repeatWithDeadline(first.newPut(bucketKey, "a"), time.Second)
		first.requireSuccess(lost)

		second := startRecovered(t, 1, effects, 0)
		// However long it has run, it cannot tell that history from its own successor at the first request.
		time.Sleep(2 * celltest.GarbageGracePeriod)
		for _, delay := range []time.Duration{celltest.GarbageGracePeriod - 3*time.Second, 10 * time.Second} {
			require.Equal(t,
				cellindexv1.ResolveLocationResponse_PENDING, second.resolveWrite(lost, lost.Request.HistoryID()))
			time.Sleep(delay)
		}
		require.Equal(t,
			cellindexv1.ResolveLocationResponse_UNREFERENCED, second.resolveWrite(lost, lost.Request.HistoryID()))

		running := second.repeatWithDeadline(second.newPut(bucketKey, "b"), time.Minute)
		for _, historyID := range []uint64{0, running.Request.HistoryID(), 0} {
			require.Equal(t, cellindexv1.ResolveLocationResponse_PENDING, second.resolveWrite(running, historyID))
			time.Sleep(celltest.GarbageGracePeriod)
		}
	})
}

// startRecoveredTransfer starts testMove from a recovery of f.
func (f *fixture) startRecoveredTransfer(t *testing.T, destinationProtocol uint32) *transfer {
	m := &transfer{
		t:           t,
		source:      startRecovered(t, 1, f.planRecovery(ownership.Evidence{}), 0),
		destination: startFixtureWithOptions(t, celltest.Options{ID: 2, ProtocolVersion: destinationProtocol}),
	}
	m.commit(m.source.leader.Load().Transitions.StartMove(testMove))
	m.commit(m.destination.leader.Load().Transitions.Accept(testMove))
	return m
}

func TestMoveKeepsTheHistory(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		m := f.startRecoveredTransfer(t, peerpb.CurrentProtocol)
		put := m.source.repeatWithDeadline(m.source.newPut(bucketKey, "a"), time.Minute)
		require.NotZero(t, put.Request.HistoryID())
		m.fenceSource()
		m.activateDestination(m.handOff())
		m.destination.requireSuccess(put)
	})
}

func TestRecoveredSpanDoesNotMoveToACellWithProtocolV4(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		require.ErrorContains(t, f.startRecoveredTransfer(t, peerpb.ProtocolV4).sendRound(), "finish the upgrade")
	})
}

func TestSpanThatReturnsToItsSourceHasANewHistory(t *testing.T) {
	runInTransfer(t, func(t *testing.T, m *transfer) {
		m.fenceSource()
		m.activateDestination(m.handOff())
		m.commit(m.source.leader.Load().Transitions.Revoke(testMove, nil))
		require.NotEqual(t, m.destination.getBucket().HistoryId, m.source.getBucket().HistoryId)
		require.Zero(t, m.source.Do(m.source.newGet(bucketKey.Next(), "a")).HistoryID)
	})
}
