package rangecache

import (
	"bytes"

	"github.com/vokara/cellindex/internal/kv"
)

// iterator reads cached runs until it reaches a key that none contains. It then
// reads the store until the next seek, and offers what it has read when it is closed.
type iterator struct {
	partition *Partition
	store     kv.Reader
	version   uint64
	bounds    kv.Range

	current row
	isValid bool
	// If isCached, current is in a run that ends at runEnd, and following holds its later rows.
	isCached  bool
	following rows
	runEnd    []byte

	// stored and recorder are nil until the first miss.
	stored   kv.Iterator
	recorder *recorder
	err      error
}

// NewIterator returns an iterator over bounds in store, which must read the
// state at version. It buffers what it reads, so it suits only short scans.
func (p *Partition) NewIterator(store kv.Reader, version uint64, bounds kv.Range) kv.Iterator {
	return &iterator{partition: p, store: store, version: version, bounds: bounds}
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
		i.stored, i.err = i.store.NewIterator(i.bounds)
		i.recorder = newRecorder()
	}
	if i.err != nil {
		return false
	}
	i.recorder.recordSeek(key)
	return i.loadStoredRow(i.stored.SeekGE(key))
}

func (i *iterator) loadStoredRow(exists bool) bool {
	if exists {
		i.current = row{key: i.stored.Key(), value: i.stored.Value()}
		i.recorder.recordRow(i.current)
	} else {
		i.recorder.finishAt(bytes.Clone(i.bounds.End))
	}
	return exists
}

func (i *iterator) Close() error {
	if i.stored == nil || i.err != nil {
		return i.err
	}
	defer i.recorder.release()
	// A read error looks like the end of the range, so the runs are valid only without one.
	if err := i.stored.Close(); err != nil {
		return err
	}
	i.recorder.finishAtLastKey()
	i.partition.addRuns(i.recorder.finished, i.bounds, i.version)
	return nil
}
