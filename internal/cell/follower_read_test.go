package cell_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/celltest"
	"github.com/vokara/cellindex/internal/replica/replicatest"
)

// readOnFollower returns the error of a GET, or nil.
func (f *fixture) readOnFollower(node *replicatest.Node, object string) *cellindexv1.Error {
	return (<-celltest.Submit(f.GetReplica(node), f.newFollowerGet(object))).Error
}

func (f *fixture) newFollowerGet(object string) cell.Call {
	call := f.newGet(bucketKey, object)
	call.AllowsFollower = true
	return call
}

func TestFollowerReadIncludesEveryAcknowledgedWrite(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		node := f.ListOthers(f.WaitForLeader())[0]
		writeAndReadOnFollower := func(object string) *cellindexv1.Error {
			f.requireSuccess(f.newPut(bucketKey, object))
			return f.readOnFollower(node, object)
		}
		require.Nil(t, writeAndReadOnFollower("first"))
		require.Nil(t, writeAndReadOnFollower("second"))
		f.Isolate(node)
		require.Equal(t, cellindexv1.Error_UNAVAILABLE, writeAndReadOnFollower("third").GetReason())
	})
}

func TestLeaderLeavesOnlyRequestedObjectReadsUnconfirmed(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		node := f.WaitForLeader()
		leader := f.GetReplica(node)
		f.requireSuccess(f.newPut(bucketKey, "a"))
		checked, otherRead := f.newGet(bucketKey, "a"), f.newGet(bucketKey, "a")
		checked.ChecksTerm, otherRead.ChecksTerm = true, true
		otherRead.Request = (&cellindexv1.GetBucketUsageRequest{
			Account: checked.Request.Account(), Bucket: checked.Request.Bucket(),
		}).Envelope()
		require.Same(t, leader.TermState(), (<-celltest.Submit(leader, checked)).UncheckedTerm)
		for _, call := range []cell.Call{f.newGet(bucketKey, "a"), otherRead} {
			result := <-celltest.Submit(leader, call)
			require.Nil(t, result.Error)
			require.Nil(t, result.UncheckedTerm)
		}
	})
}

func TestExchangeConfirmsExactlyTheReadsThatArrivedBeforeIt(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		node := f.ListOthers(f.WaitForLeader())[0]
		follower := f.GetReplica(node)
		earlier, later := f.newFollowerGet("a"), f.newFollowerGet("b")
		f.requireSuccess(f.newPut(bucketKey, "a"))
		follower.RecordArrival(&earlier)
		require.Nil(t, f.readOnFollower(node, "a"))
		f.Isolate(node)
		f.requireSuccess(f.newPut(bucketKey, "b"))
		follower.RecordArrival(&later)

		require.Nil(t, (<-celltest.Submit(follower, earlier)).Error)
		require.ErrorIs(t, (<-celltest.Submit(follower, later)).Error, cellindexv1.Error_UNAVAILABLE)
		// That exchange has failed, and so confirms nothing.
		require.ErrorIs(t, (<-celltest.Submit(follower, later)).Error, cellindexv1.Error_UNAVAILABLE)
	})
}

func TestArrivalAtAnotherReplicaConfirmsNoRead(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		followers := f.ListOthers(f.WaitForLeader())
		f.requireSuccess(f.newPut(bucketKey, "a"))
		require.Nil(t, f.readOnFollower(followers[0], "a"))
		f.Isolate(followers[0])
		f.requireSuccess(f.newPut(bucketKey, "b"))
		call := f.newFollowerGet("b")
		f.GetReplica(followers[1]).RecordArrival(&call)
		require.ErrorIs(t, (<-celltest.Submit(f.GetReplica(followers[0]), call)).Error, cellindexv1.Error_UNAVAILABLE)
	})
}

// The followers have the handoff in their logs, and do not learn of its commit. It writes no row of the bucket.
func TestFollowerDoesNotReadASpanWhoseHandoffIsPending(t *testing.T) {
	runInTransfer(t, func(t *testing.T, m *transfer) {
		m.fenceSource()
		m.copyAll()
		time.Sleep(time.Second)
		leader := m.source.WaitForLeader()
		follower := m.source.ListOthers(leader)[0]
		require.ErrorIs(t, m.source.readOnFollower(follower, "a"), cellindexv1.Error_NO_SUCH_KEY)

		proof := m.handOff()
		m.source.SetFilter(func(from, _ *replicatest.Node, message *peerpb.RaftMessage) replicatest.DeliveryRule {
			isReadRound := message.Type == peerpb.RaftMessage_READ_CHECK ||
				message.Type == peerpb.RaftMessage_READ_CHECK_RESPONSE
			return replicatest.DeliveryRule{Drop: from == leader || !isReadRound}
		})
		m.activateDestination(proof)
		m.destination.requireSuccess(m.destination.newPut(bucketKey, "a"))
		queued := m.source.newFollowerGet("a")
		m.source.GetReplica(follower).RecordArrival(&queued)
		require.ErrorIs(t, m.source.readOnFollower(follower, "a"), cellindexv1.Error_UNAVAILABLE)
		// The barrier of that exchange is known, but not applied.
		actual := <-celltest.Submit(m.source.GetReplica(follower), queued)
		require.ErrorIs(t, actual.Error, cellindexv1.Error_UNAVAILABLE)

		m.source.SetFilter(nil)
		time.Sleep(2 * time.Second)
		require.ErrorIs(t, m.source.readOnFollower(follower, "a"), cellindexv1.Error_WRONG_CELL)
	})
}
