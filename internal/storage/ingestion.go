package storage

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
)

// ingestionFlushDelay bounds the tables that a restart ingests again, and the time for
// which the log keeps their files. A flush for each table would multiply compactions.
const ingestionFlushDelay = 5 * time.Second

// preparationTimeout leaves a flush that keeps failing to Apply, which reports it.
const preparationTimeout = 30 * time.Second

// ingestionOrder relates ingestions to flushes. The write lock guards it.
//
// An ingestion can survive a crash that loses earlier writes. A replay then repeats
// both in order.
type ingestionOrder struct {
	// barrierIndex is an entry that must be flushed before the next ingestion.
	barrierIndex atomic.Uint64
	// firstUnflushedTime is that of the first ingestion since a flush began, or zero.
	firstUnflushedTime time.Time
}

func (o *ingestionOrder) recordFlush() { o.firstUnflushedTime = time.Time{} }

func (o *ingestionOrder) isFlushDue() bool {
	return !o.firstUnflushedTime.IsZero() && time.Since(o.firstUnflushedTime) >= ingestionFlushDelay
}

// SetIngestionBarrier ensures that a replay through the last applied entry finds
// no table of a later entry in the store. It must not overlap Apply.
func (s *Store) SetIngestionBarrier() {
	index, _ := s.Applied()
	s.ingestions.barrierIndex.Store(index)
}

// mustFlushBeforeIngestion takes the bounds of a table. A memtable would hide its newer keys.
func (s *Store) mustFlushBeforeIngestion(bounds kv.Range) bool {
	return s.FlushedIndex() < s.ingestions.barrierIndex.Load() || s.hasUnflushedWrites(bounds)
}

// PrepareIngestion runs the flush for which the ingestion of a table in TableFiles would delay all later
// entries. It does not delay Apply. It ignores errors, because the ingestion flushes whatever remains.
func (s *Store) PrepareIngestion(ctx context.Context, table kv.Table) {
	if bounds, err := s.readFileBounds(s.tables.getPath(table)); err == nil && s.mustFlushBeforeIngestion(bounds) {
		ctx, cancel := context.WithTimeout(ctx, preparationTimeout)
		defer cancel()
		_ = s.flushAppliedEntries(func(flushed <-chan struct{}) error { return concurrent.WaitForClose(ctx, flushed) })
	}
}

// IngestTable adds the keys of a table in the store's TableFiles. It must precede every
// other kind of write. The table must pass CheckTable and lie in one keyspace, and its
// keys must be absent. Transactions see them only once the store has applied this one.
func (t *Transaction) IngestTable(table kv.Table) {
	previousCount := len(t.effects.Tables())
	if t.effects.IngestTable(table); len(t.effects.Tables()) == previousCount {
		panic("an ingestion follows another write of its entry, so a backup would omit table " + table.FileName())
	}
}

// HasTables reports whether IngestTable was called.
func (t *Transaction) HasTables() bool { return len(t.effects.Tables()) > 0 }

// IngestionEpoch serves kv.GetIngestionEpoch.
func (v *View) IngestionEpoch() uint64 {
	if v.state == nil {
		return 0
	}
	return v.state.ingestionEpoch
}

// applyTableOperations applies those of the entries that lead to state, and returns the bounds of the added tables.
func (s *Store) applyTableOperations(state *storeState, operations []kv.Operation) (ingested []kv.Range, err error) {
	for _, operation := range operations {
		var path string
		if operation.Kind == kv.OperationIngestTable {
			path = s.tables.getPath(operation.Table())
		} else if path, err = s.stageTableChunk(operation); err != nil {
			return nil, err
		} else if path == "" {
			continue
		}
		bounds, err := s.ingestFile(state, path)
		if err != nil {
			return nil, fmt.Errorf("ingest table %s: %w", s.engine.config.FS.PathBase(path), classifyError(err))
		}
		ingested = append(ingested, bounds)
	}
	return ingested, nil
}

// ingestFile ingests a second link to a synced file, because Pebble removes its
// input and a replay needs the file.
func (s *Store) ingestFile(state *storeState, path string) (bounds kv.Range, err error) {
	fs, order := s.engine.config.FS, &s.ingestions
	if err := fs.MkdirAll(s.getIncomingDirectory(), 0o700); err != nil {
		return bounds, err
	}
	if bounds, err = s.readFileBounds(path); err != nil {
		return bounds, err
	}
	if s.mustFlushBeforeIngestion(bounds) {
		if err := s.flushWithWriteLock(); err != nil {
			return bounds, err
		}
	}
	linkPath := fs.PathJoin(s.getIncomingDirectory(), fs.PathBase(path))
	if err := vfs.LinkOrCopy(fs, path, linkPath); err != nil {
		return bounds, err
	}
	state.ingestionEpoch = rand.Uint64()
	state.caches.recordIngestion(bounds, state.applied.index)
	s.haveTablesChanged.Store(true)
	if order.firstUnflushedTime.IsZero() {
		order.firstUnflushedTime = time.Now()
	}
	return bounds, s.ingestOrFail(linkPath)
}

// ingestOrFail fails the store if a flush fails during the ingestion. Pebble flushes the memtables
// that overlap the table, and its wait cannot fail, so guardedFS then lets that flush appear to succeed.
func (s *Store) ingestOrFail(path string) error {
	s.isIngesting.Store(true)
	defer s.isIngesting.Store(false)
	ingested := make(chan struct{})
	defer close(ingested)
	go func() {
		if err := s.health.waitForFlush(ingested); err != nil {
			s.health.fail(err)
		}
	}()
	err := s.db.Ingest(context.Background(), []string{path})
	return cmp.Or(s.health.getFailure(), err)
}

// warmTables opens the tables that may hold key, and loads their metadata while the files are still in the page
// cache. A follower would otherwise do that for all tables of a move in its first reads after the cutover.
func (s *Store) warmTables(key []byte) {
	view := s.NewView()
	defer view.Close()
	if view.err != nil {
		return
	}
	for _, run := range view.state.sources.tables.runs {
		if table := run.findTable(key); table != nil {
			table.reader.warmUp(table.filterPriority)
		}
	}
}
