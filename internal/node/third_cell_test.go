package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// thirdCell takes no part in the move of lost_move_test.go.
const thirdCell routing.CellID = 3

func (r *testRegion) deleteEveryReplica(id routing.CellID) {
	for _, machine := range []*testMachine{r.a, r.b, r.c} {
		require.NoError(r.t, machine.node.host.DeleteReplicas(id))
	}
}

func TestDisputeDoesNotWaitForAnUnrelatedRecoveredCell(t *testing.T) {
	runInRegion(t, 3, func(t *testing.T, r *testRegion) {
		r.loseMove(testCell, destinationCell, thirdCell)
		r.routeMovedSpanTo(destinationCell)
		r.recoverFromC(thirdCell)
		r.deleteEveryReplica(thirdCell)

		r.recoverFromC(testCell)
		r.recoverFromC(destinationCell)
		require.NoError(t, r.putObject(testCell, "new"))
		r.requireKeys(testCell, "before-move", "new")
	})
}

func TestDisputeWaitsForAStoppedCellWhoseFenceClaimsItsSpan(t *testing.T) {
	runInRegion(t, 3, func(t *testing.T, r *testRegion) {
		r.loseMove(testCell, destinationCell)
		r.routeMovedSpanTo(destinationCell)
		r.deleteEveryReplica(thirdCell)
		fences := r.w.node.fences
		proposed := &peerpb.Fence{CellId: uint32(thirdCell), Incarnation: 2}
		fences.Raise(t.Context(), r.w.node.pool, r.id, r.describeNodes(), proposed, r.getMovedSpan())

		r.recoverFromC(testCell)
		r.recoverFromC(destinationCell)
		require.Error(t, r.putObject(testCell, "disputed"))
		fences.ConfirmClaims(t.Context(), thirdCell, 2, nil)
		r.waitUntil("the span is served", func() bool { return r.putObject(testCell, "new") == nil })
		r.requireKeys(testCell, "before-move", "new")
	})
}

func TestFenceClaimsASpanFromTheRecoveryUntilTheCellReleasesIt(t *testing.T) {
	runInRegion(t, 2, func(t *testing.T, r *testRegion) {
		r.loseMove(testCell, destinationCell)
		r.routeMovedSpanTo(destinationCell)
		r.recoverFromC(testCell)
		r.c.powerOff()
		require.Equal(t, []routing.CellID{testCell}, r.w.node.fences.ListClaimants(r.getMovedSpan()))
		r.c.start()
		time.Sleep(5 * time.Second)

		r.recoverFromC(destinationCell)
		require.NoError(t, r.putObject(testCell, "new"))
		r.waitUntil("only the owner claims the span", func() bool {
			claimants := r.w.node.fences.ListClaimants(r.getMovedSpan())
			return len(claimants) == 1 && claimants[0] == testCell
		})
		require.Empty(t, r.w.node.fences.ListClaimants(routing.SingleKeySpan(routing.Key{})))
	})
}

func TestDisputeSeesTheCopyOfAStoppedCell(t *testing.T) {
	runInRegion(t, 2, func(t *testing.T, r *testRegion) {
		r.loseMove(testCell)
		evidence, err := r.w.node.collectDisputeEvidence(t.Context())
		require.NoError(t, err)
		require.Len(t, evidence.Serving, 1)
		require.NoError(t, evidence.Serving[0].CheckOwned(r.getMovedSpan()))
		require.Len(t, evidence.Stopped, 1)
		require.NoError(t, evidence.Stopped[0].CheckOwned(r.getMovedSpan()))
	})
}
