package rangecache

import (
	"bytes"

	"github.com/vokara/cellindex/internal/base/kv"
)

// iterator reads cached runs, and the store in the gaps between them.
type iterator struct {
	partition *Partition
	store     kv.Reader
	version   uint64
	bounds    kv.Range
	// group is nil if it is not cached.
	group *group
	// isAdmitted means that the gaps are recorded.
	isAdmitted bool

	current row
	isValid bool
	// sectionEnd is the end of the current run or gap.
	sectionEnd []byte
	// following holds the rows of the run after current. exceedsBounds means that the run ends after bounds.
	following     rows
	exceedsBounds bool
	// gapIterator is nil outside a gap.
	gapIterator kv.Iterator
	err         error
}

// NewIterator returns an iterator over bounds in store, which must read the state at version.
func (p *Partition) NewIterator(store kv.Reader, version uint64, bounds kv.Range) (kv.Iterator, error) {
	if !isWithinGroup(bounds) {
		return store.NewIterator(bounds)
	}
	cached := p.findGroup(bounds.Start)
	return &iterator{partition: p, store: store, version: version, bounds: bounds, group: cached}, nil
}

func (i *iterator) Key() []byte   { return i.current.key }
func (i *iterator) Value() []byte { return i.current.value }

func (i *iterator) SeekGE(key []byte) bool {
	if bytes.Compare(key, i.bounds.Start) < 0 {
		key = i.bounds.Start
	}
	if i.isValid && bytes.Compare(key, i.sectionEnd) < 0 && bytes.Compare(i.current.key, key) < 0 {
		return i.skipEmptySections(i.seekInSection(key))
	}
	return i.skipEmptySections(i.enterSection(key))
}

func (i *iterator) Next() bool {
	switch {
	case !i.isValid:
		return false
	case i.gapIterator != nil:
		return i.skipEmptySections(i.loadStoredRow(i.gapIterator.Next()))
	default:
		return i.skipEmptySections(i.loadCachedRow())
	}
}

// skipEmptySections continues a move, unless that has found a row in the current section.
func (i *iterator) skipEmptySections(hasRow bool) bool {
	for !hasRow && i.err == nil && bytes.Compare(i.sectionEnd, i.bounds.End) < 0 {
		hasRow = i.enterSection(i.sectionEnd)
	}
	i.isValid = hasRow
	return hasRow
}

// enterSection moves to the first row from key on in the run or gap that contains key.
func (i *iterator) enterSection(key []byte) (hasRow bool) {
	i.closeGap()
	found, isCached := run{bounds: kv.Range{Start: key, End: i.bounds.End}}, false
	i.sectionEnd = i.bounds.End
	if i.err != nil || found.bounds.IsEmpty() {
		return false
	}
	if i.group != nil {
		found, isCached = i.group.findRun(found.bounds, i.version)
	}
	i.sectionEnd, i.following = found.bounds.End, found.rows
	if isCached {
		i.isAdmitted = true
		i.exceedsBounds = bytes.Compare(i.sectionEnd, i.bounds.End) > 0
	} else if i.gapIterator, i.err = i.openGap(found.bounds); i.err != nil {
		return false
	}
	return i.seekInSection(key)
}

func (i *iterator) openGap(gap kv.Range) (kv.Iterator, error) {
	if !i.isAdmitted {
		i.isAdmitted = i.partition.cache.recordMiss(gap.Start)
	}
	stored, err := i.store.NewIterator(gap)
	if err != nil || !i.isAdmitted {
		return stored, err
	}
	if i.group == nil {
		i.group = i.partition.findOrAddGroup(gap.Start)
	}
	position := i.group.findLogPosition(i.version)
	if position == nil {
		return stored, nil
	}
	return newRecorder(stored, recording{gap.End, i.group, i.version, position}), nil
}

func (i *iterator) closeGap() {
	if i.gapIterator != nil {
		i.err = i.gapIterator.Close()
		i.gapIterator = nil
	}
}

func (i *iterator) seekInSection(key []byte) (hasRow bool) {
	if i.gapIterator != nil {
		return i.loadStoredRow(i.gapIterator.SeekGE(key))
	}
	_, i.following = i.following.splitAt(key)
	return i.loadCachedRow()
}

func (i *iterator) loadCachedRow() (hasRow bool) {
	if len(i.following) == 0 {
		return false
	}
	i.following = i.following.decodeFirst(&i.current)
	return !i.exceedsBounds || bytes.Compare(i.current.key, i.bounds.End) < 0
}

func (i *iterator) loadStoredRow(exists bool) bool {
	if exists {
		i.current = row{key: i.gapIterator.Key(), value: i.gapIterator.Value()}
	}
	return exists
}

func (i *iterator) Close() error {
	i.closeGap()
	i.partition.cache.evictExcess()
	return i.err
}
