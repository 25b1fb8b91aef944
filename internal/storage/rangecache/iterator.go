package rangecache

import (
	"bytes"

	"github.com/vokara/cellindex/internal/base/kv"
)

// scan describes what an iterator reads.
type scan struct {
	partition *Partition
	version   uint64
	bounds    kv.Range
}

// iterator reads cached runs until it reaches a key that none contains. It then
// reads the store until the next seek.
type iterator struct {
	scan
	store kv.Reader

	current row
	isValid bool
	// If isCached, current is in a run that ends at runEnd, and following holds its later rows.
	isCached  bool
	following rows
	runEnd    []byte

	// stored is nil until the first miss.
	stored kv.Iterator
	err    error
}

// NewIterator returns an iterator over bounds in store, which must read the
// state at version. It buffers what it reads, so it suits only short scans.
func (p *Partition) NewIterator(store kv.Reader, version uint64, bounds kv.Range) kv.Iterator {
	p.creditScan()
	return &iterator{scan: scan{p, version, bounds}, store: store}
}

func (i *iterator) Key() []byte   { return i.current.key }
func (i *iterator) Value() []byte { return i.current.value }

func (i *iterator) SeekGE(key []byte) bool {
	if i.isValid && i.isCached && bytes.Compare(i.current.key, key) < 0 && bytes.Compare(key, i.runEnd) < 0 {
		_, i.following = i.following.splitAt(key)
		return i.Next()
	}
	if bytes.Compare(key, i.bounds.Start) < 0 {
		key = i.bounds.Start
	}
	i.following, i.runEnd = nil, key
	i.isValid = i.advanceInCache()
	return i.isValid
}

func (i *iterator) Next() bool {
	switch {
	case !i.isValid:
	case i.isCached:
		i.isValid = i.advanceInCache()
	default:
		i.isValid = i.loadStoredRow(i.stored.Next())
	}
	return i.isValid
}

// advanceInCache moves to the first of the following rows, or else to the first key from runEnd on.
func (i *iterator) advanceInCache() bool {
	for len(i.following) == 0 {
		if bytes.Compare(i.runEnd, i.bounds.End) >= 0 {
			return false
		}
		var found run
		if found, i.isCached = i.partition.findRun(i.runEnd, i.version); !i.isCached {
			return i.seekInStore(i.runEnd)
		}
		_, i.following = found.rows.splitAt(i.runEnd)
		i.runEnd = found.bounds.End
	}
	i.following = i.following.decodeFirst(&i.current)
	return bytes.Compare(i.current.key, i.bounds.End) < 0
}

func (i *iterator) seekInStore(key []byte) bool {
	if i.stored == nil && i.err == nil {
		if i.stored, i.err = i.store.NewIterator(i.bounds); i.err == nil && i.partition.mayGrow() && i.partition.cache.admitsScan(key) {
			i.stored = newRecorder(i.stored, i.scan)
		}
	}
	return i.err == nil && i.loadStoredRow(i.stored.SeekGE(key))
}

func (i *iterator) loadStoredRow(exists bool) bool {
	if exists {
		i.current = row{key: i.stored.Key(), value: i.stored.Value()}
	}
	return exists
}

func (i *iterator) Close() error {
	if i.stored == nil || i.err != nil {
		return i.err
	}
	return i.stored.Close()
}
