package storage

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/storage/memtable"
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
	readers     *tableReaders
	// memtableSize is the memory of the memtables that the store or a view holds.
	memtableSize atomic.Int64

	// background counts the goroutines that flush, and that replace and free readSources.
	background   sync.WaitGroup
	tableChanges chan struct{}
	// haveTablesChanged makes publishState open new sources.
	haveTablesChanged atomic.Bool

	// writeLock guards the following fields and changes of state. Its holder may wait for the disk,
	// and a goroutine that waits for a mutex would stop the time of a simulation.
	writeLock chan struct{}
	// active is nil from a flush until the next write.
	active         *memtable.Table
	frozen         frozenMemtable
	memtables      *memtableShare
	sizeUntilFlush int
	ingestions     ingestionOrder
	staging        staging

	// diskReadCount is the number of goroutines that may be waiting for a read of the disk.
	diskReadCount atomic.Int32
	latestStats   atomic.Pointer[Stats]
}

// storeState is what a new View reads. It is immutable. Apply replaces it once the
// memtable and the caches have the next version.
type storeState struct {
	applied position
	sources *readSources
	// memtables holds the active one and then the frozen one.
	memtables [2]memtable.Snapshot
	caches    cachePartitions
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
	s.writeLock, s.tableChanges = make(chan struct{}, 1), make(chan struct{}, 1)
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
	plan := s.engine.planLevels(s.memtables.size, s.engine.warmup.addStore(s.directory))
	s.scheduler = newStoreScheduler(s.engine.compactions, s.health)
	s.options = s.newOptions()
	s.setLevelPlan(s.options, plan)
	if s.db, err = pebble.Open(s.directory, s.options); err != nil {
		return err
	}
	s.readers, s.sweeper, s.reclaimer = newTableReaders(s), newSweeper(s), &reclaimer{store: s}
	if err = s.loadState(); err == nil {
		// Until Pebble has locked the directory, another process can be using its scratch copy.
		err = errors.Join(s.removeObsoleteStagedFiles(), fs.RemoveAll(s.getScratchDirectory()))
	}
	if err != nil {
		return errors.Join(err, s.closeDatabase())
	}
	s.background.Go(s.followTables)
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

// loadState reads the applied position and starts with empty caches.
func (s *Store) loadState() error {
	s.unflushed.start(0)
	s.haveTablesChanged.Store(true)
	if err := s.publishState(storeState{}); err != nil {
		return err
	}
	view := s.NewView()
	defer view.Close()
	applied, err := view.readApplied()
	if err != nil {
		return err
	}
	s.unflushed.start(applied.index)
	caches := s.engine.newCachePartitions(applied.index)
	return s.publishState(storeState{applied: applied, sources: view.state.sources, caches: caches})
}

// Close discards unflushed writes. Close every View first.
func (s *Store) Close() error {
	defer s.memtables.release()
	s.health.beginClose()
	s.publishStats(&Stats{})
	s.sweeper.wait()
	s.reclaimer.wait()
	s.tables.removals.Wait()
	return s.closeDatabase()
}

func (s *Store) closeDatabase() error {
	s.background.Wait()
	if state := s.state.Load(); state != nil {
		s.releaseSources(state.sources)
	}
	s.active.Release()
	s.frozen.table.Release()
	s.active, s.frozen = nil, frozenMemtable{}
	s.background.Wait()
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

// compactRange returns early if the store closes. It logs an error, which costs only speed or space.
func (s *Store) compactRange(bounds kv.Range) {
	const parallelize = false
	var err error
	if s.hasUnflushedWrites(bounds) {
		err = s.flushInBackground()
	}
	if err == nil {
		err = s.db.Compact(s.health.closing, bounds.Start, bounds.End, parallelize)
	}
	if err == nil {
		s.refreshSources()
	} else if s.health.closing.Err() == nil {
		s.logger.Warn("compaction of deleted keys failed", "error", err)
	}
}

// hasUnflushedWrites reports whether a published memtable has a write within bounds. It may take long.
func (s *Store) hasUnflushedWrites(bounds kv.Range) bool {
	view := s.NewView()
	defer view.Close()
	return view.err == nil && (view.state.memtables[0].Overlaps(bounds) || view.state.memtables[1].Overlaps(bounds))
}

// DiskUsage returns the size of the store's files in bytes.
func (s *Store) DiskUsage() uint64 { return s.db.Metrics().DiskSpaceUsage() }

// EstimateSize returns the bytes that the flushed keys in bounds occupy on disk.
func (s *Store) EstimateSize(bounds kv.Range) (uint64, error) {
	size, err := s.db.EstimateDiskUsage(bounds.Start, bounds.End)
	return size, classifyError(err)
}
