package storage

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/storage/memtable"
)

// readSources keeps the memtables and tables of a store's states readable. It changes only with a
// new memtable, flush, compaction or ingestion. It is safe for concurrent use.
//
// Invariant: the tables hold every write before the memtables, and none that a state with these
// sources lacks. They may hold the frozen memtable's writes too. Store.publishState maintains it.
type readSources struct {
	referenceCount atomic.Int32
	// Each memtable may be nil.
	active, frozen *memtable.Table
	// tables is nil for a checkpoint.
	tables *tableSet

	// mutex guards the following fields. iterator only pins the tables, and is cloned.
	mutex    sync.Mutex
	iterator *pebble.Iterator
	// idleIterators are those of finished scans. The next ones reuse their open tables.
	idleIterators []*tableIterator
}

// maxIdleIteratorCount bounds the blocks and descriptors that a store pins between scans.
const maxIdleIteratorCount = 2

// tableIterator counts each key that it steps over toward budget.
type tableIterator struct {
	*pebble.Iterator
	budget *scanBudget
}

// newReadSources returns one reference to the tables of db.
func newReadSources(db *pebble.DB) (*readSources, error) {
	iterator, err := db.NewIter(&pebble.IterOptions{OnlyReadGuaranteedDurable: true})
	if err != nil {
		return nil, err
	}
	sources := &readSources{iterator: iterator}
	sources.referenceCount.Store(1)
	return sources, nil
}

// openSources requires the write lock.
func (s *Store) openSources() (*readSources, error) {
	sources, err := newReadSources(s.db)
	if err != nil {
		return nil, err
	}
	// If a compaction ends here and its output is deleted later, a lookup falls back to the iterator.
	levels, err := s.db.SSTables()
	if err != nil {
		sources.close()
		return nil, err
	}
	sources.tables = s.readers.newTableSet(levels)
	sources.active, sources.frozen = s.active.Acquire(), s.frozen.table.Acquire()
	return sources, nil
}

// tryAcquire fails if the sources are gone. Otherwise the caller must call Store.releaseSources.
func (r *readSources) tryAcquire() bool {
	for {
		count := r.referenceCount.Load()
		if count == 0 || r.referenceCount.CompareAndSwap(count, count+1) {
			return count > 0
		}
	}
}

// releaseSources frees those of the store on another goroutine, because that can take milliseconds.
func (s *Store) releaseSources(sources *readSources) {
	switch {
	case sources.referenceCount.Add(-1) > 0:
	case sources.tables == nil:
		sources.close() // Its checkpoint closes the database next.
	default:
		s.background.Go(sources.close)
	}
}

func (r *readSources) close() {
	r.active.Release()
	r.frozen.Release()
	if r.tables != nil {
		r.tables.release()
	}
	for _, idle := range r.idleIterators {
		_ = idle.Close() // It had no error.
	}
	_ = r.iterator.Close() // It has read nothing.
}

// openIterator returns an iterator over the tables alone.
func (r *readSources) openIterator(options *pebble.IterOptions) (*pebble.Iterator, error) {
	options.OnlyReadGuaranteedDurable = true
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.iterator.Clone(pebble.CloneOptions{IterOptions: options})
}

// takeIterator returns an unpositioned iterator, which the caller must pass to returnIterator or close.
func (r *readSources) takeIterator(bounds kv.Range, budget *scanBudget) (taken *tableIterator, err error) {
	r.mutex.Lock()
	if last := len(r.idleIterators) - 1; last >= 0 {
		taken, r.idleIterators = r.idleIterators[last], r.idleIterators[:last]
	}
	r.mutex.Unlock()
	if taken != nil {
		taken.budget = budget
		taken.ResetStats()
		taken.SetBounds(bounds.Start, bounds.End)
		return taken, nil
	}
	opened := &tableIterator{budget: budget}
	countKey := func([]byte) (isSkipped bool) { return opened.budget.countKey() }
	opened.Iterator, err = r.openIterator(
		&pebble.IterOptions{LowerBound: bounds.Start, UpperBound: bounds.End, SkipPoint: countKey})
	if err != nil {
		return nil, err
	}
	return opened, nil
}

// returnIterator returns the read error of finished.
func (r *readSources) returnIterator(finished *tableIterator) error {
	r.mutex.Lock()
	isKept := finished.Error() == nil && !finished.budget.isExceeded() && len(r.idleIterators) < maxIdleIteratorCount
	if isKept {
		finished.budget, r.idleIterators = nil, append(r.idleIterators, finished)
	}
	r.mutex.Unlock()
	if isKept {
		return nil
	}
	return classifyError(finished.Close())
}

// publishState completes next with the current memtables and tables, and gives it to new views.
// It requires the write lock, and that next describes every write and ingestion so far.
func (s *Store) publishState(next storeState) (err error) {
	previous := next.sources
	haveTablesChanged := s.haveTablesChanged.Swap(false)
	if haveTablesChanged || previous.active != s.active {
		s.dropFlushedMemtable()
		if next.sources, err = s.openSources(); err != nil {
			return err
		}
	}
	next.memtables = [...]memtable.Snapshot{s.active.Snapshot(), s.frozen.snapshot}
	s.state.Store(&next)
	if previous != nil && previous != next.sources {
		s.releaseSources(previous)
	}
	return nil
}

// republishState is publishState without a new write. An error fails the store.
func (s *Store) republishState() {
	if s.health.getFailure() != nil {
		return // The memtable may hold part of an entry.
	}
	if err := s.publishState(*s.state.Load()); err != nil {
		s.health.fail(err)
	}
}

// signalTableChange makes followTables run again. It does not block.
func (s *Store) signalTableChange() {
	select {
	case s.tableChanges <- struct{}{}:
	default:
	}
}

// followTables releases what flushes and compactions have replaced, until the store closes.
func (s *Store) followTables() {
	for {
		select {
		case <-s.health.closing.Done():
			return
		case <-s.tableChanges:
		}
		// Pebble reports the end of a compaction before it installs the result, under the mutex that this takes.
		s.db.Metrics()
		s.refreshSources()
	}
}

// refreshSources gives new views the current tables.
func (s *Store) refreshSources() {
	s.haveTablesChanged.Store(true)
	s.runWithWriteLock(s.republishState)
}

func (s *Store) runWithWriteLock(run func()) {
	s.writeLock <- struct{}{}
	defer func() { <-s.writeLock }()
	run()
}
