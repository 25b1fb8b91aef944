package storage

import (
	"bytes"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/prefetch"
)

// lookupResult is what tables say about a key.
type lookupResult byte

const (
	// keyUnwritten leaves the key to older tables.
	keyUnwritten lookupResult = iota
	keyPresent
	keyDeleted
	// keyUndecided leaves the key to Pebble's iterator, which also classifies errors.
	keyUndecided
)

// tableSet looks up keys in one version of a store's tables. Pebble's iterator opens a table of every
// level and reads its index, where this tests a filter and usually searches one table. It is immutable.
type tableSet struct {
	readers *tableReaders
	// runs are the levels and the sublevels of L0, newest first.
	runs []tableRun
}

// tableRun is sorted and disjoint.
type tableRun []boundedTable

// boundedTable is a table, or the part of its file that an ingestion has left of it.
type boundedTable struct {
	kv.Range
	reader         *tableReader
	filterPriority metadataPriority
}

// newTableSet returns a set that the caller must release. It reads no file.
func (r *tableReaders) newTableSet(levels [][]pebble.SSTableInfo) *tableSet {
	var runs []tableRun
	for level, tables := range slices.Backward(levels) {
		var sublevels []tableRun
		filterPriority := highPriority
		if level == len(levels)-1 {
			filterPriority = lowPriority
		}
		for _, info := range tables {
			table := boundedTable{getTableBounds(info), r.acquireReader(info), filterPriority}
			sublevels = addNewestTable(sublevels, table)
		}
		runs = append(runs, sublevels...)
	}
	slices.Reverse(runs)
	return &tableSet{r, runs}
}

func getTableBounds(info pebble.SSTableInfo) kv.Range {
	bounds := kv.Range{Start: info.Smallest.UserKey, End: info.Largest.UserKey}
	if !info.Largest.IsExclusiveSentinel() {
		bounds.End = kv.Successor(bounds.End)
	}
	return bounds
}

// addNewestTable adds table above every table that it overlaps. sublevels has the oldest first, as
// Pebble lists the tables of L0. The tables of any other level are disjoint, and so form one run.
func addNewestTable(sublevels []tableRun, table boundedTable) []tableRun {
	index := len(sublevels)
	for index > 0 && !sublevels[index-1].overlaps(table.Range) {
		index--
	}
	if index == len(sublevels) {
		sublevels = append(sublevels, nil)
	}
	sublevels[index] = slices.Insert(sublevels[index], sublevels[index].search(table.Start), table)
	return sublevels
}

// search returns the index of the first table that ends after key.
func (r tableRun) search(key []byte) int {
	return sort.Search(len(r), func(i int) bool { return bytes.Compare(r[i].End, key) > 0 })
}

func (r tableRun) overlaps(bounds kv.Range) bool {
	index := r.search(bounds.Start)
	return index < len(r) && bytes.Compare(r[index].Start, bounds.End) < 0
}

// findTable returns nil unless a table's bounds contain key.
func (r tableRun) findTable(key []byte) *boundedTable {
	if index := r.search(key); index < len(r) && bytes.Compare(r[index].Start, key) <= 0 {
		return &r[index]
	}
	return nil
}

// lookUpKey returns a copy of the value if the result is keyPresent. A nil set decides nothing.
func (s *tableSet) lookUpKey(key []byte) ([]byte, lookupResult) {
	if s == nil {
		return nil, keyUndecided
	}
	for _, run := range s.runs {
		if table := run.findTable(key); table != nil {
			if value, result := table.reader.lookUpKey(key, table.filterPriority); result != keyUnwritten {
				return value, result
			}
		}
	}
	return nil, keyUnwritten
}

// queueFilterLines adds the parts of the loaded filters that lookUpKey tests to queue.
func (s *tableSet) queueFilterLines(queue *prefetch.Queue, key []byte) {
	hash := hashForFilter(key)
	for _, run := range s.runs {
		if table := run.findTable(key); table != nil {
			table.reader.queueFilterLine(queue, hash)
		}
	}
}

func (s *tableSet) release() {
	for _, run := range s.runs {
		for _, table := range run {
			s.readers.releaseReader(table.reader)
		}
	}
}
