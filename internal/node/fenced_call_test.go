package node

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/rpc/peer"
)

// readOwnershipFromW asks each node of testCell once, which takes less than a round of gossip.
func (r *testRegion) readOwnershipFromW() error {
	target := peer.TargetIn(r.routingMap, testCell)
	target.MaxAttemptCount = len(target.Nodes)
	_, err := peer.CallLeader(r.t.Context(), r.w.node.caller, target,
		func(ctx context.Context, connection *grpc.ClientConn) (*peerpb.Ownership, error) {
			request := &peerpb.GetOwnershipRequest{Cell: uint32(testCell)}
			return peerpb.NewTransferServiceClient(connection).GetOwnership(ctx, request)
		})
	return err
}

func (r *testRegion) raiseFenceOnW() {
	r.w.node.fences.Merge(r.t.Context(), &peerpb.Fence{CellId: uint32(testCell), Incarnation: 2})
}

func TestDiscardedLeaderAnswersNoNodeThatHasItsFence(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		require.NoError(t, r.readOwnershipFromW())
		r.raiseFenceOnW()
		require.ErrorContains(t, r.readOwnershipFromW(), "no replica of cell-001 with incarnation 2 or later")
		require.NotEmpty(t, r.getStatus().Cells[0].Leader, "the leader must still lack the fence")
	})
}

func TestAnswerIsDroppedIfAFenceArrivesDuringTheCall(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, r *testRegion) {
		require.NoError(t, r.readOwnershipFromW())
		result := make(chan error)
		go func() { result <- r.readOwnershipFromW() }()
		synctest.Wait()
		r.raiseFenceOnW()
		require.Error(t, <-result)
	})
}
