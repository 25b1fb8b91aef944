package storage

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/storage/rowcache"
)

// longTaskLookupCount lookups, as in a DeleteObjects, delay the event loop by about a millisecond.
const longTaskLookupCount = 256

var (
	errViewClosed   = errors.New("the view is closed")
	errWriteAborted = errors.New("a panic has interrupted a write to the store")
)

// View is a kv.Reader of the state at the time of its creation. It pins memtables
// and files, and is unaffected by an ingestion.
type View struct {
	store *Store
	// pin, unless it is nil, opens iterator when a read first needs it.
	pin      *versionPin
	iterator *pebble.Iterator
	// err is returned by every read if the view could not be created.
	err error
	// pacer is nil unless the view is for background work.
	pacer       *scheduling.Pacer
	budget      scanBudget
	lookupCount int
	// appliedIndex is the version of the view in caches, unless that is zero.
	caches       cachePartitions
	appliedIndex uint64
	// filter, unless it is nil, covers the memtables of iterator. tableIterator
	// omits those memtables, and is nil until it is needed.
	filter        *memtableFilter
	tableIterator *pebble.Iterator
	// idleIterator is that of a finished scan. The next one reuses its open tables.
	idleIterator *pebble.Iterator

	ingestionEpoch uint64
}

// NewView returns a view that the caller must close. It never waits for Apply.
func (s *Store) NewView() *View {
	state, err := s.acquireState()
	if err != nil {
		return &View{store: s, err: err}
	}
	return &View{
		store:          s,
		pin:            state.pin,
		caches:         state.caches,
		appliedIndex:   state.applied.index,
		filter:         &state.filter,
		ingestionEpoch: state.ingestionEpoch,
	}
}

// acquireState returns the current state, whose pin the caller must release.
func (s *Store) acquireState() (*storeState, error) {
	for previous := (*storeState)(nil); ; {
		state := s.state.Load()
		switch err := s.health.getFailure(); {
		case err != nil:
			return nil, err
		case state == previous:
			return nil, errWriteAborted // Apply otherwise replaces a state before it releases its pin.
		case state.pin.tryAcquire():
			return state, nil
		}
		previous = state
	}
}

func (s *Store) newLookupOptions() *pebble.IterOptions {
	return &pebble.IterOptions{UseL6Filters: s.filterRamp.shouldUseFilters()}
}

func (s *Store) newUncachedView(options *pebble.IterOptions) *View {
	view := &View{store: s, err: s.health.getFailure()}
	if view.err == nil {
		view.iterator, view.err = s.db.NewIter(options)
	}
	return view
}

// Get implements kv.Reader.
func (v *View) Get(key []byte) ([]byte, bool, error) {
	v.lookupCount++
	if v.lookupCount == longTaskLookupCount {
		v.store.engine.config.Loop.PrepareToBlock()
	}
	if v.caches.rows == nil || v.err != nil {
		return v.getUncached(key)
	}
	if row, isCached := v.caches.rows.Get(key, v.appliedIndex); isCached {
		return row.Value, row.Exists, nil
	}
	value, found, err := v.getUncached(key)
	if err == nil {
		v.caches.rows.Fill(key, v.appliedIndex, rowcache.Row{Value: value, Exists: found})
	}
	return value, found, err
}

func (v *View) getUncached(key []byte) ([]byte, bool, error) {
	if v.err != nil {
		return nil, false, v.err
	}
	v.store.prepareToReadTables()
	iterator, err := v.selectIterator(key)
	if err != nil {
		return nil, false, err
	}
	v.store.filterRamp.countLookup()
	if !iterator.SeekPrefixGE(key) {
		return nil, false, classifyError(iterator.Error())
	}
	value, err := iterator.ValueAndErr()
	return bytes.Clone(value), err == nil, classifyError(err)
}

func (v *View) selectIterator(key []byte) (_ *pebble.Iterator, err error) {
	skipsMemtables := v.filter != nil && !v.filter.mayContain(key)
	selected := &v.iterator
	if skipsMemtables {
		selected = &v.tableIterator
	}
	if *selected == nil {
		options := v.store.newLookupOptions()
		options.OnlyReadGuaranteedDurable = skipsMemtables
		*selected, err = v.openIterator(options)
	}
	return *selected, err
}

func (v *View) openIterator(options *pebble.IterOptions) (*pebble.Iterator, error) {
	if v.iterator == nil {
		return v.pin.openIterator(options)
	}
	return v.iterator.Clone(pebble.CloneOptions{IterOptions: options})
}

// NewIterator implements kv.Reader.
func (v *View) NewIterator(bounds kv.Range) (kv.Iterator, error) {
	if v.err != nil {
		return nil, v.err
	}
	v.store.prepareToReadTables()
	if bounds.IsEmpty() {
		bounds = kv.Range{Start: appliedKey, End: appliedKey}
	}
	bounded, err := v.takeScanIterator(bounds)
	if err != nil {
		return nil, err
	}
	iterator := &rangeIterator{Iterator: bounded, view: v, end: bounds.End}
	if v.budget.limit > 0 {
		return &limitedIterator{rangeIterator: iterator}, nil
	}
	if v.pacer != nil {
		return &pacedIterator{Iterator: iterator, pacer: v.pacer}, nil
	}
	return iterator, nil
}

// NewCachedIterator implements kv.ScanCacher.
func (v *View) NewCachedIterator(bounds kv.Range) (kv.Iterator, error) {
	if v.caches.ranges == nil || v.err != nil {
		return v.NewIterator(bounds)
	}
	return v.caches.ranges.NewIterator(v, v.appliedIndex, bounds)
}

func (v *View) takeScanIterator(bounds kv.Range) (*pebble.Iterator, error) {
	if idle := v.idleIterator; idle != nil {
		v.idleIterator = nil
		idle.ResetStats()
		idle.SetBounds(bounds.Start, bounds.End)
		return idle, nil
	}
	options := &pebble.IterOptions{LowerBound: bounds.Start, UpperBound: bounds.End, SkipPoint: v.budget.countKey}
	return v.openIterator(options)
}

// releaseScanIterator returns the read error of finished. It retains no iterator of a
// paced reader, which is never closed.
func (v *View) releaseScanIterator(finished *pebble.Iterator) error {
	if v.idleIterator != nil || v.pacer != nil || v.err != nil || finished.Error() != nil {
		return classifyError(finished.Close())
	}
	v.idleIterator = finished
	return nil
}

// Close releases the view. Reads have already reported any error.
func (v *View) Close() {
	for _, iterator := range [...]*pebble.Iterator{v.iterator, v.tableIterator, v.idleIterator} {
		if iterator != nil {
			_ = iterator.Close()
		}
	}
	if v.pin != nil {
		v.pin.release()
	}
	v.pin, v.iterator, v.tableIterator, v.idleIterator, v.err = nil, nil, nil, nil, errViewClosed
}

func (v *View) readApplied() (position, error) {
	value, found, err := v.getUncached(appliedKey)
	if !found {
		return position{}, err
	}
	return decodePosition(value)
}
