package rangecache

import (
	"bytes"
	"slices"
	"sync"

	"github.com/vokara/cellindex/internal/base/kv"
)

// maxRunSize bounds the linear search of a seek, and the copy that follows a write.
const maxRunSize = 24 << 10

// recorder is an iterator of the store that turns what it reads into runs, and
// offers them to the partition when it is closed.
type recorder struct {
	kv.Iterator
	scan
	finished []run
	// The open run covers the keys from start through lastKey. It is empty if lastKey is nil.
	start, lastKey []byte
	buffer         rows
}

var recorderPool = sync.Pool{New: func() any { return new(recorder) }}

func newRecorder(stored kv.Iterator, recorded scan) *recorder {
	r := recorderPool.Get().(*recorder)
	r.Iterator, r.scan = stored, recorded
	return r
}

func (r *recorder) SeekGE(key []byte) bool {
	r.finishAtLastKey()
	r.start = bytes.Clone(key)
	return r.recordMove(r.Iterator.SeekGE(key))
}

func (r *recorder) Next() bool { return r.recordMove(r.Iterator.Next()) }

func (r *recorder) Close() error {
	// A read error looks like the end of the range, so the runs are valid only without one.
	err := r.Iterator.Close()
	if err == nil {
		r.finishAtLastKey()
		r.partition.addRuns(r.finished, r.bounds, r.version)
	}
	clear(r.finished)
	*r = recorder{finished: r.finished[:0], buffer: r.buffer[:0]}
	recorderPool.Put(r)
	return err
}

func (r *recorder) recordMove(hasKey bool) bool {
	if !hasKey {
		r.finishAt(bytes.Clone(r.bounds.End))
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
	r.start, r.lastKey, r.buffer = end, nil, r.buffer[:0]
}
