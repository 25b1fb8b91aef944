// Package prefetch asks the processor to load memory into its caches. Unlike a read, that does not wait, so
// many cache misses overlap. A prefetch changes no state and races with no write.
//
// It does nothing on architectures other than amd64 and arm64.
package prefetch

import "unsafe"

// LineSize is the number of bytes that one prefetch instruction loads.
const LineSize = 64

// GroupSize is about the number of cache misses that a core can overlap.
const GroupSize = 32

// LoadBytes prefetches all of memory. Use a Queue for several unrelated addresses.
func LoadBytes(memory []byte) {
	if len(memory) > 0 {
		loadRange(uintptr(unsafe.Pointer(unsafe.SliceData(memory))), uintptr(len(memory)))
	}
}

// Queue collects addresses, and prefetches them in one short loop. A prefetch does wait for the translation of its
// address, and only those within a few hundred instructions of each other overlap these waits.
//
// The zero Queue is empty. Its memory may be freed at any time, because a prefetch never faults.
type Queue struct {
	lines [2 * GroupSize]uintptr
	count int
}

// AddBytes queues all of memory. It calls Flush whenever q is full.
func (q *Queue) AddBytes(memory []byte) {
	q.addRange(uintptr(unsafe.Pointer(unsafe.SliceData(memory))), uintptr(len(memory)))
}

func (q *Queue) addRange(start, size uintptr) {
	for line := start &^ (LineSize - 1); line < start+size; line += LineSize {
		if q.count == len(q.lines) {
			q.Flush()
		}
		q.lines[q.count] = line
		q.count++
	}
}

// AddValue is Queue.AddBytes for *value.
func AddValue[T any](q *Queue, value *T) { q.AddBytes(GetBytes(value)) }

// AddEnclosing queues the memory of an Outer that starts with *first, unless first is nil. It is harmless if
// *first is no part of an Outer.
func AddEnclosing[Outer, First any](q *Queue, first *First) {
	if first != nil {
		q.addRange(uintptr(unsafe.Pointer(first)), unsafe.Sizeof(*(*Outer)(nil)))
	}
}

// GetBytes returns the memory of *value, which the caller may only prefetch.
func GetBytes[T any](value *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}

// Flush prefetches the queued memory, and empties q.
func (q *Queue) Flush() {
	if q.count > 0 {
		loadList(&q.lines[0], q.count)
		q.count = 0
	}
}
