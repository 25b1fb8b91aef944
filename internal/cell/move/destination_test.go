package move

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/replica"
)

func TestMoveWaitsForADestinationWithOneVoter(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		survivor := r.cells[2].WaitForLeader()
		crashNodes(r.cells[2].Nodes()...)
		descriptor := replica.NewDescriptor(2, survivor.Member())
		descriptor.Incarnation, descriptor.ProtocolVersion = 2, peerpb.CurrentProtocol
		survivor.Recover(descriptor)

		w := r.startWriter(bucketKey)
		r.reconcileMove(bucketMove, "")
		time.Sleep(10 * time.Second)
		status := r.reconcileMove(bucketMove, "")
		require.Equal(t, peerpb.TransferStatus_RUNNING, status.State)
		require.Equal(t, ownership.Copying, status.Phase)
		require.Contains(t, status.WaitReason, "has 1 of at least 3 voters")
		w.finish(1)
	})
}

func TestDestinationDiscardsTheMoveOfARemovedSource(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		r.startUntil(bucketMove, "move is copying")
		crashNodes(r.cells[1].Nodes()...)
		original := r.routingMap.Load()
		countIncomingMoves := func(owner routing.CellID, epoch routing.Epoch) int {
			withoutSource, err := original.Apply(routing.Change{
				RemovedCells: []routing.CellID{1},
				SetCells:     []routing.Cell{{ID: 3, Nodes: []string{"node-1"}}},
				SetRoutes:    []routing.Route{{Span: routing.FullSpan, Cell: owner, Epoch: epoch}},
			})
			require.NoError(t, err)
			r.routingMap.Store(withoutSource)
			time.Sleep(10 * time.Second)
			return len(r.cells[2].GetReplica(r.cells[2].WaitForLeader()).Report().IncomingMoves)
		}
		require.Equal(t, 1, countIncomingMoves(3, 1), "the map may predate the source")
		require.Equal(t, 1, countIncomingMoves(2, 2), "the destination may have the only copy")
		require.Zero(t, countIncomingMoves(3, 2))
	})
}
