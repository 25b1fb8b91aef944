package node

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/node/replicadir"
	"github.com/vokara/cellindex/internal/rpc/peer"
)

// These tests move the bucket of testCell to destinationCell. A new client has
// the original routing map, and so asks testCell first.
const destinationCell routing.CellID = 2

func (r *testRegion) getMovedSpan() routing.Span {
	return routing.SingleKeySpan(r.routingMap.Hasher().Key(testAccount, r.findBucket(testCell)))
}

func (r *testRegion) moveTestBucket() {
	order := ownership.Move{
		ID:          "move",
		Span:        r.getMovedSpan(),
		Source:      testCell,
		Destination: destinationCell,
		Epoch:       2,
	}
	r.waitUntil("the move has finished", func() bool {
		status, err := peer.CallLeader(r.t.Context(), r.w.node.caller, peer.TargetIn(r.routingMap, testCell),
			func(ctx context.Context, connection *grpc.ClientConn) (*peerpb.TransferStatus, error) {
				return peerpb.NewTransferServiceClient(connection).ReconcileMove(
					ctx,
					&peerpb.ReconcileMoveRequest{Move: order.Proto()},
				)
			})
		require.NoError(r.t, err)
		return status.State == peerpb.TransferStatus_FINISHED
	})
}

// loseMove destroys the replicas of cells on a and b, after a move. A move waits
// for every voter, so c misses it by returning with a copy of its disk from before.
func (r *testRegion) loseMove(cells ...routing.CellID) {
	require.NoError(r.t, r.putObject(testCell, "before-move"))
	time.Sleep(time.Second)
	oldCopy := r.c.disk.copySyncedData()
	r.moveTestBucket()
	require.NoError(r.t, r.putObject(testCell, "after-move"))
	r.c.powerOff()
	for _, id := range cells {
		require.NoError(r.t, r.a.node.host.DeleteReplicas(id))
		require.NoError(r.t, r.b.node.host.DeleteReplicas(id))
	}
	r.c.disk = oldCopy
	r.c.start()
	time.Sleep(5 * time.Second)
}

func (r *testRegion) routeMovedSpanTo(id routing.CellID) {
	moved, err := r.routingMap.Apply(routing.Change{
		SetRoutes: []routing.Route{{Span: r.getMovedSpan(), Cell: id, Epoch: 2}},
	})
	require.NoError(r.t, err)
	require.NoError(r.t, r.a.node.maps.Set(moved))
}

func (r *testRegion) recoverFromC(id routing.CellID) *cellindexv1.CellRecoveryPlan {
	plan, err := r.requestRecovery(newRecoveryRequest(id, "a", "b"))
	require.NoError(r.t, err)
	r.connectClient()
	return plan
}

func (r *testRegion) requireOutcome(
	plan *cellindexv1.CellRecoveryPlan,
	outcome cellindexv1.SpanRecovery_Outcome,
	awaitedCell string,
) {
	r.t.Helper()
	require.Equal(r.t,
		[]*cellindexv1.SpanRecovery{{Span: r.getMovedSpan().Proto(), Outcome: outcome, AwaitedCell: awaitedCell}},
		plan.Spans,
	)
}

func TestSourceThatLostItsHandoffDoesNotServeTheBucket(t *testing.T) {
	runInRegion(t, 2, func(t *testing.T, r *testRegion) {
		r.loseMove(testCell)
		plan := r.recoverFromC(testCell)
		r.requireKeys(testCell, "before-move", "after-move")
		r.requireOutcome(plan, cellindexv1.SpanRecovery_RELINQUISHED, "cell-002")

		disk := r.c.disk.copySyncedData()
		const path = "/data/archive/cell-001.1"
		require.NoError(t, replicadir.OpenArchive(disk, path, func(archive replicadir.Archive) error {
			inspection, err := archive.Inspect(cell.InspectReplica, nil)
			require.EqualValues(t, 1, inspection.Content.GetBucketCount(), "the relinquished copy must be archived")
			return err
		}))
		request := &cellindexv1.RecoverCellRequest{Cell: testCell.String(), Archive: "cell-001.1", DryRun: true}
		_, err := (&recoveryService{node: r.w.node}).RecoverCell(t.Context(), request)
		require.ErrorContains(t, err, "cellindex cell export-archive")
	})
}

func TestDestinationThatLostItsActivationOwnsTheEmptySpan(t *testing.T) {
	runInRegion(t, 2, func(t *testing.T, r *testRegion) {
		r.loseMove(destinationCell)
		plan := r.recoverFromC(destinationCell)
		_, err := r.client.CreateBucket(t.Context(), &cellindexv1.CreateBucketRequest{
			Account: testAccount,
			Bucket:  r.findBucket(testCell),
		})
		require.NoError(t, err)
		require.NoError(t, r.putObject(testCell, "new"))
		r.requireKeys(testCell, "new")
		r.requireOutcome(plan, cellindexv1.SpanRecovery_EMPTY, "")
	})
}

func TestSourceKeepsTheOnlyCopyIfBothCellsLostTheMove(t *testing.T) {
	for _, cells := range [][]routing.CellID{{testCell, destinationCell}, {destinationCell, testCell}} {
		t.Run(cells[0].String()+" first", func(t *testing.T) {
			runInRegion(t, 2, func(t *testing.T, r *testRegion) {
				r.loseMove(cells...)
				r.routeMovedSpanTo(destinationCell)

				plan := r.recoverFromC(cells[0])
				require.Error(t, r.putObject(testCell, "disputed"))
				require.Equal(t, cells[1].String(), plan.Spans[0].AwaitedCell)
				require.Contains(t, r.listProblemCodes(), "span_disputed")

				r.recoverFromC(cells[1])
				require.NoError(t, r.putObject(testCell, "new"))
				r.requireKeys(testCell, "before-move", "new")
			})
		})
	}
}
