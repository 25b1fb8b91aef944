package storage

import (
	"cmp"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/storage/memtable"
)

// frozenMemtable is the memtable of the last flush, until no new view needs it. Its zero value is none.
type frozenMemtable struct {
	table    *memtable.Table
	snapshot memtable.Snapshot
}

// Flush makes every applied entry durable. Later views read those entries from tables.
func (s *Store) Flush() error { return s.flushAppliedEntries(s.health.waitForFlush) }

// flushInBackground is Flush, but outlasts failed attempts, and ends when the store closes.
func (s *Store) flushInBackground() error {
	return s.flushAppliedEntries(func(flushed <-chan struct{}) error {
		return concurrent.WaitForClose(s.health.closing, flushed)
	})
}

// flushAppliedEntries does not hold the write lock while it waits.
func (s *Store) flushAppliedEntries(wait func(flushed <-chan struct{}) error) (err error) {
	for appliedSize := s.unflushed.appliedSize.Load(); ; {
		isFlushed := s.unflushed.getFlushed().size >= appliedSize
		// The flush of a failed store can appear to succeed.
		if err = cmp.Or(err, s.health.getFailure(), s.health.closing.Err()); err != nil {
			return err
		}
		if isFlushed {
			s.refreshSources()
			return nil
		}
		s.runWithWriteLock(func() {
			if s.unflushed.getLastFlush().isDone() {
				s.startEarlyFlush(max(s.sizeUntilFlush, 0))
				s.republishState()
			}
		})
		err = wait(s.unflushed.getLastFlush().done)
	}
}

// flushWithWriteLock is Flush for the holder of the write lock.
func (s *Store) flushWithWriteLock() error {
	if err := s.waitForLastFlush(); err != nil {
		return err
	}
	s.startFlush()
	return s.waitForLastFlush()
}

// waitForLastFlush is for the holder of the write lock, whose wait delays every write.
func (s *Store) waitForLastFlush() error {
	s.unflushed.isAwaited.Store(true)
	defer s.unflushed.isAwaited.Store(false)
	return s.health.waitForFlush(s.unflushed.getLastFlush().done)
}

// startFlush freezes the active memtable, if there is one. It requires the write lock, that the last
// flush is done, and that the published state has every write of the memtable.
func (s *Store) startFlush() { s.startEarlyFlush(0) }

// startEarlyFlush is startFlush for a memtable with space for unusedSize further bytes of effects. The next
// memtable takes that much more before it is due, so the flush does not become urgent by being small.
func (s *Store) startEarlyFlush(unusedSize int) {
	if s.active == nil || s.health.getFailure() != nil {
		return
	}
	s.dropFlushedMemtable()
	s.frozen, s.active = frozenMemtable{s.active, s.active.Snapshot()}, nil
	s.haveTablesChanged.Store(true)
	s.ingestions.recordFlush()
	frozen, done := frozenMemtable{s.frozen.table.Acquire(), s.frozen.snapshot}, make(chan struct{})
	s.unflushed.recordFlush(s.state.Load().applied.index, uint64(unusedSize), done)
	memtableSize := s.memtables.size
	s.background.Go(func() {
		s.engine.config.Crashes.LabelGoroutine(s.directory)
		s.updateLevelPlan(memtableSize)
		flushed, err := s.commitMemtable(frozen)
		if err != nil {
			s.health.fail(err)
		} else if concurrent.WaitForClose(s.health.closing, flushed) == nil {
			close(done)
			s.signalTableChange()
		}
	})
}

// dropFlushedMemtable requires the write lock. The next publishState must open new sources.
func (s *Store) dropFlushedMemtable() {
	if s.unflushed.getLastFlush().isDone() {
		s.frozen.table.Release()
		s.frozen = frozenMemtable{}
	}
}

// commitMemtable releases frozen, and returns a channel that is closed once its writes are durable. Pebble
// flushes one batch atomically, and reads a batch that exceeds pebbleMemtableSize without copying it.
func (s *Store) commitMemtable(frozen frozenMemtable) (flushed <-chan struct{}, err error) {
	const spareSizeDivisor = 16
	defer s.health.containPanic(&err)
	defer frozen.table.Release()
	size := frozen.table.EstimateFlushedSize()
	batch := s.db.NewBatchWithSize(size + size/spareSizeDivisor)
	defer batch.Close()
	pacer := s.Budget().NewUrgentPacer(scheduling.FlushWork, s.unflushed.getFlushUrgency)
	frozen.snapshot.Export(batchWriter{batch}, pacer.YieldIfDue)
	if err := batch.Commit(pebble.NoSync); err != nil {
		return nil, err
	}
	return s.db.AsyncFlush()
}

// batchWriter is a kv.Writer. Only an indexed batch returns errors.
type batchWriter struct{ batch *pebble.Batch }

func (w batchWriter) Set(key, value []byte) { _ = w.batch.Set(key, value, nil) }
func (w batchWriter) Delete(key []byte)     { _ = w.batch.Delete(key, nil) }
func (w batchWriter) DeleteRange(bounds kv.Range) {
	_ = w.batch.DeleteRange(bounds.Start, bounds.End, nil)
}

// FlushedIndex returns an index up to which the log is no longer needed. A failed
// store returns 0, which is always safe.
func (s *Store) FlushedIndex() uint64 {
	flushed := s.unflushed.getFlushed()
	if s.health.getFailure() != nil {
		return 0
	}
	return flushed.index
}
