package memtable

import (
	"os"
	"slices"
	"sync"

	"github.com/vokara/cellindex/internal/storage/offheap"
)

const (
	// minReservedSize is the smallest argument of a ReserveFunc.
	minReservedSize = 128 << 10
	// The index is populated once a table has a key for every indexPagesPerKey of its pages, and at least
	// minPopulatedKeyCount keys, so the table of an idle store stays small.
	indexPagesPerKey     = 16
	minPopulatedKeyCount = 32
	// populationChunkSize bounds the time for which one system call locks the address space.
	populationChunkSize = 256 << 10
)

// ReserveFunc charges size bytes to a memory budget until release is called.
type ReserveFunc func(size int) (release func())

// mapping is the memory of a Table. It becomes resident, and is reserved, as the table fills.
type mapping struct {
	index, arena []byte
	// A page of the index is read before it is written, so it would take two faults, of which the second interrupts
	// the other cores. population takes them beside the writer.
	population   sync.WaitGroup
	isPopulating bool

	reserve      ReserveFunc
	reservedSize int
	// releases return the memory and its reservations.
	releases []func()
}

func newMapping(indexSize, arenaSize int, reserve ReserveFunc) *mapping {
	memory, free := offheap.Allocate(indexSize + arenaSize)
	return &mapping{index: memory[:indexSize], arena: memory[indexSize:], reserve: reserve, releases: []func(){free}}
}

// recordUsage reserves the memory of a table that has keyCount keys and arenaSize bytes of records.
func (m *mapping) recordUsage(keyCount, arenaSize int) {
	indexSize := keyCount * os.Getpagesize()
	if keyCount >= minPopulatedKeyCount && indexSize*indexPagesPerKey >= len(m.index) {
		indexSize = len(m.index)
		m.populateIndex()
	}
	if usedSize := arenaSize + min(indexSize, len(m.index)); usedSize > m.reservedSize {
		size := usedSize - m.reservedSize + max(minReservedSize, usedSize/16)
		m.reservedSize, m.releases = m.reservedSize+size, append(m.releases, m.reserve(size))
	}
}

func (m *mapping) populateIndex() {
	if !m.isPopulating {
		m.isPopulating = true
		m.population.Go(func() {
			for chunk := range slices.Chunk(m.index, populationChunkSize) {
				offheap.Populate(chunk)
			}
		})
	}
}

func (m *mapping) release() {
	m.population.Wait()
	for _, release := range m.releases {
		release()
	}
}
