package control

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/rpc/peer"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/rpc/transport/transporttest"
)

type fakeDataCell struct {
	peerpb.UnimplementedTransferServiceServer
	state *ownership.State
}

func (c fakeDataCell) GetOwnership(context.Context, *peerpb.GetOwnershipRequest) (*peerpb.Ownership, error) {
	return c.state.Proto(), nil
}

// newRepairLeader returns a leader whose data cells have committed and reported states.
func newRepairLeader(t *testing.T, states ...*ownership.State) *leader {
	l, network := newMoveLeader(t), transporttest.NewNetwork()
	pool := transport.NewPool(transport.Dialer{Network: network})
	t.Cleanup(pool.Close)
	l.caller = peer.NewCaller(pool)
	for _, state := range states {
		l.reportOwnership(state)
		server := grpc.NewServer()
		peerpb.RegisterTransferServiceServer(server, fakeDataCell{state: state})
		listener, err := network.Listen(l.routingMap.CellNodes(state.Cell)[0].Address)
		require.NoError(t, err)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
	}
	return l
}

func TestRepairOfEmptySpansRequiresEachOwnerToBeNamed(t *testing.T) {
	l := newRepairLeader(t, ownership.NewState(1), ownership.NewState(2), ownership.NewState(3))
	plan, err := l.repairSpans(t.Context(), &cellindexv1.RepairSpansRequest{
		LossyOwners: []string{"cell-001", "cell-002"},
	})
	require.NoError(t, err)
	require.False(t, plan.Applied)
	require.Equal(t, []string{"cell-001", "cell-002", "cell-003"}, plan.LossyOwners)
}

func TestRepairIgnoresTheReportOfADeposedLeader(t *testing.T) {
	spans := routing.SplitEvenly(3)
	l := newRepairLeader(t,
		ownership.NewState(1, spans[0]),
		ownership.NewState(2, spans[1]),
		ownership.NewState(3, spans[2]),
	)
	l.reportOwnership(ownership.NewState(3))
	plan, err := l.repairSpans(t.Context(), &cellindexv1.RepairSpansRequest{DryRun: true})
	require.NoError(t, err)
	require.Empty(t, plan.Spans)
}

func TestAutomaticRepairMakesAnOwnerOnlyOfACopyThatNoCellServes(t *testing.T) {
	spans := routing.SplitEvenly(3)
	disputing := &ownership.State{Cell: 1, Disputes: []ownership.Dispute{{
		Record: ownership.Record{Span: spans[0], Cell: 2, Epoch: 4}, Peer: 2, Copy: ownership.Copy{HasData: true},
	}}}
	// The span of cell 3 has no owner and no copy.
	second, third := ownership.NewState(2, spans[1]), ownership.NewState(3)
	repairs, err := newRepairLeader(t, disputing, second, third).planAutomaticSpanRepairs(t.Context())
	require.NoError(t, err)
	require.Len(t, repairs, 1)
	require.Equal(t, routing.Route{Span: spans[0], Cell: 1, Epoch: 5}, repairs[0].Route)

	withDeposedLeader := newRepairLeader(t, disputing, second, ownership.NewState(3, spans[0]))
	withDeposedLeader.reportOwnership(third)
	for _, l := range []*leader{withDeposedLeader, newRepairLeader(t, disputing, second)} {
		repairs, err = l.planAutomaticSpanRepairs(t.Context())
		require.NoError(t, err)
		require.Empty(t, repairs)
	}
}

func TestAutomaticRepairKeepsAnOwnerOnlyIfEveryCellConfirmsThatItIsNoSecondOwner(t *testing.T) {
	spans := routing.SplitEvenly(3)
	// The map routes spans[2] to cell 3.
	first, second := ownership.NewState(1, spans[0]), ownership.NewState(2, spans[1], spans[2])
	repairs, err := newRepairLeader(t, first, second, ownership.NewState(3)).planAutomaticSpanRepairs(t.Context())
	require.NoError(t, err)
	require.Len(t, repairs, 1)
	require.Equal(t, routing.Route{Span: spans[2], Cell: 2, Epoch: 2}, repairs[0].Route)

	withDeposedLeader := newRepairLeader(t, first, second, ownership.NewState(3, spans[2]))
	withDeposedLeader.reportOwnership(ownership.NewState(3))
	for name, l := range map[string]*leader{
		"deposed leader": withDeposedLeader, "stopped cell": newRepairLeader(t, first, second),
	} {
		t.Run(name, func(t *testing.T) {
			repairs, err := l.planAutomaticSpanRepairs(t.Context())
			require.NoError(t, err)
			require.Empty(t, repairs)
		})
	}
}

func TestAutomaticRepairServesASpanEmptyOnlyIfItsDisputeCannotEnd(t *testing.T) {
	spans := routing.SplitEvenly(3)
	disputing := &ownership.State{Cell: 1, Disputes: []ownership.Dispute{{
		Record: ownership.Record{Span: spans[0], Cell: 2, Epoch: 4}, Peer: 2,
	}}}
	// No cell owns or disputes the span of cell 3.
	l := newRepairLeader(t, disputing, ownership.NewState(2, spans[1]), ownership.NewState(3))
	repairs, err := l.planAutomaticSpanRepairs(t.Context())
	require.NoError(t, err)
	require.Len(t, repairs, 1)
	require.Equal(t, routing.Route{Span: spans[0], Cell: 1, Epoch: 5}, repairs[0].Route)
	require.Equal(t, cellindexv1.SpanRecovery_EMPTY, repairs[0].Outcome)
}

func TestRepairWaitsUntilItsOwnerHasTheLatestHandovers(t *testing.T) {
	l := newRepairLeader(t, ownership.NewState(1), ownership.NewState(2), ownership.NewState(3))
	settings := &cellindexv1.RetentionSettings{Handovers: &cellindexv1.Handovers{Epoch: 1}}
	l.state, l.cells[2].Leader.Cell.Retention = &peerpb.ControlState{Retention: settings}, settings
	err := l.applySpanRepair(t.Context(), ownership.Repair{Route: routing.Route{Cell: 1}})
	require.ErrorContains(t, err, "handovers")
	require.NoError(t, l.applySpanRepair(t.Context(), ownership.Repair{Route: routing.Route{Cell: 2}}))
}
