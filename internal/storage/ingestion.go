package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vokara/cellindex/internal/base/kv"
)

// ingestionFlushDelay bounds the tables that a restart ingests again, and the time for
// which the log keeps their files. A flush for each table would multiply compactions.
const ingestionFlushDelay = 5 * time.Second

// ingestionOrder relates ingestions to flushes. Only Apply uses it.
//
// An ingestion can survive a crash that loses earlier writes. A replay then repeats
// both in order.
type ingestionOrder struct {
	// barrierIndex is an entry that must be flushed before the next ingestion.
	barrierIndex uint64
	// firstUnflushedTime is that of the first ingestion since Apply began a flush, or zero.
	firstUnflushedTime time.Time
}

func (o *ingestionOrder) recordFlush() { o.firstUnflushedTime = time.Time{} }

func (o *ingestionOrder) isFlushDue() bool {
	return !o.firstUnflushedTime.IsZero() && time.Since(o.firstUnflushedTime) >= ingestionFlushDelay
}

// SetIngestionBarrier ensures that a replay through the last applied entry finds
// no table of a later entry in the store. It must not overlap Apply.
func (s *Store) SetIngestionBarrier() { s.ingestions.barrierIndex, _ = s.Applied() }

// IngestTable adds the keys of a table in the store's TableFiles. It must precede every
// other kind of write. The table must pass CheckTable and lie in one keyspace, and its
// keys must be absent. Transactions see them only once the store has applied this one.
func (t *Transaction) IngestTable(table kv.Table) { t.effects.IngestTable(table) }

// HasTables reports whether IngestTable was called.
func (t *Transaction) HasTables() bool { return len(t.effects.Tables()) > 0 }

// IngestionEpoch serves kv.GetIngestionEpoch.
func (v *View) IngestionEpoch() uint64 { return v.ingestionEpoch }

// applyIngestion applies an operation of the entries that lead to state.
func (s *Store) applyIngestion(state *storeState, table kv.Table) error {
	err := classifyError(s.ingestFile(state, s.tables.getPath(table)))
	if errors.Is(err, os.ErrNotExist) {
		err = fmt.Errorf("%w: %w", kv.ErrCorruption, err)
	}
	if err != nil {
		return fmt.Errorf("ingest table %s: %w", table.FileName(), err)
	}
	return nil
}

// ingestFile ingests a second link to a synced file, because Pebble removes its
// input and a replay needs the file.
func (s *Store) ingestFile(state *storeState, path string) error {
	fs, order := s.engine.config.FS, &s.ingestions
	if err := fs.MkdirAll(s.getIncomingDirectory(), 0o700); err != nil {
		return err
	}
	bounds, err := s.readFileBounds(path)
	if err != nil {
		return err
	}
	if s.FlushedIndex() < order.barrierIndex {
		if err := s.Flush(); err != nil {
			return err
		}
	}
	linkPath := fs.PathJoin(s.getIncomingDirectory(), fs.PathBase(path))
	if err := vfs.LinkOrCopy(fs, path, linkPath); err != nil {
		return err
	}
	state.ingestionEpoch = rand.Uint64()
	state.caches.recordIngestion(bounds, state.applied.index)
	if err := s.ingestOrFail(linkPath); err != nil {
		return err
	}
	if order.firstUnflushedTime.IsZero() {
		order.firstUnflushedTime = time.Now()
	}
	s.warmTable(bounds.Start)
	return nil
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

// warmTable opens the table that holds key, and loads its filter and top-level index
// into the block cache while the file is still in the page cache. A follower would
// otherwise do that for all tables of a move in its first reads after the cutover.
// It ignores errors, which a later read meets again.
func (s *Store) warmTable(key []byte) {
	view := s.newUncachedView(&pebble.IterOptions{UseL6Filters: true})
	defer view.Close()
	_, _, _ = view.getUncached(key)
}
