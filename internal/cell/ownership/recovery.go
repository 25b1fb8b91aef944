package ownership

import (
	"cmp"
	"fmt"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

// ReplicaState is what one replica stores of a cell that has no leader. It can
// lack any number of committed transitions.
type ReplicaState struct {
	*State
	// Receipts describes the copies of the incoming moves.
	Receipts map[Move]Receipt
	// Sequence is the last that the replica has of Incarnation.
	Incarnation Incarnation
	Sequence    Sequence
	// IsFenced means that the cell may have had a later incarnation, which can have overruled any claim in State.
	IsFenced bool
}

// dropFencedClaims reduces a fenced replica to its complete copies, as disputes that name no owner or peer.
func (s ReplicaState) dropFencedClaims() ReplicaState {
	if !s.IsFenced {
		return s
	}
	reduced := NewState(s.Cell)
	for _, stored := range s.listCompleteCopies() {
		reduced.Disputes = append(reduced.Disputes, Dispute{Record: Record{Span: stored.span}, Copy: stored.Copy})
	}
	return ReplicaState{State: reduced}
}

// Evidence is what the rest of a region knows, collected while the cell to be
// recovered has no leader. Serving and Stopped together list every other data cell.
type Evidence struct {
	// Routes are those of the newest routing map.
	Routes []routing.Route
	// Serving holds the states that leaders report, without secrets and proofs.
	Serving []*State
	// The owned spans and the moves of Stopped only help to choose the peer of a
	// dispute, because they can come from entries that were never committed.
	Stopped []ReplicaState
	// Unreachable lists the stopped cells that have no readable replica of their latest incarnation,
	// but can return with one.
	Unreachable []routing.CellID
}

// UnreachableCellError refuses the recovery of a cell that knows no span, is fenced, or would
// own one without its data. A dispute passes a span on without the routing map, so
// the unreachable cell can hold the only record of it.
type UnreachableCellError struct {
	Recovered, Unreachable routing.CellID
}

func (e *UnreachableCellError) Error() string {
	return fmt.Sprintf(
		"%v has no reachable replica, and can own a span of %v since an earlier recovery",
		e.Unreachable,
		e.Recovered,
	)
}

// Recovery is the first state of a new incarnation of a cell.
type Recovery struct {
	// State has no moves.
	State *State
	// PartialCopies are the spans whose data the caller must delete.
	PartialCopies []routing.Span
	// Spans describes each span that the cell does not simply continue to serve.
	Spans []*cellindexv1.SpanRecovery
}

// Recover corrects survivor for the transitions that it may lack. The cell owns a
// span at once only if evidence shows no later owner and no move that could lead
// to one. Every span in doubt becomes a Dispute, so evidence alone, which includes
// the routing map, never causes a complete copy to be deleted.
func Recover(survivor ReplicaState, evidence Evidence) (Recovery, error) {
	records, err := survivor.listActivatedRecords()
	if err != nil {
		return Recovery{}, err
	}
	evidence.Stopped = slices.Clone(evidence.Stopped)
	for i, stopped := range evidence.Stopped {
		evidence.Stopped[i] = stopped.dropFencedClaims()
	}
	var table fragmentTable
	table.addSurvivor(survivor, records)
	if survivor.IsFenced {
		table.update(routing.FullSpan, (*fragment).clearClaims)
	}
	table.addOwners(survivor.Cell, evidence)
	table.addMoves(survivor.Cell, evidence.listMoves(survivor.dropFencedClaims().State))
	table.addRevocableMoves(survivor.Cell, evidence)
	table.addAnnouncedMoves(survivor.Cell, evidence)
	table.addUnconfirmedMoves(survivor.Cell, evidence.Stopped)
	table.addSupersededMoves(survivor.Cell, evidence)
	table.addOtherCopies(evidence)

	fragments := table.listFragments()
	ownsEmptySpan := slices.ContainsFunc(
		fragments,
		func(f fragment) bool { return f.Cell == survivor.Cell && !f.HasData },
	)
	knowsNoSpan := survivor.IsFenced || len(records)+len(survivor.Disputes) == 0
	if len(evidence.Unreachable) > 0 && (ownsEmptySpan || knowsNoSpan) {
		return Recovery{}, &UnreachableCellError{survivor.Cell, evidence.Unreachable[0]}
	}

	recovery := Recovery{State: &State{Cell: survivor.Cell, Canceled: survivor.Canceled}}
	for _, f := range fragments {
		if f.Peer != noCell && !evidence.hasCell(f.Peer) {
			f.Peer = noCell
		}
		if f.NextPeer != noCell && !evidence.hasCell(f.NextPeer) {
			f.NextPeer = noCell
		}
		recovery.addFragment(f)
	}
	for _, move := range survivor.Incoming {
		if survivor.Receipts[move].Cursor != EndCursor {
			recovery.PartialCopies = append(recovery.PartialCopies, move.Span)
		}
	}
	return recovery, nil
}

func (r *Recovery) addFragment(f fragment) {
	self := r.State.Cell
	outcome := f.predictOutcome(self)
	switch f.Peer = f.choosePeer(self); {
	case f.Peer != noCell:
		f.RequiresCopy = !f.HasData && outcome != cellindexv1.SpanRecovery_EMPTY
		f.NextPeer = cmp.Or(f.copyHolder, f.NextPeer)
		if f.NextPeer == f.Peer {
			f.NextPeer = noCell
		}
		r.State.Disputes = append(r.State.Disputes, f.Dispute)
	case f.Cell == self || f.isRelevant:
		r.State.Records = append(r.State.Records, f.Record)
	}
	if f.Peer != noCell || (f.Cell == self && outcome != cellindexv1.SpanRecovery_KEPT) {
		span := &cellindexv1.SpanRecovery{Span: f.Span.Proto(), Outcome: outcome}
		if f.Peer != noCell {
			span.AwaitedCell = f.Peer.String()
		}
		r.Spans = append(r.Spans, span)
	}
}

// choosePeer returns the cell whose state decides the owner of f, or noCell.
func (f fragment) choosePeer(self routing.CellID) routing.CellID {
	// Both cells of a move can have forgotten an activation that only a third cell shows.
	isUnconfirmed := f.Epoch > max(f.mappedEpoch, f.survivorEpoch)
	switch {
	case f.Cell == self && isUnconfirmed:
		return cmp.Or(f.movePeer, f.Peer, f.copyHolder, f.otherMappedCell)
	case f.Cell == self:
		return cmp.Or(f.movePeer, f.Peer, f.copyHolder)
	case f.HasData:
		return cmp.Or(f.movePeer, f.Cell)
	case f.isRelevant && isUnconfirmed && !f.isStoredByServingCell:
		return cmp.Or(f.movePeer, f.Peer, f.Cell)
	default:
		return cmp.Or(f.movePeer, f.Peer)
	}
}

// predictOutcome assumes that the peer knows no later owner but the recovered cell.
// A peer that does not serve the span can have deleted its copy.
func (f fragment) predictOutcome(self routing.CellID) cellindexv1.SpanRecovery_Outcome {
	canBecomeOwner := f.Cell == self || (!f.isStoredByServingCell && (f.movePeer != noCell || !f.HasData))
	switch {
	case !canBecomeOwner && f.movePeer != noCell:
		return cellindexv1.SpanRecovery_RETURNED
	case !canBecomeOwner:
		return cellindexv1.SpanRecovery_RELINQUISHED
	case !f.HasData:
		return cellindexv1.SpanRecovery_EMPTY
	case f.Epoch > f.survivorEpoch:
		return cellindexv1.SpanRecovery_OUTDATED
	default:
		return cellindexv1.SpanRecovery_KEPT
	}
}

// listActivatedRecords returns the records of s without its unfinished handoffs.
func (s *State) listActivatedRecords() ([]Record, error) {
	reverted := s.clone()
	for _, outgoing := range s.Outgoing {
		records, err := outgoing.listHandoffRecords()
		if err != nil {
			return nil, err
		}
		for _, record := range records {
			reverted.setRecord(record)
		}
	}
	return reverted.Records, nil
}

// listMoves returns the moves in which the cell of survivor may take part, from
// the most to the least reliable source.
func (e Evidence) listMoves(survivor *State) []Move {
	moves := e.listAnnouncedMoves()
	for _, state := range e.listStates() {
		moves = append(moves, state.ListMoves()...)
	}
	return e.filterMoves(survivor.Cell, append(moves, survivor.ListMoves()...))
}

func (e Evidence) listAnnouncedMoves() (moves []Move) {
	for _, route := range e.Routes {
		if route.MoveDestination != noCell {
			moves = append(
				moves,
				Move{Span: route.Span, Source: route.Cell, Destination: route.MoveDestination, Epoch: route.Epoch + 1},
			)
		}
	}
	return moves
}

// filterMoves keeps the moves between self and a cell that still exists.
func (e Evidence) filterMoves(self routing.CellID, moves []Move) []Move {
	return slices.DeleteFunc(moves, func(move Move) bool {
		return !move.involvesCell(self) || !e.hasCell(move.getPeer(self))
	})
}

func (e Evidence) listStates() []*State {
	states := slices.Clone(e.Serving)
	for _, stopped := range e.Stopped {
		states = append(states, stopped.State)
	}
	return states
}

// hasCell is false for a cell that has been removed, and so would never answer.
func (e Evidence) hasCell(id routing.CellID) bool { return findState(e.listStates(), id) != nil }
