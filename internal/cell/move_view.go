package cell

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/cell/dedup"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/replica"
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
	// SourceIncarnation is the log to which the sequences of From and To belong.
	SourceIncarnation ownership.Incarnation
	// SourceProtocolVersion is at least that of the view from which the batch was read.
	SourceProtocolVersion uint32
	// SourceRecords are the source's records of the span.
	SourceRecords []ownership.Record
	Changes       kv.Batch
	// TableChunk continues a table of the keys from From.Cursor onwards. The batch
	// that completes the table advances the cursor.
	TableChunk []byte
	// CopiedSize is the size of the span's index data at the cursor, and CopiedResultSize that of
	// its retry results from before the move. Only the source's rate limit uses them and AddedSize.
	CopiedSize, CopiedResultSize int
	// AddedSize is the size of the index data that the batch's entries wrote beyond the cursor.
	// Later batches count that data in CopiedSize.
	AddedSize int
}

// CopyLimits bound the work of one CopyRound, in bytes of keys and values. The
// last key of a batch can exceed them.
type CopyLimits struct {
	// BatchSize limits each batch, and TableSize the table. Both are positive.
	BatchSize, TableSize int
	// A range that ends within MinTableSize is sent as changes.
	MinTableSize int
	// The retry results of entries after StartSequence belong to live writes. 0 means the view's sequence.
	StartSequence ownership.Sequence
}

// MoveReader reads the spans of a cell's moves, and trims their journals.
type MoveReader struct {
	store        *storage.Store
	proposeEntry proposeFunc
	getReplica   func() *replica.Replica
	startTask    func(*sync.WaitGroup, func())
}

// OpenView returns a view of the applied state. The caller must close it.
func (r *MoveReader) OpenView(move ownership.Move) MoveView {
	return MoveView{scheduling.MoveWork, move, r, r.store.NewView()}
}

// Checkpoint proposes, on a source, that the digests of the destination's copy at
// progress have matched. It deletes the journal through progress.Sequence.
func (r *MoveReader) Checkpoint(move ownership.Move, progress ownership.Progress) *Proposal {
	return r.proposeEntry(func(transaction kv.Transaction, e *entry) error {
		if err := e.state.CheckRunning(move); err != nil {
			return err
		}
		previous, err := readReceipt(transaction, move)
		if err != nil || progress.Sequence < previous.Sequence {
			return err
		}
		transaction.DeleteRange(
			kv.Range{
				Start: encodeJournalKey(move, previous.Sequence+1),
				End:   encodeJournalKey(move, progress.Sequence+1),
			},
		)
		return writeReceipt(transaction, move, ownership.Receipt{Progress: progress})
	})
}

// MoveView is a consistent view of the span of a move, on either of its cells. It
// is not safe for concurrent use.
type MoveView struct {
	// WorkClass paces the scans.
	WorkClass scheduling.WorkClass

	move   ownership.Move
	reader *MoveReader
	view   *storage.View
}

// Close releases the view.
func (v MoveView) Close() { v.view.Close() }

// ReadProgress returns what a destination has received, or a source's last Checkpoint.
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

// CopyRound calls send with consecutive batches that bring the copy at from up to
// this view, and advance its cursor within one keyspace. It adds the index
// data that the cursor passes to digest. send may retain a batch.
//
// Alternating between the journal and the cursor keeps the copy current all the
// time, so a move needs no long-lived snapshot and has no backlog at its end.
func (v MoveView) CopyRound(from ownership.Progress, limits CopyLimits, digest *Digest, send func(Batch) error) error {
	latest, err := v.checkJournalCovers(from)
	if err != nil {
		return err
	}
	state, err := readOwnership(v.view)
	if err != nil {
		return err
	}
	e := &copier{MoveView: v, limits: limits, digest: digest, send: send, sequence: latest.sequence}
	e.batch = Batch{
		From:              from,
		To:                from,
		SourceTime:        latest.time,
		SourceRecords:     state.ListMovedRecords(v.move),
		SourceIncarnation: ownership.Incarnation(v.reader.getReplica().Descriptor().Incarnation),

		SourceProtocolVersion: v.reader.getReplica().Descriptor().GetProtocolVersion(),
	}
	return e.copyRound()
}

// checkJournalCovers returns the view's head if the journal covers all that follows from.
func (v MoveView) checkJournalCovers(from ownership.Progress) (head, error) {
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

func getCursorRange(start, end string) kv.Range {
	return kv.Range{Start: []byte(start), End: []byte(end)}
}

// getMovedRanges returns the sorted ranges over which the cursor of move passes.
func getMovedRanges(move ownership.Move) []kv.Range {
	return append([]kv.Range{kv.PrefixRange([]byte{dedup.Keyspace})}, index.SpanRanges(move.Span)...)
}
