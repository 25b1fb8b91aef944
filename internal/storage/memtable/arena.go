package memtable

import (
	"math"
	"sync/atomic"
	"unsafe"

	"github.com/vokara/cellindex/internal/base/prefetch"
)

// address is the index of a word of an arena, or 0 for none. Addresses ascend with
// the time of a write, so they also serve as sequence numbers.
type address uint32

const (
	wordSize = 4

	// A key record is these words and the key. Only its first word ever changes.
	newestVersionWord = 0
	keySizeWord       = 1
	keyHeaderLength   = 2

	// A version record is these words and the value.
	previousVersionWord = 0
	valueSizeWord       = 1
	versionHeaderLength = 2

	// A typical key record overlaps keyLineCount cache lines, and a typical version valueLineCount.
	keyLineCount, valueLineCount = 2, 2

	deletedValueSize = math.MaxUint32
	// maxWriteOverhead counts both headers, and the padding of the key and the value.
	maxWriteOverhead = (keyHeaderLength + versionHeaderLength + 2) * wordSize
)

// arena is append-only memory. A reader reaches a record only through an atomic store that follows its writes.
type arena struct {
	memory []byte
	// words is the same memory.
	words []uint32
	// end is the address of the next record. Only the writer uses it.
	end address
}

func newArena(memory []byte) arena {
	return arena{memory, unsafe.Slice((*uint32)(unsafe.Pointer(&memory[0])), len(memory)/wordSize), 1}
}

func (a *arena) getUsedSize() int { return int(a.end) * wordSize }
func (a *arena) getFreeSize() int { return len(a.memory) - a.getUsedSize() }

func (a *arena) getBytes(start address, size int) []byte {
	return a.memory[int(start)*wordSize:][:size:size]
}

func (a *arena) copyBytes(data []byte) (copied []byte) {
	copied = a.getBytes(a.end, len(data))
	copy(copied, data)
	a.end += address((len(data) + wordSize - 1) / wordSize)
	return copied
}

// appendKey returns a record that has no version yet.
func (a *arena) appendKey(key []byte) address {
	record := a.end
	a.words[record+keySizeWord] = uint32(len(key))
	a.end += keyHeaderLength
	a.copyBytes(key)
	return record
}

func (a *arena) appendVersion(keyRecord address, value []byte, isDeletion bool) {
	version, newest := a.end, &a.words[keyRecord+newestVersionWord]
	a.words[version+previousVersionWord], a.words[version+valueSizeWord] = *newest, uint32(len(value))
	if isDeletion {
		a.words[version+valueSizeWord] = deletedValueSize
	}
	a.end += versionHeaderLength
	a.copyBytes(value)
	atomic.StoreUint32(newest, uint32(version))
}

func (a *arena) getKeySize(record address) int { return int(a.words[record+keySizeWord]) }

func (a *arena) getKey(record address) []byte {
	return a.getBytes(record+keyHeaderLength, a.getKeySize(record))
}

// getRecordStart returns memory that overlaps lineCount cache lines from record on, for a prefetch.
func (a *arena) getRecordStart(record address, lineCount int) []byte {
	start := int(record) * wordSize
	return a.memory[start:min(start+(lineCount-1)*prefetch.LineSize+1, len(a.memory))]
}

// findVersion returns the last version of keyRecord that precedes end, or 0.
func (a *arena) findVersion(keyRecord, end address) address {
	if keyRecord >= end {
		return 0
	}
	version := address(atomic.LoadUint32(&a.words[keyRecord+newestVersionWord]))
	for version >= end {
		version = address(a.words[version+previousVersionWord])
	}
	return version
}

func (a *arena) getValue(version address) (value []byte, state State) {
	size := a.words[version+valueSizeWord]
	if size == deletedValueSize {
		return nil, Deleted
	}
	return a.getBytes(version+versionHeaderLength, int(size)), Present
}
