package rangecache

import (
	"bytes"
	"slices"
	"sync"

	"github.com/vokara/cellindex/internal/kv"
)

// maxRunSize bounds the linear search of a seek, and the copy that follows a write.
const maxRunSize = 24 << 10

// recorder turns what an iterator of the store returns into runs.
type recorder struct {
	finished []run
	// The open run covers the keys from start through lastKey. It is empty if lastKey is nil.
	start, lastKey []byte
	buffer         rows
}

var recorderPool = sync.Pool{New: func() any { return new(recorder) }}

func newRecorder() *recorder { return recorderPool.Get().(*recorder) }

func (r *recorder) release() {
	clear(r.finished)
	*r = recorder{finished: r.finished[:0], buffer: r.buffer[:0]}
	recorderPool.Put(r)
}

func (r *recorder) recordSeek(key []byte) {
	r.finishAtLastKey()
	r.start = bytes.Clone(key)
}

func (r *recorder) recordRow(found row) {
	if len(r.buffer) >= maxRunSize {
		r.finishAtLastKey()
	}
	keyOffset := len(r.buffer) + rowHeaderSize
	r.buffer = appendRow(r.buffer, found)
	r.lastKey = r.buffer[keyOffset:][:len(found.key)]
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
