package storage

import (
	"bytes"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/storage/rowcache"
)

// View is a kv.Reader of the state at the time of its creation. It is one Pebble
// iterator, so it pins memtables and files and is unaffected by an ingestion.
type View struct {
	store    *Store
	iterator *pebble.Iterator
	// err is returned by every read if the view could not be created.
	err error
	// pacer is nil unless the view is for background work.
	pacer  *scheduling.Pacer
	budget scanBudget
	// appliedIndex is the version of the view in rows, unless that is nil.
	rows         *rowcache.Partition
	appliedIndex uint64
	// filter, unless it is nil, covers the memtables of iterator. tableIterator
	// is a clone without those memtables, or nil until it is needed.
	filter        *memtableFilter
	tableIterator *pebble.Iterator

	ingestionEpoch uint64
}

// NewView returns a view that the caller must close. It never waits for Apply.
func (s *Store) NewView() *View {
	before, epoch := s.state.Load(), s.ingestionEpoch.Load()
	view := s.newUncachedView(&pebble.IterOptions{UseL6Filters: true})
	after := s.state.Load()
	view.ingestionEpoch = epoch
	if s.ingestionEpoch.Load() != epoch {
		view.ingestionEpoch = rand.Uint64()
	}
	if before == after && !before.isApplying {
		view.rows, view.appliedIndex = before.rows, before.applied.index
	} else if applied, err := view.readApplied(); err == nil && before.rows == after.rows {
		view.rows, view.appliedIndex = before.rows, applied.index
	}
	if before.filter == after.filter {
		view.filter = &before.filter
	}
	return view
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
	if v.rows == nil || v.err != nil {
		return v.getUncached(key)
	}
	if row, isCached := v.rows.Get(key, v.appliedIndex); isCached {
		return row.Value, row.Exists, nil
	}
	value, found, err := v.getUncached(key)
	if err == nil {
		v.rows.Fill(key, v.appliedIndex, rowcache.Row{Value: value, Exists: found})
	}
	return value, found, err
}

func (v *View) getUncached(key []byte) ([]byte, bool, error) {
	if v.err != nil {
		return nil, false, v.err
	}
	iterator, err := v.selectIterator(key)
	if err != nil {
		return nil, false, err
	}
	if !iterator.SeekPrefixGE(key) {
		return nil, false, classifyError(iterator.Error())
	}
	value, err := iterator.ValueAndErr()
	return bytes.Clone(value), err == nil, classifyError(err)
}

func (v *View) selectIterator(key []byte) (_ *pebble.Iterator, err error) {
	if v.filter == nil || v.filter.mayContain(key) {
		return v.iterator, nil
	}
	if v.tableIterator == nil {
		options := &pebble.IterOptions{UseL6Filters: true, OnlyReadGuaranteedDurable: true}
		v.tableIterator, err = v.iterator.Clone(pebble.CloneOptions{IterOptions: options})
	}
	return v.tableIterator, err
}

// NewIterator implements kv.Reader.
func (v *View) NewIterator(bounds kv.Range) (kv.Iterator, error) {
	if v.err != nil {
		return nil, v.err
	}
	if bounds.IsEmpty() {
		bounds = kv.Range{Start: appliedKey, End: appliedKey}
	}
	options := &pebble.IterOptions{LowerBound: bounds.Start, UpperBound: bounds.End}
	v.budget.attachTo(options)
	clone, err := v.iterator.Clone(pebble.CloneOptions{IterOptions: options})
	if err != nil {
		return nil, err
	}
	iterator := &rangeIterator{Iterator: clone, sweeper: v.store.sweeper, end: bounds.End}
	if v.budget.limit > 0 {
		return &limitedIterator{rangeIterator: iterator}, nil
	}
	if v.pacer != nil {
		return &pacedIterator{Iterator: iterator, pacer: v.pacer}, nil
	}
	return iterator, nil
}

// Close releases the view. Reads have already reported any error.
func (v *View) Close() {
	for _, iterator := range [...]*pebble.Iterator{v.iterator, v.tableIterator} {
		if iterator != nil {
			_ = iterator.Close()
		}
	}
	v.iterator, v.tableIterator = nil, nil
}

func (v *View) readApplied() (position, error) {
	value, found, err := v.getUncached(appliedKey)
	if !found {
		return position{}, err
	}
	return decodePosition(value)
}
