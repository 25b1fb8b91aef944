package ownership

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

func TestRepairOfASpanWithoutAnOwner(t *testing.T) {
	record := Record{Span: routing.FullSpan, Cell: 3, Epoch: 4}
	routes := []routing.Route{record.toRoute()}
	newDisputingState := func(id routing.CellID, copyEpoch routing.Epoch) *State {
		return &State{
			Cell:     id,
			Disputes: []Dispute{{Record: record, Peer: 3, Copy: Copy{true, CopyVersion{id, copyEpoch, 1, 1}}}},
		}
	}
	repairs, err := PlanRepairs(routes, []*State{NewState(3)})
	require.NoError(t, err)
	require.Equal(t, cellindexv1.SpanRecovery_EMPTY, repairs[0].Outcome)

	newer, older := newDisputingState(1, 3), newDisputingState(2, 2)
	repairs, err = PlanRepairs(routes, []*State{newer, older, NewState(3)})
	require.NoError(t, err)
	require.Equal(t, routing.Route{Span: routing.FullSpan, Cell: 1, Epoch: 5}, repairs[0].Route)
	require.Equal(t, cellindexv1.SpanRecovery_OUTDATED, repairs[0].Outcome)

	older = mustCommit(older.Assign(repairs[0].Assignments[0]))
	newer = mustCommit(newer.Assign(repairs[0].Assignments[1]))
	require.NoError(t, newer.CheckOwned(routing.FullSpan))
	_, relinquished, err := older.Resolve(older.Disputes[0], newer)
	require.NoError(t, err)
	require.Equal(t, []routing.Span{routing.FullSpan}, relinquished)
	_, err = newer.Assign(repairs[0].Assignments[1])
	require.ErrorIs(t, err, ErrRefused)
}

func TestRepairDoesNotChooseBetweenTwoServingOwners(t *testing.T) {
	_, err := PlanRepairs(routing.InitialRoutes(1), []*State{
		NewState(1, routing.FullSpan),
		NewState(2, routing.FullSpan),
	})
	require.ErrorContains(t, err, "cell-001 and cell-002 both serve")
}

func TestResolveLeavesASpanWithItsOwnerDespiteAForgottenEpoch(t *testing.T) {
	recovered := &State{
		Cell:     2,
		Disputes: []Dispute{{Record: Record{Span: routing.FullSpan, Cell: 2, Epoch: 2}, Peer: 1}},
	}
	actual, _ := resolveDisputes(t, recovered, NewState(1, routing.FullSpan))
	require.Empty(t, actual.ListOwned())
}
