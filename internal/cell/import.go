package cell

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/cell/dedup"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/storage"
)

// maxTableSize bounds the memory of an Importer. It is above any table that a source sends.
const maxTableSize = 60 << 20

// Importer proposes the batches of one sender of an incoming move. It is not safe
// for concurrent use, and is of no use after an error.
type Importer struct {
	leader *Leader
	move   ownership.Move
	// table holds the chunks of the incomplete table at tableKey.
	table, tableKey []byte
}

// NewImporter returns an Importer for move.
func (l *Leader) NewImporter(move ownership.Move) *Importer { return &Importer{leader: l, move: move} }

// Import proposes the next batch. Like a mutation, it is refused with Error_DISK_FULL.
func (i *Importer) Import(batch Batch) (*Proposal, error) {
	if i.leader.cell.config.IsDiskFull() {
		return nil, i.leader.cell.newDiskFullError()
	}
	if err := checkChanges(batch.Changes, i.move); err != nil {
		return nil, err
	}
	chunk, err := i.addTableChunk(batch)
	if err != nil {
		return nil, fmt.Errorf("check a table of %v: %w", i.move, err)
	}
	proposal := i.leader.newProposal(func(transaction kv.Transaction, e *entry) error {
		return e.importBatch(transaction, i.move, batch, chunk)
	})
	i.leader.getReplica().Propose(replica.BulkCommand{Command: (*proposalCommand)(proposal)})
	return proposal, nil
}

// addTableChunk returns a chunk without data for a batch that has none.
func (i *Importer) addTableChunk(batch Batch) (kv.TableChunk, error) {
	if len(batch.TableChunk) == 0 {
		return kv.TableChunk{}, nil
	}
	if size := len(i.table) + len(batch.TableChunk); size > maxTableSize {
		return kv.TableChunk{}, fmt.Errorf("it has %d bytes, expected at most %d", size, maxTableSize)
	}
	if len(i.table) == 0 {
		i.tableKey = append(encodeMoveKey(storage.PartialTableKeyspace, i.move), rand.Text()...)
	}
	chunk := kv.TableChunk{Key: i.tableKey, Offset: int64(len(i.table)), Data: batch.TableChunk, IsLast: batch.To.Cursor != batch.From.Cursor}
	if i.table = append(i.table, chunk.Data...); !chunk.IsLast {
		return chunk, nil
	}
	err := i.checkTable(getCursorRange(batch.From.Cursor, batch.To.Cursor))
	i.table = i.table[:0]
	return chunk, err
}

// checkTable confines a complete table to one range of the span, and to the keys
// that the cursor passes. By the invariant of ownership.Progress, those are absent.
func (i *Importer) checkTable(passed kv.Range) error {
	bounds, err := i.leader.cell.config.Store.CheckTable(i.table)
	if err != nil {
		return err
	}
	for _, allowed := range index.SpanRanges(i.move.Span) {
		if allowed = allowed.Intersect(passed); allowed.Contains(bounds.Start) && bytes.Compare(bounds.End, allowed.End) <= 0 {
			return nil
		}
	}
	return fmt.Errorf("it has keys [%x, %x) outside its span or its cursors", bounds.Start, bounds.End)
}

// Checkpoint proposes, on a source, that the digests of the destination's copy at
// progress have matched. It deletes the journal through progress.Sequence.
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

func (e *entry) importBatch(transaction kv.Transaction, move ownership.Move, batch Batch, chunk kv.TableChunk) error {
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
	receipt.SourceIncarnation = batch.SourceIncarnation
	if err := writeTableChunk(transaction, move, chunk); err != nil {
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

func writeTableChunk(transaction kv.Transaction, move ownership.Move, chunk kv.TableChunk) error {
	if len(chunk.Data) == 0 {
		return nil
	}
	stored, ok := transaction.(*storage.Transaction)
	if !ok {
		return fmt.Errorf("a %T cannot write a table chunk", transaction)
	}
	if chunk.Offset == 0 {
		abandonTables(transaction, move)
	}
	err := stored.WriteTableChunk(chunk)
	if errors.Is(err, storage.ErrChunkOutOfOrder) {
		return fmt.Errorf("%w: %w", ownership.ErrRefused, err)
	}
	return err
}

// abandonTables discards any incomplete table of move.
func abandonTables(writer kv.Writer, move ownership.Move) {
	writer.DeleteRange(kv.PrefixRange(encodeMoveKey(storage.PartialTableKeyspace, move)))
}
