package ownership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/routing"
)

// These tests script the schedules of regionModel that few seeds reach.

func (m *regionModel) orderMove(keyIndex int, destination routing.CellID) (source *recoverableCell) {
	m.runUntilStable()
	route := &m.routes[keyIndex]
	route.MoveDestination = destination
	m.orders = append(m.orders, Move{
		ID:          "move",
		Span:        route.Span,
		Source:      route.Cell,
		Destination: destination,
		Epoch:       route.Epoch + 1,
	})
	return m.getCell(route.Cell)
}

// completeMove moves a key, and leaves the move announced in the map.
func (m *regionModel) completeMove(keyIndex int, destination routing.CellID) {
	source := m.orderMove(keyIndex, destination)
	for m.runControlRound(source); len(source.Outgoing) > 0; m.deliverMessages() {
		m.advanceMoves(source)
	}
}

func (m *regionModel) recoverFrom(survivors ...modelReplica) {
	for _, survivor := range survivors {
		m.getCell(survivor.Cell).survivor, m.getCell(survivor.Cell).isDestroyed = &survivor, true
	}
	for _, survivor := range survivors {
		m.restartCell(m.getCell(survivor.Cell))
	}
}

func TestRepairAfterAThirdCellReturnsWithAForgottenActivation(t *testing.T) {
	for expectedFailure, thirdHasCopy := range map[string]bool{
		"ends with the owners [cell-001]": false,
		"cell-003 has not settled":        true,
	} {
		m := newRegionModel(0)
		third := m.getCell(3)
		m.completeMove(1, 2)
		m.completeMove(0, 3)
		thirdSurvivor := third.modelReplica
		m.completeMove(0, 1)
		if !thirdHasCopy {
			thirdSurvivor = third.modelReplica
		}
		source, destination := m.getCell(1).modelReplica, m.getCell(2).modelReplica
		m.completeMove(0, 2)

		m.recoverFrom(thirdSurvivor)
		third.survivor, third.isUnreachable = &modelReplica{ReplicaState: ReplicaState{State: NewState(3)}}, true
		m.recoverFrom(source, destination)
		third.survivor, third.isUnreachable = nil, false
		m.runControlRound(third)
		m.runUntilStable()

		require.ErrorContains(t, m.checkSettled(), expectedFailure, m.formatTrace())
		require.NoError(t, m.repairSpans(), m.formatTrace())
	}
}

func TestWritesAfterAnActivationSurviveAnOutdatedDisputeOfTheSource(t *testing.T) {
	m := newRegionModel(0)
	source, destination := m.orderMove(0, 2), m.getCell(2)
	m.recoverFrom(modelReplica{ReplicaState: ReplicaState{State: NewState(1)}})
	disputing := source.modelReplica
	m.advanceDisputes(source)
	m.deliverMessages()
	for m.runControlRound(source); len(destination.ListOwned()) == 0; {
		m.advanceMoves(source)
	}

	m.messages, source.survivor = nil, &disputing
	m.recoverFrom(destination.modelReplica)
	source.survivor = nil
	require.NoError(t, m.run(0), m.formatTrace())
}
