package storage

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vokara/cellindex/internal/base/kv"
)

// ErrCrashed is the result of the first attempt to open a store after it has ended the process,
// and of every attempt after it has done so twice.
var ErrCrashed = errors.New("a crash in its storage engine ended an earlier process")

// Store is the applied state of one replica. Calls of Apply must not overlap;
// the other methods are safe for concurrent use.
type Store struct {
	engine    *Engine
	directory string
	logger    *slog.Logger
	health    *health
	options   *pebble.Options
	db        *pebble.DB
	scheduler *storeScheduler
	sweeper   *sweeper
	reclaimer *reclaimer

	tables         TableFiles
	metadata       metadataChecksums
	tableChecksums tableChecksums

	state       atomic.Pointer[storeState]
	isIngesting atomic.Bool
	unflushed   unflushedCounter
	filterRamp  filterRamp

	// Only Apply uses these. lastFlush is nil before its first flush.
	memtables      *memtableShare
	sizeUntilFlush int
	lastFlush      <-chan struct{}
	ingestions     ingestionOrder
	staging        staging

	// diskReadCount is the number of goroutines that may be waiting for a read of the disk.
	diskReadCount atomic.Int32
	latestStats   atomic.Pointer[Stats]
}

// storeState is what a new View reads. It is immutable. Apply replaces it once the
// database, the caches and the filter all have the next version.
type storeState struct {
	applied position
	pin     *versionPin
	caches  cachePartitions
	filter  memtableFilter
	// ingestionEpoch gets a random value at each ingestion.
	ingestionEpoch uint64
}

// Open opens or creates the store in directory. Its cost does not depend on the
// number of keys. A later crash within Pebble, on the calling goroutine or one that it
// starts, is attributed to this store.
func (e *Engine) Open(directory string) (*Store, error) {
	hasCrashed := e.config.Crashes.TakeCrash(directory)
	if hasCrashed {
		return nil, fmt.Errorf("open store %s: %w", directory, ErrCrashed)
	}
	e.config.Crashes.LabelGoroutine(directory)
	s := &Store{engine: e, directory: directory, logger: e.config.Logger.With("store", directory), health: newHealth()}
	s.memtables = e.memtables.addStore()
	if err := s.open(); err != nil {
		s.memtables.release()
		return nil, fmt.Errorf("open store %s: %w", directory, classifyError(err))
	}
	return s, nil
}

func (s *Store) open() (err error) {
	if err := s.tables.open(s.engine.config.FS, s.directory); err != nil {
		return err
	}
	fs := s.engine.config.FS
	if err := completeReplacement(fs, s.directory); err != nil {
		return err
	}
	err = errors.Join(fs.RemoveAll(s.getIncomingDirectory()), fs.RemoveAll(s.getCheckpointsDirectory()))
	if err != nil {
		return err
	}
	s.engine.warmup.addStore(s.directory)
	s.scheduler = newStoreScheduler(s.engine.compactions, s.health)
	s.options = s.newOptions()
	if s.db, err = pebble.Open(s.directory, s.options); err != nil {
		return err
	}
	// Until Pebble has locked the directory, another process can be using its scratch copy.
	err = errors.Join(s.loadState(), s.removeObsoleteStagedFiles(), fs.RemoveAll(s.getScratchDirectory()))
	if err != nil {
		return errors.Join(err, s.db.Close())
	}
	s.sweeper, s.reclaimer = newSweeper(s), &reclaimer{store: s}
	s.filterRamp.start(s.DiskUsage())
	s.scheduler.start(s.db)
	return nil
}

// getIncomingDirectory returns where tables are linked for their ingestion.
func (s *Store) getIncomingDirectory() string {
	return s.engine.config.FS.PathJoin(s.directory, "incoming")
}

// getTablePath can return one path for several tables, because an ingestion splits tables into virtual ones.
func (s *Store) getTablePath(table pebble.SSTableInfo) string {
	return s.engine.config.FS.PathJoin(s.directory, table.BackingSSTNum.String()+".sst")
}

// loadState reads the applied position and starts with empty caches. The
// memtables must be empty.
func (s *Store) loadState() error {
	applied, err := s.readApplied(&pebble.IterOptions{})
	if err == nil {
		s.sizeUntilFlush = s.memtables.drawFlushThreshold()
		filter := memtableFilter{}.rotate(s.sizeUntilFlush)
		caches := s.engine.newCachePartitions(applied.index)
		s.state.Store(&storeState{applied: applied, pin: &versionPin{db: s.db}, caches: caches, filter: filter})
	}
	return err
}

func (s *Store) readApplied(options *pebble.IterOptions) (position, error) {
	view := s.newUncachedView(options)
	defer view.Close()
	return view.readApplied()
}

// Close discards unflushed writes. Close every View first.
func (s *Store) Close() error {
	defer s.memtables.release()
	s.health.beginClose()
	s.publishStats(&Stats{})
	s.sweeper.wait()
	s.reclaimer.wait()
	s.tables.removals.Wait()
	return s.db.Close()
}

// AfterFailure calls report on its own goroutine once the store has failed, unless stop
// is called first. Only opening the store again ends a failure.
func (s *Store) AfterFailure(report func(error)) (stop func() bool) {
	return context.AfterFunc(s.health.failed, func() { report(s.health.getFailure()) })
}

// Applied returns the position of the last applied entry, or zeros.
func (s *Store) Applied() (index, term uint64) {
	applied := s.state.Load().applied
	return applied.index, applied.term
}

// Flush makes every applied entry durable.
func (s *Store) Flush() error {
	flushed, err := s.startFlush()
	if err != nil {
		return err
	}
	return s.health.waitForFlush(flushed)
}

// compactRange returns early if the store closes. It logs an error, which costs only speed or space.
func (s *Store) compactRange(bounds kv.Range) {
	const parallelize = false
	err := s.db.Compact(s.health.closing, bounds.Start, bounds.End, parallelize)
	if err != nil && s.health.closing.Err() == nil {
		s.logger.Warn("compaction of deleted keys failed", "error", err)
	}
}

// FlushedIndex returns an index up to which the log is no longer needed. A read
// error yields 0, which is always safe.
func (s *Store) FlushedIndex() uint64 {
	flushed, _ := s.readApplied(&pebble.IterOptions{OnlyReadGuaranteedDurable: true})
	return flushed.index
}

// DiskUsage returns the size of the store's files in bytes.
func (s *Store) DiskUsage() uint64 { return s.db.Metrics().DiskSpaceUsage() }

// EstimateSize returns the bytes that the flushed keys in bounds occupy on disk.
func (s *Store) EstimateSize(bounds kv.Range) (uint64, error) {
	size, err := s.db.EstimateDiskUsage(bounds.Start, bounds.End)
	return size, classifyError(err)
}
