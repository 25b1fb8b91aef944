package cell_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/replica/replicatest"
)

// errorReceiver keeps the error of a call.
type errorReceiver chan *cellindexv1.Error

func (r errorReceiver) CompleteCall(result *cell.Result) { r <- result.Error }

// readOnFollower returns the error of a GET, or nil.
func (f *fixture) readOnFollower(node *replicatest.Node, object string) *cellindexv1.Error {
	call, result := f.newGet(bucketKey, object), make(errorReceiver, 1)
	call.Completer, call.AllowsFollower = result, true
	f.GetReplica(node).Submit(&call)
	return <-result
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
		require.ErrorIs(t, m.source.readOnFollower(follower, "a"), cellindexv1.Error_UNAVAILABLE)

		m.source.SetFilter(nil)
		time.Sleep(2 * time.Second)
		require.ErrorIs(t, m.source.readOnFollower(follower, "a"), cellindexv1.Error_WRONG_CELL)
	})
}
