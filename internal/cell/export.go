package cell

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/vokara/cellindex/internal/dedup"
	"github.com/vokara/cellindex/internal/index"
	"github.com/vokara/cellindex/internal/kv"
	"github.com/vokara/cellindex/internal/ownership"
	"github.com/vokara/cellindex/internal/storage"
)

// ErrCopyRegressed reports a destination that has less than it once
// acknowledged, as after the recovery of a destroyed majority.
var ErrCopyRegressed = errors.New("the destination has lost part of its copy")

// Batch turns a destination's copy at From into the copy at To.
type Batch struct {
	From, To ownership.Progress
	// SourceTime is a cell time that the source has logged.
	SourceTime time.Duration
	Changes    kv.Batch
}

// ExportLimits bound the work of one Export, in bytes of keys and values. The
// last key of a batch can exceed them.
type ExportLimits struct {
	// JournalSize limits the journaled writes of each batch.
	JournalSize int
	// CopySize limits the advance of the cursor. It is positive.
	CopySize int
}

// MoveView is a consistent view of the span of a move, on either of its cells. It
// is not safe for concurrent use.
type MoveView struct {
	move ownership.Move
	view *storage.View
}

// OpenView returns a view of the applied state. The caller must close it.
func (l *Leader) OpenView(move ownership.Move) MoveView {
	return MoveView{move, l.cell.config.Store.NewView()}
}

// Close releases the view.
func (v MoveView) Close() { v.view.Close() }

// ReadProgress returns what a destination has imported, or a source's last Checkpoint.
func (v MoveView) ReadProgress() (ownership.Progress, error) {
	state, err := readOwnership(v.view)
	if err != nil {
		return ownership.Progress{}, err
	}
	if err := state.CheckRunning(v.move); err != nil {
		return ownership.Progress{}, err
	}
	receipt, err := readReceipt(v.view, v.move)
	return receipt.Progress, err
}

// Export calls send with consecutive batches that bring the copy at from up to
// this view. The last batch also advances the cursor. send may retain a batch.
//
// Alternating between the journal and the cursor keeps the copy current all the
// time, so a move needs no long-lived snapshot and has no backlog at its end.
func (v MoveView) Export(from ownership.Progress, limits ExportLimits, send func(Batch) error) error {
	latest, err := v.checkExportable(from)
	if err != nil {
		return err
	}
	batch := Batch{From: from, To: from, SourceTime: latest.time}
	copied := kv.Range{End: []byte(from.Cursor)}
	journaled := kv.Range{Start: encodeJournalKey(v.move, from.Sequence+1), End: encodeJournalKey(v.move, latest.sequence+1)}
	if !copied.IsEmpty() && !journaled.IsEmpty() {
		err = kv.Scan(v.view, journaled, func(key, changes []byte) error {
			if len(batch.Changes) >= limits.JournalSize {
				if err := send(batch); err != nil {
					return err
				}
				batch.From, batch.Changes = batch.To, nil
			}
			batch.To.Sequence = decodeJournalKey(key)
			return appendChangesIn(&batch.Changes, changes, copied)
		})
		if err != nil {
			return err
		}
	}
	batch.To.Sequence = latest.sequence
	if err := v.advanceCursor(&batch, limits.CopySize); err != nil {
		return err
	}
	return send(batch)
}

// checkExportable returns the view's head if the journal covers all that follows from.
func (v MoveView) checkExportable(from ownership.Progress) (head, error) {
	checkpoint, err := v.ReadProgress()
	if err != nil {
		return head{}, err
	}
	if from.Sequence < checkpoint.Sequence || from.Cursor < checkpoint.Cursor {
		return head{}, fmt.Errorf("%w: it is at %v, expected at least %v", ErrCopyRegressed, from, checkpoint)
	}
	latest, err := readHead(v.view)
	if err == nil && latest.sequence < from.Sequence {
		err = fmt.Errorf("this replica is at sequence %d, behind the destination at %v", latest.sequence, from)
	}
	return latest, err
}

func appendChangesIn(output *kv.Batch, changes kv.Batch, bounds kv.Range) error {
	for operation, err := range changes.All() {
		switch {
		case err != nil:
			return err
		case operation.Kind == kv.OperationDeleteRange:
			output.DeleteRange(bounds.Intersect(kv.Range{Start: operation.Key, End: operation.End}))
		case bounds.Contains(operation.Key):
			operation.ApplyTo(output)
		}
	}
	return nil
}

// advanceCursor adds about size bytes of keys from the cursor onwards to batch.
func (v MoveView) advanceCursor(batch *Batch, size int) error {
	uncopied := getCursorRange(batch.To.Cursor, ownership.EndCursor)
	if uncopied.IsEmpty() {
		return nil
	}
	batch.To.Cursor = ownership.EndCursor
	batch.Changes = append(make(kv.Batch, 0, len(batch.Changes)+size+size/8), batch.Changes...)
	return v.scan(getMovedRanges(v.move), uncopied, func(key, value []byte) error {
		if size <= 0 {
			batch.To.Cursor = string(key)
			return kv.ErrStopScan
		}
		size -= len(key) + len(value)
		if key[0] != dedup.Keyspace {
			batch.Changes.Set(key, value)
			batch.To.CopiedKeyCount++
			return nil
		}
		share, err := dedup.FilterPage(nil, value, v.move.Span)
		if len(share) > 0 {
			batch.Changes.Set(key, share)
		}
		return err
	})
}

// Digest hashes the span's index data between two cursors.
func (v MoveView) Digest(startCursor, endCursor string) (uint64, error) {
	hash := xxhash.New()
	var buffer []byte
	err := v.scan(index.SpanRanges(v.move.Span), getCursorRange(startCursor, endCursor), func(key, value []byte) error {
		buffer = binary.LittleEndian.AppendUint64(buffer[:0], uint64(len(key))<<32|uint64(len(value)))
		buffer = append(append(buffer, key...), value...)
		_, err := hash.Write(buffer)
		return err
	})
	return hash.Sum64(), err
}

// scan is kv.Scan over the parts of sorted ranges that lie in bounds.
func (v MoveView) scan(ranges []kv.Range, bounds kv.Range, visit func(key, value []byte) error) error {
	var visitErr error
	for _, part := range ranges {
		if part = part.Intersect(bounds); part.IsEmpty() {
			continue
		}
		err := kv.Scan(v.view, part, func(key, value []byte) error {
			visitErr = visit(key, value)
			return visitErr
		})
		if err != nil || visitErr != nil {
			return err
		}
	}
	return nil
}

func getCursorRange(start, end string) kv.Range {
	return kv.Range{Start: []byte(start), End: []byte(end)}
}

// getMovedRanges returns the sorted ranges over which the cursor of move passes.
func getMovedRanges(move ownership.Move) []kv.Range {
	return append([]kv.Range{kv.PrefixRange([]byte{dedup.Keyspace})}, index.SpanRanges(move.Span)...)
}
