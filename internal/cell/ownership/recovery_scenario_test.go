package ownership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/routing"
)

// These tests script the schedules of regionModel that few seeds reach.

func (m *regionModel) orderMove(keyIndex int, destination routing.CellID) (source *recoverableCell) {
	m.runUntilStable()
	return m.announceMoveOf(keyIndex, destination)
}

func (m *regionModel) announceMoveOf(keyIndex int, destination routing.CellID) (source *recoverableCell) {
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
	m.finishMoves(m.orderMove(keyIndex, destination))
}

func (m *regionModel) finishMoves(source *recoverableCell) {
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

func (c *recoverableCell) stopWithoutReplicas() {
	c.survivor, c.isUnreachable = &modelReplica{ReplicaState: ReplicaState{State: NewState(c.Cell)}}, true
}

func (m *regionModel) resolveDisputes(c *recoverableCell) {
	for range 5 {
		m.advanceDisputes(c)
		m.deliverMessages()
	}
}

func TestSpanIsServedAfterAThirdCellReturnsWithAForgottenActivation(t *testing.T) {
	for _, thirdHasCopy := range []bool{false, true} {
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
		third.stopWithoutReplicas()
		m.recoverFrom(source, destination)
		third.survivor, third.isUnreachable = nil, false
		m.runControlRound(third)
		require.NoError(t, m.run(0), m.formatTrace())
	}
}

// forgetActivation leaves key 0 with cell 1, while cell 3 records a later activation by cell 2.
func forgetActivation() *regionModel {
	m := newRegionModel(0)
	source, third := m.getCell(1), m.getCell(3)
	m.completeMove(1, 2)
	m.completeMove(0, 3)
	m.completeMove(0, 1)
	owning, destination := source.modelReplica, m.getCell(2).modelReplica
	m.completeMove(0, 2)
	m.recoverFrom(third.modelReplica)
	third.stopWithoutReplicas()
	m.recoverFrom(owning, destination)
	m.resolveDisputes(source)
	m.resolveDisputes(m.getCell(2))
	m.resumeCell(third)
	return m
}

func TestNewestCopyIsServedIfItsDisputeAwaitsAForgottenActivation(t *testing.T) {
	m := forgetActivation()
	newest := m.getCell(1).modelReplica
	m.recoverFrom(newest)
	require.NoError(t, m.run(0), m.formatTrace())
	require.True(t, m.getCell(m.routes[0].Cell).copies[0].contains(newest.copies[0].latest))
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

func TestDisputeDoesNotWaitForARecoveredCellThatHasReleasedItsSpan(t *testing.T) {
	m := newRegionModel(0)
	third := m.getCell(3)
	m.completeMove(0, 3)
	owning := third.modelReplica
	m.completeMove(0, 1)
	m.recoverFrom(owning)
	require.NotEmpty(t, third.fenceClaims)
	source := m.orderMove(0, 2)
	m.recoverFrom(source.modelReplica)
	require.NotEmpty(t, source.Disputes)

	third.stopWithoutReplicas()
	m.resolveDisputes(source)
	require.Equal(t, []routing.CellID{1}, m.listOwners(m.routes[0]), m.formatTrace())
}

// loseTwoMoves moves key 0 from cell 1 over cell 2 to cell 3, and recovers cell 3 without it.
// Only the replica oldest of cell 1 then has the key.
func loseTwoMoves() (m *regionModel, oldest modelReplica) {
	m = newRegionModel(0)
	oldest = m.getCell(1).modelReplica
	m.completeMove(0, 2)
	m.runUntilStable()
	source, destination := m.getCell(2).modelReplica, m.getCell(3).modelReplica
	m.completeMove(0, 3)
	m.getCell(2).survivor = &source
	m.recoverFrom(destination)
	return m, oldest
}

func TestDisputeAwaitsAStoppedCellWhoseReplicaHasANewerCopy(t *testing.T) {
	m, oldest := loseTwoMoves()
	m.getCell(1).survivor = &oldest
	m.resumeCell(m.getCell(2))
	m.resolveDisputes(m.getCell(3))
	require.Empty(t, m.listOwners(m.routes[0]), m.formatTrace())

	m.recoverFrom(oldest)
	require.NoError(t, m.run(0), m.formatTrace())
	require.True(t, m.getCell(m.routes[0].Cell).copies[0].contains(oldest.copies[0].latest))
}

func TestDisputeAwaitsAnUnreachableCellThatWasRecoveredWithItsSpan(t *testing.T) {
	m, oldest := loseTwoMoves()
	m.recoverFrom(oldest)
	m.getCell(1).stopWithoutReplicas()
	m.resumeCell(m.getCell(2))
	m.resolveDisputes(m.getCell(3))
	require.Empty(t, m.listOwners(m.routes[0]), m.formatTrace())

	m.resumeCell(m.getCell(1))
	require.NoError(t, m.run(0), m.formatTrace())
	require.True(t, m.getCell(m.routes[0].Cell).copies[0].contains(oldest.copies[0].latest))
}

func TestFalseRecordOfAPeerMakesNoSecondOwner(t *testing.T) {
	for _, isOwnerDown := range []bool{false, true} {
		m := newRegionModel(0)
		recovered, peer, owner := m.getCell(1), m.getCell(2), m.getCell(3)
		oldest := recovered.modelReplica
		m.completeMove(0, 2)
		m.runUntilStable()
		m.recoverFrom(oldest)
		m.announceMoveOf(0, 3)
		m.finishMoves(peer)
		falsified := peer.clone()
		falsified.setRecord(Record{Span: m.routes[0].Span, Cell: 1, Epoch: 5})
		peer.commit(falsified, nil)
		require.Equal(t, []routing.CellID{2}, recovered.listDisputePeers(m.routes[0].Span)[:1])

		if isOwnerDown {
			owner.stopWithoutReplicas()
		}
		m.adoptClaims(peer)
		m.resolveDisputes(recovered)
		require.Nil(t, recovered.FindOwned(getBucketSpan(0).Start()), m.formatTrace())
	}
}
