package cell

import (
	"slices"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// StartMove proposes ownership.State.StartMove.
func (l *Leader) StartMove(move ownership.Move) *Proposal {
	return l.proposeTransition(func(e *entry) (*ownership.State, error) { return e.state.StartMove(move) })
}

// Fence proposes ownership.State.Fence.
func (l *Leader) Fence(move ownership.Move) *Proposal {
	return l.proposeTransition(func(e *entry) (*ownership.State, error) { return e.state.Fence(move, e.sequence) })
}

// Unfence proposes ownership.State.Unfence.
func (l *Leader) Unfence(move ownership.Move) *Proposal {
	return l.proposeTransition(func(e *entry) (*ownership.State, error) { return e.state.Unfence(move) })
}

// HandOff proposes ownership.State.HandOff.
func (l *Leader) HandOff(move ownership.Move, prepared ownership.Progress) *Proposal {
	return l.proposeTransition(
		func(e *entry) (*ownership.State, error) { return e.state.HandOff(move, prepared, e.time) },
	)
}

// Finish proposes ownership.State.Finish.
func (l *Leader) Finish(move ownership.Move) *Proposal {
	return l.proposeTransition(func(e *entry) (*ownership.State, error) { return e.state.Finish(move) })
}

// Cancel proposes ownership.State.Cancel.
func (l *Leader) Cancel(id, reason string) *Proposal {
	return l.proposeTransition(func(e *entry) (*ownership.State, error) { return e.state.Cancel(id, reason) })
}

// Accept proposes ownership.State.Accept.
func (l *Leader) Accept(move ownership.Move) *Proposal {
	return l.proposeTransition(func(e *entry) (*ownership.State, error) { return e.state.Accept(move) })
}

// Discard proposes ownership.State.Discard.
func (l *Leader) Discard(move ownership.Move) *Proposal {
	return l.proposeTransition(func(e *entry) (*ownership.State, error) { return e.state.Discard(move) })
}

// Activate proposes ownership.State.Activate.
func (l *Leader) Activate(move ownership.Move, proof []byte) *Proposal {
	return l.proposeWithReceipt(move, func(e *entry, receipt ownership.Receipt) (*ownership.State, error) {
		return e.state.Activate(move, proof, receipt, e.time)
	})
}

func (l *Leader) proposeWithReceipt(
	move ownership.Move,
	transition func(*entry, ownership.Receipt) (*ownership.State, error),
) *Proposal {
	return l.proposeEntry(func(transaction kv.Transaction, e *entry) error {
		receipt, err := readReceipt(transaction, move)
		if err != nil {
			return err
		}
		next, err := transition(e, receipt)
		if err != nil {
			return err
		}
		return e.setState(transaction, next)
	})
}

func (l *Leader) proposeTransition(transition func(*entry) (*ownership.State, error)) *Proposal {
	return l.proposeEntry(func(transaction kv.Transaction, e *entry) error {
		next, err := transition(e)
		if err != nil {
			return err
		}
		return e.setState(transaction, next)
	})
}

// setState stores next, and deletes what belongs to the moves that it has ended.
func (e *entry) setState(writer kv.Writer, next *ownership.State) error {
	if next == e.state {
		return nil
	}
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
	e.state = next
	e.journal.trackMoves(next)
	// Another cell may have changed the buckets of a span.
	e.buckets.Invalidate(index.Revision(e.sequence))
	e.offers.Invalidate(index.Revision(e.sequence))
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
