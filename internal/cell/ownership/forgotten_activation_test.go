package ownership

import (
	"errors"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

// In these tests, a third cell records an activation that has been forgotten, and a cell is lost before the repair.
// The model requires that a cell serves a key empty only if its plan has shown that.

func (c *recoverableCell) addFalseRecord(owner routing.CellID, epoch routing.Epoch) {
	next := c.clone()
	next.setRecord(Record{Span: c.model.routes[0].Span, Cell: owner, Epoch: epoch})
	c.commit(next, nil)
}

func (m *regionModel) recreateCell(id routing.CellID) {
	m.recoverFrom(modelReplica{ReplicaState: ReplicaState{State: NewState(id)}})
}

func TestRecreatedOwnerServesASpanDespiteAForgottenActivation(t *testing.T) {
	m := forgetActivation()
	m.recreateCell(1)
	require.NoError(t, m.run(0), m.formatTrace())
}

func TestSpanWithoutACopyIsServedAfterAForgottenOffer(t *testing.T) {
	m := newRegionModel(0)
	m.completeMove(0, 2)
	m.orderMove(0, 3)
	m.recreateCell(2)
	m.getCell(3).addFalseRecord(1, 3)
	require.NoError(t, m.run(0), m.formatTrace())
}

func TestForgottenActivationMakesNoSecondOwnerWhileTheFirstIsDown(t *testing.T) {
	m := newRegionModel(0)
	recovered, owner := m.getCell(1), m.getCell(2)
	recoveredSurvivor, ownerSurvivor := recovered.modelReplica, owner.modelReplica
	m.completeMove(0, 2)
	m.runUntilStable()
	m.getCell(3).addFalseRecord(1, 3)
	owner.survivor = &ownerSurvivor
	m.recoverFrom(recoveredSurvivor)
	m.resolveDisputes(recovered)
	m.resumeCell(owner)
	require.NoError(t, m.run(0), m.formatTrace())
	require.Equal(t, []routing.CellID{2}, m.listOwners(m.routes[0]))
}

func TestDisputeWithARemovedCellIsRepairedAutomatically(t *testing.T) {
	record := Record{Span: routing.FullSpan, Cell: 3, Epoch: 1}
	disputing := &State{Cell: 2, Disputes: []Dispute{{Record: record, Peer: 3}}}
	repairs := PlanLosslessRepairs(routing.InitialRoutes(1), []*State{NewState(1, routing.FullSpan), disputing})
	require.Len(t, repairs, 1)
	require.Equal(t, cellindexv1.SpanRecovery_KEPT, repairs[0].Outcome)
}

func runLossAfterFalseClaimModels(t *testing.T, seedCount uint64) {
	for seed := range seedCount {
		m := newRegionModel(seed)
		err := m.run(10 + int(seed%100))
		for _, route := range m.routes {
			m.addFalseClaim(route, true)
		}
		m.stopCell(m.getCell(m.routes[0].Cell))
		m.stopPeriod = math.MaxInt
		if err := errors.Join(err, m.run(int(seed%50))); err != nil {
			t.Fatalf("seed %d: %v\n%s", seed, err, m.formatTrace())
		}
	}
}

func TestLossAfterFalseClaimsNeedsNoOperator(t *testing.T) {
	t.Parallel()
	runLossAfterFalseClaimModels(t, 200)
}
