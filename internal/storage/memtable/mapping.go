package memtable

import (
	"os"

	"github.com/vokara/cellindex/internal/storage/offheap"
)

const (
	// minReservedSize is the smallest argument of a ReserveFunc.
	minReservedSize = 128 << 10
	// A table populates its memory from minPopulatedKeyCount keys on, so that of an idle store stays small.
	minPopulatedKeyCount = 32
	// indexPagesPerKey is how much faster the index is populated than keys would touch its pages.
	indexPagesPerKey = 4
	// The arena is populated in steps of populationStepSize, at least one step ahead of the writes.
	populationStepSize = 64 << 10
)

// ReserveFunc charges size bytes to a memory budget until release is called.
type ReserveFunc func(size int) (release func())

// mapping is the memory of a Table. It becomes resident, and is reserved, as the table fills.
//
// Populating many pages at once costs less than their faults. A page of the index would even take two, because
// it is read first, and the second one interrupts the other cores.
type mapping struct {
	index, arena region
	reserve      ReserveFunc
	reservedSize int
	// releases return the memory and its reservations.
	releases []func()
}

// region begins at a page boundary.
type region struct {
	bytes         []byte
	populatedSize int
}

func newMapping(indexSize, arenaSize int, reserve ReserveFunc) mapping {
	arenaOffset := roundUp(indexSize, os.Getpagesize())
	memory, free := offheap.Allocate(arenaOffset + arenaSize)
	return mapping{
		index:    region{bytes: memory[:indexSize]},
		arena:    region{bytes: memory[arenaOffset:]},
		reserve:  reserve,
		releases: []func(){free},
	}
}

func roundUp(size, multiple int) int { return (size + multiple - 1) / multiple * multiple }

// prepareWrites reserves the memory of a table that has keyCount keys and arenaSize bytes of records, and populates
// that of its next writes.
func (m *mapping) prepareWrites(keyCount, arenaSize int) {
	touchedIndexSize := keyCount * os.Getpagesize()
	if keyCount >= minPopulatedKeyCount {
		m.index.populatePrefix(touchedIndexSize * indexPagesPerKey)
		m.arena.populatePrefix(roundUp(arenaSize+populationStepSize, populationStepSize))
	}
	usedSize := max(arenaSize, m.arena.populatedSize) + min(len(m.index.bytes), m.index.populatedSize+touchedIndexSize)
	if usedSize > m.reservedSize {
		size := usedSize - m.reservedSize + max(minReservedSize, usedSize/16)
		m.reservedSize, m.releases = m.reservedSize+size, append(m.releases, m.reserve(size))
	}
}

// populatePrefix needs a size that is a multiple of the page size. It changes no byte.
func (r *region) populatePrefix(size int) {
	if size = min(size, len(r.bytes)); size > r.populatedSize {
		offheap.Populate(r.bytes[r.populatedSize:size])
		r.populatedSize = size
	}
}

func (m *mapping) release() {
	for _, release := range m.releases {
		release()
	}
}
