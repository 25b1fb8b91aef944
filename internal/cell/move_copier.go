package cell

import (
	"cmp"
	"errors"
	"slices"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/cell/dedup"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// copier is one call of MoveView.CopyRound.
type copier struct {
	MoveView
	limits CopyLimits
	digest *Digest
	send   func(Batch) error
	// sequence is that of the view.
	sequence ownership.Sequence
	// batch is the next one to send.
	batch      Batch
	pageBuffer []byte
}

// flushBatch sends the batch unless it is empty, and begins the next.
func (e *copier) flushBatch() error {
	batch := e.batch
	if batch.From == batch.To && len(batch.TableChunk) == 0 {
		return nil
	}
	e.batch = Batch{
		From:              batch.To,
		To:                batch.To,
		SourceTime:        batch.SourceTime,
		SourceRecords:     batch.SourceRecords,
		SourceIncarnation: batch.SourceIncarnation,

		SourceProtocolVersion: batch.SourceProtocolVersion,
	}
	return e.send(batch)
}

// copyJournal sends the writes below the cursor, through the entry at e.sequence.
// It must precede the batch that advances the cursor.
func (e *copier) copyJournal() error {
	latest, copied := e.sequence, kv.Range{End: []byte(e.batch.From.Cursor)}
	journaled := kv.Range{
		Start: encodeJournalKey(e.move, e.batch.From.Sequence+1),
		End:   encodeJournalKey(e.move, latest+1),
	}
	if copied.IsEmpty() || journaled.IsEmpty() {
		e.batch.To.Sequence = latest
		return nil
	}
	err := kv.Scan(e.view, journaled, func(key, changes []byte) error {
		// A batch ends only between two entries, so that the copy is always a state that the source had.
		if len(e.batch.Changes) >= e.limits.BatchSize && decodeJournalKey(key) != e.batch.To.Sequence {
			if err := e.flushBatch(); err != nil {
				return err
			}
		}
		e.batch.To.Sequence = decodeJournalKey(key)
		omittedSize, err := appendChangesIn(&e.batch.Changes, changes, copied)
		e.batch.AddedSize += omittedSize
		return err
	})
	if err != nil {
		return err
	}
	e.batch.To.Sequence = latest
	return e.flushBatch()
}

// appendChangesIn also returns the size of the index data that changes write outside bounds.
func appendChangesIn(output kv.Writer, changes kv.Batch, bounds kv.Range) (omittedSize int, _ error) {
	for operation, err := range changes.All() {
		switch {
		case err != nil:
			return 0, err
		case operation.Kind == kv.OperationDeleteRange:
			output.DeleteRange(bounds.Intersect(kv.Range{Start: operation.Key, End: operation.End}))
		case bounds.Contains(operation.Key):
			operation.ApplyTo(output)
		case operation.Kind == kv.OperationSet && operation.Key[0] != dedup.Keyspace:
			omittedSize += len(operation.Key) + len(operation.Value)
		}
	}
	return omittedSize, nil
}

// copyRound sends the journal, and keys of the first range that has any from the cursor
// onwards. A table stays within one range, because other buckets' keys lie between two.
func (e *copier) copyRound() error {
	uncopied := getCursorRange(e.batch.To.Cursor, ownership.EndCursor)
	for _, moved := range getMovedRanges(e.move) {
		bounds := moved.Intersect(uncopied)
		first, err := e.scanKeys(bounds, 0, nil)
		switch {
		case err != nil:
			return err
		case first == string(bounds.End):
		case bounds.Start[0] == dedup.Keyspace:
			return e.copyResults(bounds)
		default:
			return e.copyIndexData(bounds)
		}
	}
	if err := e.copyJournal(); err != nil {
		return err
	}
	e.batch.To.Cursor = ownership.EndCursor
	return e.flushBatch()
}

// copyIndexData sends a small range as changes, because a table stops the destination's writes for three syncs.
func (e *copier) copyIndexData(bounds kv.Range) error {
	var keys kv.Batch
	cursor, err := e.scanKeys(bounds, min(e.limits.MinTableSize, e.limits.TableSize), func(key, value []byte) error {
		keys.Set(key, value)
		return nil
	})
	if err != nil {
		return err
	}
	if cursor != string(bounds.End) {
		return e.copyTable(bounds)
	}
	if err := e.copyJournal(); err != nil {
		return err
	}
	for operation, err := range keys.All() {
		if err != nil {
			return err
		}
		e.digest.add(operation.Key, operation.Value)
		e.batch.To.CopiedKeyCount++
	}
	e.batch.Changes, e.batch.CopiedSize, e.batch.To.Cursor = keys, len(keys), cursor
	return e.flushBatch()
}

// scanKeys visits about size bytes from the start of bounds. visit may decline a key with kv.ErrStopScan.
// scanKeys returns the first key that it has not visited, or else bounds.End.
func (v MoveView) scanKeys(bounds kv.Range, size int, visit func(key, value []byte) error) (cursor string, err error) {
	cursor = string(bounds.End)
	if bounds.IsEmpty() {
		return cursor, nil
	}
	err = kv.Scan(v.view.NewPacedReader(v.WorkClass), bounds, func(key, value []byte) error {
		err := kv.ErrStopScan
		if size > 0 {
			size -= len(key) + len(value)
			err = visit(key, value)
		}
		if errors.Is(err, kv.ErrStopScan) {
			cursor = string(key)
		}
		return err
	})
	return cursor, err
}

// copyResults sends retry results as changes, because the destination rewrites them.
func (e *copier) copyResults(bounds kv.Range) (err error) {
	if err := e.copyJournal(); err != nil {
		return err
	}
	e.batch.To.Cursor, err = e.scanKeys(bounds, e.limits.BatchSize, e.copyResultPage)
	if err != nil {
		return err
	}
	return e.flushBatch()
}

// copyResultPage counts neither other spans' results nor those of live writes as copied. New
// pages sort last, so a cursor that is paced for them might never reach the end.
func (e *copier) copyResultPage(key, page []byte) error {
	if e.batch.CopiedResultSize >= e.limits.TableSize {
		return kv.ErrStopScan
	}
	share, err := dedup.FilterPage(e.pageBuffer[:0], page, e.move.Span)
	if e.pageBuffer = share; len(share) == 0 {
		return err
	}
	if len(e.batch.Changes) > 0 && cap(e.batch.Changes) < e.limits.BatchSize {
		// Growth by append would allocate five times the size of the batch. The last page exceeds BatchSize.
		e.batch.Changes = slices.Grow(e.batch.Changes, e.limits.BatchSize+len(page))
	}
	e.batch.Changes.Set(key, share)
	if !dedup.IsWrittenAfter(key, uint64(cmp.Or(e.limits.StartSequence, e.sequence))) {
		e.batch.CopiedResultSize += len(key) + len(share)
	}
	return err
}
