package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
)

// rangeDeletionCost is what a range deletion counts toward the flush threshold.
// It limits a memtable to a few hundred, because the first read after each one
// fragments them all again.
const rangeDeletionCost = 64 << 10

// Applying longTaskEffectsSize bytes delays the event loop by about a millisecond.
const longTaskEffectsSize = 64 << 10

const compactionPollInterval = 10 * time.Millisecond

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
func (s *Store) Apply(index, term uint64, effects ...kv.Batch) error {
	if err := s.health.getFailure(); err != nil {
		return err
	}
	size := len(appliedKey) + positionSize
	for _, batch := range effects {
		size += len(batch)
	}
	if size >= longTaskEffectsSize {
		s.engine.config.Loop.PrepareToBlock()
	}
	err := s.limitUnflushedSize(size)
	if err == nil {
		s.unflushed.appliedSize.Add(uint64(size))
		pin := s.state.Load().pin
		pin.seal()
		defer pin.release()
		err = s.commitEffects(position{index, term}, effects, size)
	}
	if err != nil {
		s.health.fail(err)
	}
	return err
}

// limitUnflushedSize starts a flush at each threshold, after the previous one
// has finished. At most two thresholds of effects are therefore unflushed.
func (s *Store) limitUnflushedSize(addedSize int) (err error) {
	s.memtables.recordEffects(addedSize)
	s.sizeUntilFlush -= addedSize
	if s.sizeUntilFlush >= 0 && !s.ingestions.isFlushDue() {
		return nil
	}
	s.engine.config.Loop.PrepareToBlock()
	if s.lastFlush != nil {
		if err := s.health.waitForFlush(s.lastFlush); err != nil {
			return err
		}
	}
	if err := errors.Join(s.waitForCompactions(), s.rotateStagedFiles()); err != nil {
		return err
	}
	s.ingestions.recordFlush()
	s.lastFlush, err = s.flushAndResizeMemtable()
	threshold, state := s.memtables.drawFlushThreshold(), *s.state.Load()
	s.sizeUntilFlush, state.filter = threshold-addedSize, state.filter.rotate(threshold)
	s.state.Store(&state)
	return err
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
	}
	return nil
}

func (s *Store) commitEffects(applied position, effects []kv.Batch, size int) error {
	next := *s.state.Load()
	if applied.index <= next.applied.index {
		next.caches = s.engine.newCachePartitions(applied.index) // Their versions must increase.
	}
	next.applied, next.pin = applied, &versionPin{db: s.db}
	next.caches.ranges.BeginVersion(applied.index)

	batch := s.newBatch(size)
	defer batch.Close()
	for _, entryEffects := range effects {
		for operation, err := range entryEffects.All() {
			if err == nil {
				err = s.stageOperation(batch, &next, operation)
			}
			if err != nil {
				return err
			}
		}
	}
	appliedWrite := kv.Operation{Kind: kv.OperationSet, Key: appliedKey, Value: applied.encode()}
	next.recordWrite(appliedWrite)
	if err := s.stageOperation(batch, &next, appliedWrite); err != nil {
		return err
	}
	if err := s.commitAndRecord(batch, &next, effects); err != nil {
		return err
	}
	s.state.Store(&next)
	return nil
}

// newBatch allocates a large batch once, and not by doubling. Pebble encodes a write in as many bytes as kv.Batch.
func (s *Store) newBatch(effectsSize int) *pebble.Batch {
	const batchOverhead = 4 << 10
	if effectsSize <= maxReusedEffectsSize {
		return s.db.NewBatch()
	}
	return s.db.NewBatchWithSize(effectsSize + batchOverhead)
}

// commitAndRecord adds effects to the memtable, through batch, and to the filter and caches of state.
// Both mostly wait for memory, so a large batch uses two cores.
func (s *Store) commitAndRecord(batch *pebble.Batch, state *storeState, effects []kv.Batch) error {
	if batch.Len() < longTaskEffectsSize {
		return errors.Join(state.recordEffects(effects), batch.Commit(pebble.NoSync))
	}
	var recording errgroup.Group
	recording.Go(func() (err error) {
		defer s.health.containPanic(&err)
		return state.recordEffects(effects)
	})
	return errors.Join(batch.Commit(pebble.NoSync), recording.Wait())
}

func (s *storeState) recordEffects(effects []kv.Batch) error {
	for _, entryEffects := range effects {
		s.caches.rows.PrefetchUpdates(entryEffects)
		for operation, err := range entryEffects.All() {
			if err != nil {
				return err
			}
			s.recordWrite(operation)
		}
	}
	return nil
}

func (s *storeState) recordWrite(operation kv.Operation) {
	s.filter.active.add(operation)
	s.caches.recordWrite(operation, s.applied.index)
}

// stageOperation adds operation to the batch that leads to state.
func (s *Store) stageOperation(batch *pebble.Batch, state *storeState, operation kv.Operation) error {
	switch operation.Kind {
	case kv.OperationSet:
		return batch.Set(operation.Key, operation.Value, nil)
	case kv.OperationDelete:
		return batch.Delete(operation.Key, nil)
	case kv.OperationIngestTable:
		s.engine.config.Loop.PrepareToBlock()
		return s.applyIngestion(state, operation.Table())
	case kv.OperationTableChunk:
		s.engine.config.Loop.PrepareToBlock()
		return s.applyTableChunk(state, operation)
	default:
		s.sizeUntilFlush -= rangeDeletionCost
		bounds := kv.Range{Start: operation.Key, End: operation.End}
		s.reclaimer.recordRangeDeletion(bounds)
		return batch.DeleteRange(operation.Key, operation.End, nil)
	}
}
