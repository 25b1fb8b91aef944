package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/storage/memtable"
)

// rangeDeletionCost is what a range deletion counts toward the flush threshold.
// It limits a memtable to about a thousand, because each Apply with one
// copies the list of them.
const rangeDeletionCost = 64 << 10

// Applying longTaskEffectsSize bytes delays the event loop by about a millisecond.
const longTaskEffectsSize = 128 << 10

const compactionPollInterval = 10 * time.Millisecond

var errWriteAborted = errors.New("a panic has interrupted a write to the store")

// appliedKey holds the position of the last applied entry.
var appliedKey = []byte{0x00}

// position identifies a log entry.
type position struct{ index, term uint64 }

const positionSize = 16

func (p position) encode() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, positionSize), p.index), p.term)
}

func decodePosition(encoded []byte) (position, error) {
	if len(encoded) != positionSize {
		return position{}, fmt.Errorf(
			"%w: the applied position has %d bytes, expected %d",
			kv.ErrCorruption,
			len(encoded),
			positionSize,
		)
	}
	return position{binary.BigEndian.Uint64(encoded), binary.BigEndian.Uint64(encoded[8:])}, nil
}

// Apply atomically writes the effects of the entries up to index. It reads
// no key from disk. An error fails the store.
//
// Only the first of effects may complete a table, whose keys become visible first.
func (s *Store) Apply(index, term uint64, effects ...kv.Batch) (err error) {
	s.runWithWriteLock(func() {
		if err = s.health.getFailure(); err != nil {
			return
		}
		defer func() {
			if err != nil {
				s.health.fail(err)
			}
		}()
		err = errWriteAborted
		err = s.applyEffects(position{index, term}, effects)
	})
	return err
}

func (s *Store) applyEffects(applied position, effects []kv.Batch) error {
	appliedWrite := make(kv.Batch, 0, 2*positionSize)
	appliedWrite.Set(appliedKey, applied.encode())
	summary := effectsSummary{Demand: memtable.Demand{Size: len(appliedWrite), OperationCount: 1}}
	for _, batch := range effects {
		if err := summary.addBatch(batch); err != nil {
			return err
		}
	}
	if summary.Size >= longTaskEffectsSize || len(summary.tableOperations) > 0 {
		s.engine.config.Loop.PrepareToBlock()
	}
	if err := s.limitUnflushedSize(summary.Demand); err != nil {
		return err
	}

	next := *s.state.Load()
	if applied.index <= next.applied.index {
		next.caches = s.engine.newCachePartitions(applied.index) // Their versions must increase.
	}
	next.applied = applied
	next.caches.ranges.BeginVersion(applied.index)
	ingested, err := s.applyTableOperations(&next, summary.tableOperations)
	if err != nil {
		return err
	}
	if s.active == nil {
		s.createMemtable(summary.Demand)
	}
	s.memtables.recordEffects(summary.Size)
	s.unflushed.appliedSize.Add(uint64(summary.Size))
	s.sizeUntilFlush -= summary.Size + rangeDeletionCost*len(summary.deletedRanges)
	for _, bounds := range summary.deletedRanges {
		s.reclaimer.recordRangeDeletion(bounds)
	}
	for _, batch := range effects {
		s.writeBatch(&next, batch)
	}
	s.writeBatch(&next, appliedWrite)
	if err := s.publishState(next); err != nil {
		return err
	}
	for _, bounds := range ingested {
		s.warmTables(bounds.Start)
	}
	return nil
}

// effectsSummary is what Apply must know before it writes.
type effectsSummary struct {
	memtable.Demand
	deletedRanges   []kv.Range
	tableOperations []kv.Operation
}

// addBatch fails if batch is malformed.
func (e *effectsSummary) addBatch(batch kv.Batch) error {
	e.Size += len(batch)
	for operation, err := range batch.All() {
		if err != nil {
			return err
		}
		e.OperationCount++
		switch operation.Kind {
		case kv.OperationDeleteRange:
			e.deletedRanges = append(e.deletedRanges, kv.Range{Start: operation.Key, End: operation.End})
		case kv.OperationIngestTable, kv.OperationTableChunk:
			e.tableOperations = append(e.tableOperations, operation)
		}
	}
	return nil
}

// writeBatch adds a valid batch to the memtable, and to the caches of state.
func (s *Store) writeBatch(state *storeState, batch kv.Batch) {
	s.active.Write(batch)
	state.caches.recordWrites(batch, state.applied.index)
}

// limitUnflushedSize starts a flush at each threshold, after the previous one
// has finished. At most two thresholds of effects are therefore unflushed.
func (s *Store) limitUnflushedSize(added memtable.Demand) error {
	if s.active == nil || !s.isFlushDue(added) {
		return nil
	}
	s.engine.config.Loop.PrepareToBlock()
	if err := s.waitForLastFlush(); err != nil {
		return err
	}
	if err := errors.Join(s.waitForCompactions(), s.rotateStagedFiles()); err != nil {
		return err
	}
	s.startFlush()
	return s.health.getFailure()
}

func (s *Store) isFlushDue(added memtable.Demand) bool {
	return added.Size > s.sizeUntilFlush || s.memtables.isTooOld(added.Size) || !s.active.HasSpace(added) ||
		s.ingestions.isFlushDue()
}

// waitForCompactions bounds the depth of L0. It fails if it would wait for a failing compaction.
func (s *Store) waitForCompactions() error {
	for s.db.Metrics().Levels[0].Sublevels >= maxSublevelCount {
		if err := s.health.compactionErr.Load(); err != nil {
			return fmt.Errorf("compact tables: %w", *err)
		}
		if !concurrent.Sleep(s.health.failed, compactionPollInterval) {
			return s.health.getFailure()
		}
		s.republishState() // A compaction may need the space of the tables that the last one has replaced.
	}
	return nil
}
