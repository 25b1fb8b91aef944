package cell

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/dedup"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/storage"
)

// BatchStager checks the batches of incoming moves, and prepares them for the log.
type BatchStager struct {
	config           *Config
	log              tableLog
	getReplica       func() *replica.Replica
	newDiskFullError func() *cellindexv1.Error
}

// StagedBatch is a batch of an incoming move that is ready for the destination's log.
type StagedBatch struct {
	log    tableLog
	move   ownership.Move
	batch  Batch
	tables []kv.Table
	// hasResults is true if batch contains retry results.
	hasResults bool
}

// CheckCanReceiveSpans returns an error while a voter is missing, down or behind. Copying would
// lengthen its way back, and a handoff would leave the span without redundancy.
func (s *BatchStager) CheckCanReceiveSpans() error {
	status := s.getReplica().Status()
	if voterCount := len(status.Cell.ListVoters()); voterCount < peerpb.MinVoterCount {
		return fmt.Errorf("%w: %v has %d of at least %d voters until its repair ends",
			ownership.ErrRefused, s.config.ID, voterCount, peerpb.MinVoterCount)
	}
	for _, progress := range status.Members {
		member := status.Cell.FindMember(progress.ReplicaId)
		if member.IsVoter() && !progress.Healthy {
			return fmt.Errorf(
				"%w: the replica of %v on %s is down or behind",
				ownership.ErrRefused,
				s.config.ID,
				member.Node,
			)
		}
	}
	return nil
}

// StageBatch checks a batch whose TableChunk is a whole table or empty, and copies that
// table to the cell's members. Like a mutation, it is refused with Error_DISK_FULL.
func (s *BatchStager) StageBatch(ctx context.Context, move ownership.Move, batch Batch) (_ *StagedBatch, err error) {
	if s.config.IsAnyDiskFull() {
		return nil, s.newDiskFullError()
	}
	if err := s.checkProtocol(batch); err != nil {
		return nil, err
	}
	hasResults, err := checkChanges(batch.Changes, move)
	if err != nil {
		return nil, err
	}
	staged := &StagedBatch{log: s.log, move: move, batch: batch, hasResults: hasResults}
	if len(batch.TableChunk) == 0 {
		return staged, nil
	}
	if err := s.checkTable(move, batch); err != nil {
		return nil, fmt.Errorf("check a table of %v: %w", move, err)
	}
	staged.batch.TableChunk = nil
	staged.tables, err = s.log.stageTables(ctx, batch.TableChunk)
	return staged, err
}

// checkProtocol refuses the span of a cell with a later protocol version. Until this cell has that version, it
// can elect a leader that misreads the span's rows, and drops its history ID.
func (s *BatchStager) checkProtocol(batch Batch) error {
	version := s.getReplica().Descriptor().GetProtocolVersion()
	if version >= batch.SourceProtocolVersion {
		return nil
	}
	return fmt.Errorf("%w: %v has protocol version %d, and the source has version %d: finish the upgrade first",
		ownership.ErrRefused, s.config.ID, version, batch.SourceProtocolVersion)
}

// checkTable confines a table to one range of the span, and to the keys that the
// cursor passes. By the invariant of ownership.Progress, those are absent.
func (s *BatchStager) checkTable(move ownership.Move, batch Batch) error {
	bounds, err := s.config.Store.CheckTable(batch.TableChunk)
	if err != nil {
		return err
	}
	for _, moved := range index.SpanRanges(move.Span) {
		allowed := moved.Intersect(getCursorRange(batch.From.Cursor, batch.To.Cursor))
		if allowed.Contains(bounds.Start) && bytes.Compare(bounds.End, allowed.End) <= 0 {
			return nil
		}
	}
	return fmt.Errorf("it has keys [%x, %x) outside its span or its cursors", bounds.Start, bounds.End)
}

// Propose adds the batch to the copy, which must be at its From.
func (b *StagedBatch) Propose() *Proposal { return b.log.proposeIncoming(b.evaluateEntry) }

// checkChanges keeps a faulty source from writing outside the span of its move.
func checkChanges(changes kv.Batch, move ownership.Move) (hasResults bool, _ error) {
	allowed := getMovedRanges(move)
	current := allowed[0]
	for operation, err := range changes.All() {
		if err != nil {
			return false, err
		}
		contains := func(bounds kv.Range) bool {
			return bounds.Contains(operation.Key) && bytes.Compare(operation.End, bounds.End) <= 0
		}
		if !contains(current) {
			position := slices.IndexFunc(allowed, contains)
			if position < 0 {
				return false, fmt.Errorf("a batch of %v writes key %x outside its span", move, operation.Key)
			}
			current = allowed[position]
		}
		if operation.Key[0] == dedup.Keyspace {
			if err := dedup.CheckPage(operation.Key, operation.Value); err != nil {
				return false, err
			}
			hasResults = true
		}
	}
	return hasResults, nil
}

func (b *StagedBatch) evaluateEntry(transaction *storage.Transaction, e *entry) error {
	move, batch := b.move, b.batch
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
	if b.hasResults && !e.results.CanImport() {
		return fmt.Errorf("%w: %v has no room for more retry results until some expire",
			ownership.ErrRefused, move.Destination)
	}
	receipt.SourceIncarnation = batch.SourceIncarnation
	receipt.Times = receipt.ConvertRecords(batch.SourceRecords, batch.SourceTime-e.time)
	for _, table := range b.tables {
		transaction.IngestTable(table)
	}
	importer := e.results.NewImporter(transaction, dedup.SourceTimes{
		CellTimeOffset: batch.SourceTime - e.time, FindSpanTimeOffset: batch.findElapsedTimeOffset,
	})
	for operation, err := range batch.Changes.All() {
		if err != nil {
			return err
		}
		if operation.Key[0] != dedup.Keyspace {
			operation.ApplyTo(transaction)
		} else if err := importer.ImportPage(operation.Key, operation.Value); err != nil {
			return err
		}
	}
	return writeReceipt(transaction, move, receipt)
}

// findElapsedTimeOffset returns the lowest one among the source's records of the bucket with routing key key.
func (b *Batch) findElapsedTimeOffset(key routing.Key) (lowest time.Duration, isKnown bool) {
	for _, record := range b.SourceRecords {
		if record.Span.TouchesBucket(key) && (!isKnown || record.GetElapsedTimeOffset() < lowest) {
			lowest, isKnown = record.GetElapsedTimeOffset(), true
		}
	}
	return lowest, isKnown
}

// abandonTables discards any incomplete table that a node of protocol version 1 has logged for move.
func abandonTables(writer kv.Writer, move ownership.Move) {
	writer.DeleteRange(kv.PrefixRange(encodeMoveKey(storage.PartialTableKeyspace, move)))
}
