package cell

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/vokara/cellindex/internal/dedup"
	"github.com/vokara/cellindex/internal/kv"
	"github.com/vokara/cellindex/internal/ownership"
)

// Import proposes a batch of an incoming move. Like a mutation, it is refused
// with Error_DISK_FULL.
func (l *Leader) Import(move ownership.Move, batch Batch) (*Proposal, error) {
	if l.cell.config.IsDiskFull() {
		return nil, l.cell.newDiskFullError()
	}
	if err := checkChanges(batch.Changes, move); err != nil {
		return nil, err
	}
	return l.propose(func(transaction kv.Transaction, e *entry) error { return e.importBatch(transaction, move, batch) }), nil
}

// Checkpoint proposes, on a source, that the destination has imported the journal
// through progress.Sequence and that the digests below progress.Cursor match.
func (l *Leader) Checkpoint(move ownership.Move, progress ownership.Progress) *Proposal {
	return l.propose(func(transaction kv.Transaction, e *entry) error {
		if err := e.state.CheckRunning(move); err != nil {
			return err
		}
		previous, err := readReceipt(transaction, move)
		if err != nil || progress.Sequence < previous.Sequence {
			return err
		}
		transaction.DeleteRange(kv.Range{Start: encodeJournalKey(move, previous.Sequence+1), End: encodeJournalKey(move, progress.Sequence+1)})
		return writeReceipt(transaction, move, ownership.Receipt{Progress: progress})
	})
}

// checkChanges keeps a faulty source from writing outside the span of its move.
func checkChanges(changes kv.Batch, move ownership.Move) error {
	allowed := getMovedRanges(move)
	current := allowed[0]
	for operation, err := range changes.All() {
		if err != nil {
			return err
		}
		contains := func(bounds kv.Range) bool {
			return bounds.Contains(operation.Key) && bytes.Compare(operation.End, bounds.End) <= 0
		}
		if !contains(current) {
			position := slices.IndexFunc(allowed, contains)
			if position < 0 {
				return fmt.Errorf("a batch of %v writes key %x outside its span", move, operation.Key)
			}
			current = allowed[position]
		}
		if operation.Key[0] == dedup.Keyspace {
			if err := dedup.CheckPage(operation.Key, operation.Value); err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *entry) importBatch(transaction kv.Transaction, move ownership.Move, batch Batch) error {
	if err := e.state.CheckIncoming(move); err != nil {
		return err
	}
	receipt, err := readReceipt(transaction, move)
	if err != nil {
		return err
	}
	if receipt, err = receipt.Advance(batch.From, batch.To, batch.SourceTime, e.time); err != nil {
		return err
	}
	for operation, err := range batch.Changes.All() {
		if err != nil {
			return err
		}
		if operation.Key[0] != dedup.Keyspace {
			operation.ApplyTo(transaction)
		} else if err := e.results.Import(operation.Key, operation.Value, receipt.TimeOffset); err != nil {
			return err
		}
	}
	return writeReceipt(transaction, move, receipt)
}
