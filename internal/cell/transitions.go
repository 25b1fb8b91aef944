package cell

import (
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/replica"
)

// Transitions proposes the changes of a cell's ownership during one term.
type Transitions struct {
	config            *Config
	proposeEntry      proposeFunc
	proposeUnfence    proposeFunc
	getReplica        func() *replica.Replica
	getReleasedTime   func() time.Duration
	getActivationTime func(_ ownership.Move, proof []byte) time.Duration
}

// StartMove proposes ownership.State.StartMove.
func (t Transitions) StartMove(move ownership.Move) *Proposal {
	return t.proposeTransition(func(e *entry) (*ownership.State, error) { return e.state.StartMove(move) })
}

// Fence proposes ownership.State.Fence.
func (t Transitions) Fence(move ownership.Move) *Proposal {
	return t.proposeTransition(func(e *entry) (*ownership.State, error) { return e.state.Fence(move, e.sequence) })
}

// Unfence proposes ownership.State.Unfence.
func (t Transitions) Unfence(move ownership.Move) *Proposal {
	unfence := func(e *entry) (*ownership.State, error) { return e.state.Unfence(move) }
	return t.proposeUnfence(evaluateTransition(unfence))
}

// HandOff proposes ownership.State.HandOff.
func (t Transitions) HandOff(move ownership.Move, prepared ownership.Progress) *Proposal {
	return t.proposeTransition(func(e *entry) (*ownership.State, error) {
		return e.state.RecordRelease(move.Span, t.getReleasedTime()).HandOff(move, prepared, e.time)
	})
}

// Finish proposes ownership.State.Finish.
func (t Transitions) Finish(move ownership.Move) *Proposal {
	return t.proposeTransition(func(e *entry) (*ownership.State, error) { return e.state.Finish(move) })
}

// Cancel proposes ownership.State.Cancel.
func (t Transitions) Cancel(id, reason string) *Proposal {
	return t.proposeTransition(func(e *entry) (*ownership.State, error) { return e.state.Cancel(id, reason) })
}

// Accept proposes ownership.State.Accept.
func (t Transitions) Accept(move ownership.Move) *Proposal {
	return t.proposeTransition(func(e *entry) (*ownership.State, error) { return e.state.Accept(move) })
}

// Discard proposes ownership.State.Discard.
func (t Transitions) Discard(move ownership.Move) *Proposal {
	return t.proposeTransition(func(e *entry) (*ownership.State, error) { return e.state.Discard(move) })
}

// Activate proposes ownership.State.Activate.
func (t Transitions) Activate(move ownership.Move, proof []byte) *Proposal {
	activationTime := t.getActivationTime(move, proof)
	return t.proposeWithReceipt(move, func(e *entry, receipt ownership.Receipt) (*ownership.State, error) {
		return e.state.Activate(move, proof, receipt, min(activationTime, e.time))
	})
}

func (t Transitions) proposeWithReceipt(
	move ownership.Move,
	transition func(*entry, ownership.Receipt) (*ownership.State, error),
) *Proposal {
	return t.proposeEntry(func(transaction kv.Transaction, e *entry) error {
		receipt, err := readReceipt(transaction, move)
		if err != nil {
			return err
		}
		if move.Source == e.state.Cell {
			receipt.SourceIncarnation = ownership.Incarnation(t.getReplica().Descriptor().Incarnation)
		}
		next, err := transition(e, receipt)
		if err != nil {
			return err
		}
		return e.setState(transaction, next)
	})
}

func (t Transitions) proposeTransition(transition func(*entry) (*ownership.State, error)) *Proposal {
	return t.proposeEntry(evaluateTransition(transition))
}

func evaluateTransition(transition func(*entry) (*ownership.State, error)) func(kv.Transaction, *entry) error {
	return func(transaction kv.Transaction, e *entry) error {
		next, err := transition(e)
		if err != nil {
			return err
		}
		return e.setState(transaction, next)
	}
}

// setState stores next, and deletes what belongs to the moves that it has ended.
func (e *entry) setState(writer kv.Writer, next *ownership.State) error {
	if next == e.state {
		return nil
	}
	next = e.resumeSpans(e.state, next)
	remaining := next.ListMoves()
	for _, move := range e.state.ListMoves() {
		if slices.Contains(remaining, move) {
			continue
		}
		writer.DeleteRange(kv.PrefixRange(encodeMoveKey(journalKeyspace, move)))
		writer.Delete(encodeMoveKey(receiptKeyspace, move))
		abandonTables(writer, move)
		deleteSpans(writer, next.ListUnusedSpans(move)...)
	}
	previous := e.state
	e.state = next
	e.journal.trackMoves(next)
	// Another cell may have changed the buckets of a span.
	e.buckets.Invalidate(index.Revision(e.sequence))
	e.offers.InvalidateKeys(index.Revision(e.sequence),
		func(position routing.Position) bool { return !next.KeepsPartition(previous, position) })
	e.evaluator.InvalidateDeliveries()
	return writeMessage(writer, ownershipKey, next.Proto())
}

func deleteSpans(writer kv.Writer, spans ...routing.Span) {
	for _, span := range spans {
		for _, bounds := range index.SpanRanges(span) {
			writer.DeleteRange(bounds)
		}
	}
}
