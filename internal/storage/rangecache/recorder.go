package rangecache

import (
	"bytes"
	"slices"
	"sync"

	"github.com/vokara/cellindex/internal/base/kv"
)

// maxRecordedSize bounds the rows that one scan of a gap adds to the cache.
const maxRecordedSize = 1 << 20

// recorder is an iterator of the store that turns what it reads into runs, and
// offers them to a group when it is closed.
type recorder struct {
	kv.Iterator
	recording
	finished     []run
	finishedSize int
	// The open run covers the keys from start through lastKey. It is empty if lastKey is nil.
	start, lastKey []byte
	buffer         rows
}

// recording holds the upper bound of a recorder's iterator, and the arguments of group.addRuns.
type recording struct {
	end      []byte
	group    *group
	version  uint64
	position *loggedWrite
}

var recorderPool = sync.Pool{New: func() any { return new(recorder) }}

func newRecorder(stored kv.Iterator, started recording) *recorder {
	r := recorderPool.Get().(*recorder)
	r.Iterator, r.recording = stored, started
	return r
}

// SeekGE requires a key within the bounds of the iterator.
func (r *recorder) SeekGE(key []byte) bool {
	r.finishAtLastKey()
	r.start = bytes.Clone(key)
	return r.recordMove(r.Iterator.SeekGE(key))
}

// Next requires that the iterator is at a key.
func (r *recorder) Next() bool { return r.recordMove(r.Iterator.Next()) }

func (r *recorder) Close() error {
	// A read error looks like the end of the range, so the runs are valid only without one.
	err := r.Iterator.Close()
	if err == nil {
		r.finishAtLastKey()
		r.group.addRuns(r.finished, r.version, r.position)
	}
	clear(r.finished)
	*r = recorder{finished: r.finished[:0], buffer: r.buffer[:0]}
	recorderPool.Put(r)
	return err
}

func (r *recorder) recordMove(hasKey bool) bool {
	if r.finishedSize >= maxRecordedSize {
		return hasKey
	}
	if !hasKey {
		r.finishAt(bytes.Clone(r.end))
		return false
	}
	if len(r.buffer) >= maxRunSize {
		r.finishAtLastKey()
	}
	key, keyOffset := r.Key(), len(r.buffer)+rowHeaderSize
	r.buffer = appendRow(r.buffer, row{key: key, value: r.Value()})
	r.lastKey = r.buffer[keyOffset:][:len(key)]
	return true
}

func (r *recorder) finishAtLastKey() {
	if r.lastKey != nil {
		r.finishAt(kv.Successor(r.lastKey))
	}
}

// finishAt records that no further key precedes end, which it retains.
func (r *recorder) finishAt(end []byte) {
	r.finished = append(r.finished, run{kv.Range{Start: r.start, End: end}, slices.Clone(r.buffer)})
	r.finishedSize += len(r.buffer)
	r.start, r.lastKey, r.buffer = end, nil, r.buffer[:0]
}
