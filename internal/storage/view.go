package storage

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/prefetch"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/storage/memtable"
	"github.com/vokara/cellindex/internal/storage/rangecache"
	"github.com/vokara/cellindex/internal/storage/rowcache"
)

// longTaskLookupCount lookups, as in a DeleteObjects, delay the event loop by about a millisecond.
const longTaskLookupCount = 256

var errViewClosed = errors.New("the view is closed")

// View is a kv.Reader of the state at the time of its creation. It pins memtables
// and files, and is unaffected by an ingestion.
type View struct {
	store *Store
	// state is nil if err is set. The view holds a reference to its sources.
	state *storeState
	// err is returned by every read if the view could not be created.
	err error
	// pacer is nil unless the view is for background work.
	pacer       *scheduling.Pacer
	budget      scanBudget
	lookupCount int
}

// NewView returns a view that the caller must close. It never waits for Apply.
func (s *Store) NewView() *View {
	for previous := (*storeState)(nil); ; {
		state := s.state.Load()
		switch err := s.health.getFailure(); {
		case err != nil:
			return &View{store: s, err: err}
		case state == previous: // Store.publishState replaces a state before it releases its sources.
			return &View{store: s, err: pebble.ErrClosed}
		case state.sources.tryAcquire():
			return &View{store: s, state: state}
		}
		previous = state
	}
}

// Get implements kv.Reader.
func (v *View) Get(key []byte) ([]byte, bool, error) {
	v.lookupCount++
	if v.lookupCount == longTaskLookupCount {
		v.store.engine.config.Loop.PrepareToBlock()
	}
	if v.err != nil || v.state.caches.rows == nil {
		return v.getUncached(key)
	}
	rows, version := v.state.caches.rows, v.state.applied.index
	if row, isCached := rows.Get(key, version); isCached {
		return row.Value, row.Exists, nil
	}
	value, found, err := v.getUncached(key)
	if err == nil {
		rows.Fill(key, version, rowcache.Row{Value: value, Exists: found})
	}
	return value, found, err
}

// PrefetchKeys implements kv.Prefetcher.
func (v *View) PrefetchKeys(keys [][]byte) {
	if v.err != nil || v.state.caches.rows == nil || v.state.sources.tables == nil || v.pacer != nil {
		return
	}
	var queue prefetch.Queue
	for _, key := range v.state.caches.rows.PrefetchRows(keys) {
		for i := range v.state.memtables {
			v.state.memtables[i].QueueSlot(&queue, key)
		}
		v.state.sources.tables.queueFilterLines(&queue, key)
	}
	queue.Flush()
}

func (v *View) getUncached(key []byte) ([]byte, bool, error) {
	if v.err != nil {
		return nil, false, v.err
	}
	if v.pacer != nil { // A paced reader has no reference of its own.
		if !v.state.sources.tryAcquire() {
			return nil, false, errViewClosed
		}
		defer v.store.releaseSources(v.state.sources)
	}
	for i := range v.state.memtables {
		if value, state := v.state.memtables[i].Get(key); state != memtable.Unwritten {
			return bytes.Clone(value), state == memtable.Present, nil
		}
	}
	v.store.prepareToReadTables()
	if value, result := v.state.sources.tables.lookUpKey(key); result != keyUndecided {
		return value, result == keyPresent, nil
	}
	return v.getWithIterator(key)
}

func (v *View) getWithIterator(key []byte) (value []byte, found bool, _ error) {
	iterator, err := v.state.sources.openIterator(&pebble.IterOptions{})
	if err != nil {
		return nil, false, err
	}
	if found = iterator.SeekPrefixGE(key); found {
		value = bytes.Clone(iterator.Value())
	}
	if err := iterator.Close(); err != nil {
		return nil, false, classifyError(err)
	}
	return value, found, nil
}

// NewIterator implements kv.Reader.
func (v *View) NewIterator(bounds kv.Range) (kv.Iterator, error) { return v.openScan(bounds, nil) }

// openScan reports a costly scan to ranges, unless that is nil.
func (v *View) openScan(bounds kv.Range, ranges *rangecache.Partition) (kv.Iterator, error) {
	if v.err != nil {
		return nil, v.err
	}
	v.store.prepareToReadTables()
	if bounds.IsEmpty() {
		bounds = kv.Range{Start: appliedKey, End: appliedKey}
	}
	iterator, err := v.newScanIterator(bounds)
	if err != nil {
		return nil, err
	}
	iterator.ranges = ranges
	if v.budget.limit > 0 {
		return limitedIterator{iterator}, nil
	}
	if v.pacer != nil {
		return &pacedIterator{Iterator: iterator, pacer: v.pacer}, nil
	}
	return iterator, nil
}

// NewCachedIterator implements kv.ScanCacher.
func (v *View) NewCachedIterator(bounds kv.Range) (kv.Iterator, error) {
	if v.err != nil || v.state.caches.ranges == nil {
		return v.NewIterator(bounds)
	}
	ranges := v.state.caches.ranges
	if ranges.AdmitScan(bounds) {
		return ranges.NewIterator(v, v.state.applied.index, bounds)
	}
	return v.openScan(bounds, ranges)
}

// Close releases the view. Reads have already reported any error.
func (v *View) Close() {
	if v.state != nil {
		v.store.releaseSources(v.state.sources)
	}
	v.state, v.err = nil, errViewClosed
}

func (v *View) readApplied() (position, error) {
	value, found, err := v.getUncached(appliedKey)
	if !found {
		return position{}, err
	}
	return decodePosition(value)
}
