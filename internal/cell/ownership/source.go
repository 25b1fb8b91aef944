package ownership

import (
	"cmp"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// maxCancellationCount bounds State.Canceled.
const maxCancellationCount = 32

// Phase is the stage of a move at its source.
type Phase = peerpb.OutgoingMove_Phase

const (
	// Copying means that the source serves reads and writes.
	Copying = peerpb.OutgoingMove_COPYING
	// Fenced means that the source serves reads, and writes wait.
	Fenced = peerpb.OutgoingMove_FENCED
	// HandedOff means that the source redirects, and keeps its copy.
	HandedOff = peerpb.OutgoingMove_HANDED_OFF
)

// Outgoing is a move at its source.
type Outgoing struct {
	Move
	Phase Phase
	// FenceSequence is the last entry that can have written to the span, or 0
	// while Phase is Copying.
	FenceSequence Sequence
	// Proof is set if Phase is HandedOff.
	Proof []byte
}

// listHandoffRecords returns the records that the handoff has replaced, or nil before it.
func (o Outgoing) listHandoffRecords() ([]Record, error) {
	if o.Phase != HandedOff {
		return nil, nil
	}
	verified, err := verifyHandoff(o.Move, o.Proof)
	return verified.records, err
}

// Cancellation says why a move ended without a handoff.
type Cancellation struct {
	ID, Reason string
}

// StartMove begins a move of an owned span. It changes nothing if a move with
// the same ID is running.
func (s *State) StartMove(move Move) (*State, error) {
	switch {
	case s.findOutgoingID(move.ID) >= 0:
		return s, nil
	case s.isCanceled(move.ID):
		return nil, newRefusal("%v was canceled", move)
	case move.Source != s.Cell || move.Destination == s.Cell || move.Destination == routing.ControlCell:
		return nil, newRefusal("%v must lead from %v to another data cell", move, s.Cell)
	}
	if err := s.CheckOwned(move.Span); err != nil {
		return nil, err
	}
	if err := cmp.Or(s.checkWholePartitions(move.Span), s.checkNewMove(move)); err != nil {
		return nil, err
	}
	next := s.clone()
	next.Outgoing = append(next.Outgoing, Outgoing{Move: move})
	return next, nil
}

// Fence stops writes to the span. sequence is that of the entry being evaluated.
func (s *State) Fence(move Move, sequence Sequence) (*State, error) {
	return s.changePhase(Copying, Outgoing{Move: move, Phase: Fenced, FenceSequence: sequence})
}

// Unfence resumes writes to the span. The move continues.
func (s *State) Unfence(move Move) (*State, error) {
	return s.changePhase(Fenced, Outgoing{Move: move, Phase: Copying})
}

// HandOff irrevocably transfers ownership of the span. prepared is a Progress that the destination has
// committed, and now is the source's cell time.
func (s *State) HandOff(move Move, prepared Progress, now time.Duration) (*State, error) {
	outgoing, _ := s.FindOutgoing(move)
	fence := outgoing.FenceSequence
	if !prepared.Includes(fence) {
		return nil, newRefusal("%v is prepared at %v, expected all keys and sequence %d", move, prepared, fence)
	}
	content := handoff{fenceSequence: fence, sourceTime: now, records: s.clipRecords(move.Span), hasResumeTimes: true}
	proof, err := content.signMove(move)
	if err != nil {
		return nil, err
	}
	next, err := s.changePhase(Fenced, Outgoing{move, HandedOff, fence, proof})
	if err != nil {
		return nil, err
	}
	next.setRecord(Record{Span: move.Span, Cell: move.Destination, Epoch: move.Epoch})
	return next, nil
}

// Finish ends a move whose destination has committed Activate. The caller
// deletes the span's data in the same entry.
func (s *State) Finish(move Move) (*State, error) {
	position, err := s.requirePhase(move, HandedOff)
	if err != nil {
		return nil, err
	}
	next := s.clone()
	next.Outgoing = slices.Delete(next.Outgoing, position, position+1)
	return next, nil
}

// Cancel ends a move before its handoff. It also records the ID of a move that
// has not started, so that a late StartMove is refused.
func (s *State) Cancel(id, reason string) (*State, error) {
	next := s.clone()
	if position := s.findOutgoingID(id); position >= 0 {
		if outgoing := s.Outgoing[position]; outgoing.Phase == HandedOff {
			return nil, newRefusal("%v is already handed off", outgoing.Move)
		}
		next.Outgoing = slices.Delete(next.Outgoing, position, position+1)
	}
	if !s.isCanceled(id) {
		next.Canceled = append(next.Canceled, Cancellation{id, reason})
		next.Canceled = next.Canceled[max(0, len(next.Canceled)-maxCancellationCount):]
	}
	return next, nil
}

// Decision is what the source tells a destination that has accepted a move. The
// zero Decision means that the move is still running.
type Decision struct {
	// Proof is set if the destination must activate the span.
	Proof []byte
	// Canceled is set if the destination must discard its copy.
	Canceled bool
}

// Decide returns the decision on a move that this cell started. s must not be
// older than the state that committed StartMove.
//
// The source also forgets a move that succeeded, but only after Activate, and
// then the destination has nothing left to discard. A recovered source can need
// the copy, so it leaves the move to Revoke.
func (s *State) Decide(move Move) Decision {
	outgoing, found := s.FindOutgoing(move)
	willRevoke := slices.ContainsFunc(s.Disputes, func(dispute Dispute) bool {
		return dispute.Peer == move.Destination && dispute.isOpenMove(s.Cell, move)
	})
	return Decision{Proof: outgoing.Proof, Canceled: !found && !willRevoke}
}

// FindOutgoing returns the state of move, and whether it is running.
func (s *State) FindOutgoing(move Move) (Outgoing, bool) {
	if position := s.findOutgoingID(move.ID); position >= 0 && s.Outgoing[position].Move == move {
		return s.Outgoing[position], true
	}
	return Outgoing{}, false
}

// FindProof returns the proof that a redirect for position carries, or nil.
func (s *State) FindProof(position routing.Position) []byte {
	for i := range s.Outgoing {
		if s.Outgoing[i].Span.Contains(position) {
			return s.Outgoing[i].Proof
		}
	}
	return nil
}

func (s *State) changePhase(from Phase, to Outgoing) (*State, error) {
	position, err := s.requirePhase(to.Move, from)
	if err != nil {
		return nil, err
	}
	next := s.clone()
	next.Outgoing[position] = to
	return next, nil
}

// requirePhase returns the position of move in s.Outgoing.
func (s *State) requirePhase(move Move, expected Phase) (int, error) {
	outgoing, found := s.FindOutgoing(move)
	if !found {
		return 0, newRefusal("%v is not running", move)
	}
	if outgoing.Phase != expected {
		return 0, newRefusal("%v is in phase %v, expected %v", move, outgoing.Phase, expected)
	}
	return s.findOutgoingID(move.ID), nil
}

func (s *State) findOutgoingID(id string) int {
	return slices.IndexFunc(s.Outgoing, func(outgoing Outgoing) bool { return outgoing.ID == id })
}

func (s *State) isCanceled(id string) bool {
	return slices.ContainsFunc(s.Canceled, func(canceled Cancellation) bool { return canceled.ID == id })
}
