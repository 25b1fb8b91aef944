package memtable

import (
	"bytes"
	"slices"
	"sort"
	"sync"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/prefetch"
)

const (
	// Each run of a keyspace is over runSizeRatio times as long as the next, so a scan searches about five.
	runSizeRatio = 6
	// prefixSize makes a runEntry one cache line. In the index it covers the routing key and most
	// directories, so few comparisons read the arena, where each would miss the CPU's caches.
	prefixSize = 60
)

// keyPrefix holds the first bytes of a key, padded with zeros.
type keyPrefix [prefixSize]byte

func newKeyPrefix(key []byte) (prefix keyPrefix) {
	copy(prefix[:], key)
	return prefix
}

type runEntry struct {
	prefix keyPrefix
	record address
}

func (a *arena) compareEntries(x, y *runEntry) int {
	if order := bytes.Compare(x.prefix[:], y.prefix[:]); order != 0 {
		return order
	}
	return bytes.Compare(a.getKey(x.record), a.getKey(y.record))
}

// run lists distinct key records in key order. It is immutable.
type run []runEntry

// seekRuns removes the entries before key from each of runs. It takes the steps of their binary
// searches in turn, and prefetches both possible next steps, so that cache misses overlap.
func (a *arena) seekRuns(runs []run, key []byte) {
	const typicalRunCount = 8
	prefix := newKeyPrefix(key)
	// The first entry of runs[i] from key on has an index of at most lengths[i].
	lengths := make([]int, 0, typicalRunCount)
	for _, entries := range runs {
		lengths = append(lengths, len(entries))
	}
	var queue prefetch.Queue
	for isSearching := true; isSearching; queue.Flush() {
		isSearching = false
		for i, length := range lengths {
			if length == 0 {
				continue
			}
			middle := length / 2
			if a.precedesKey(&runs[i][middle], key, &prefix) {
				runs[i], lengths[i] = runs[i][middle+1:], length-middle-1
			} else {
				lengths[i] = middle
			}
			queueNextSteps(&queue, runs[i][:lengths[i]])
			isSearching = true
		}
	}
}

// queueNextSteps queues the entries that the next two steps of a binary search can compare.
func queueNextSteps(queue *prefetch.Queue, searched run) {
	if length := len(searched); length > 0 {
		middle := length / 2
		prefetch.AddValue(queue, &searched[middle])
		prefetch.AddValue(queue, &searched[middle/2])
		prefetch.AddValue(queue, &searched[min((middle+1+length)/2, length-1)])
	}
}

func (a *arena) precedesKey(entry *runEntry, key []byte, prefix *keyPrefix) bool {
	order := bytes.Compare(entry.prefix[:], prefix[:])
	return order < 0 || order == 0 && bytes.Compare(a.getKey(entry.record), key) < 0
}

// prefetchFirstRecords loads the first keys of each of runs that precede end, each with the version that follows it.
func (a *arena) prefetchFirstRecords(runs []run, end []byte) {
	const maxRecordCount = 12
	var queue prefetch.Queue
	for _, entries := range runs {
		for i := range min(len(entries), maxRecordCount) {
			prefetch.AddValue(&queue, &entries[i])
		}
	}
	queue.Flush()
	endPrefix := newKeyPrefix(end)
	for _, entries := range runs {
		for i := range min(len(entries), maxRecordCount) {
			if bytes.Compare(entries[i].prefix[:], endPrefix[:]) > 0 {
				break
			}
			queue.AddBytes(a.getRecordStart(entries[i].record, keyLineCount+valueLineCount-1))
		}
	}
	queue.Flush()
}

func (a *arena) newRun(sorted []sortItem) run {
	entries := make(run, len(sorted))
	for i, item := range sorted {
		copy(entries[i].prefix[:], a.getKey(item.getRecord()))
		entries[i].record = item.getRecord()
	}
	return entries
}

// mergeRuns compares each entry of the shorter run with a logarithmic number of the other's.
func (a *arena) mergeRuns(long, short run) run {
	if len(long) < len(short) {
		long, short = short, long
	}
	if len(short) == 0 {
		return long
	}
	merged, stride := make(run, 0, len(long)+len(short)), len(long)/len(short)
	for i := range short {
		entry, start := &short[i], 0
		for start+stride <= len(long) && a.compareEntries(&long[start+stride-1], entry) < 0 {
			start += stride
		}
		window := long[start:min(start+stride-1, len(long))]
		end := start + sort.Search(len(window), func(j int) bool { return a.compareEntries(&window[j], entry) > 0 })
		merged, long = append(append(merged, long[:end]...), *entry), long[end:]
	}
	return append(merged, long...)
}

// keyOrder lists a table's keys, and holds their order as far as scans have needed it.
type keyOrder struct {
	// listMutex guards each list in records, whose elements never change. The writer holds it briefly.
	listMutex sync.Mutex
	// records lists the key records of each keyspace in the order of writes.
	records [256][]address

	// sortMutex guards sorted.
	sortMutex sync.Mutex
	sorted    [256]sortedKeys
}

// sortedKeys holds the first count records of a keyspace.
type sortedKeys struct {
	count int
	runs  []run
}

func (o *keyOrder) addRecords(a *arena, added []address) {
	o.listMutex.Lock()
	defer o.listMutex.Unlock()
	for _, record := range added {
		list := &o.records[kv.GetKeyspace(a.getKey(record))]
		*list = append(*list, record)
	}
}

func (o *keyOrder) listRecords(keyspace int) []address {
	o.listMutex.Lock()
	defer o.listMutex.Unlock()
	return o.records[keyspace]
}

// longSortLength keys take about a millisecond to sort.
const longSortLength = 4096

// appendRuns sorts the new keys of keyspace, and appends its runs. It calls prepareToBlock before a long sort.
func (t *Table) appendRuns(runs []run, keyspace int, prepareToBlock func()) []run {
	records := t.order.listRecords(keyspace)
	if len(records) == 0 {
		return runs
	}
	t.order.sortMutex.Lock()
	defer t.order.sortMutex.Unlock()
	sorted := &t.order.sorted[keyspace]
	if count := len(records) - sorted.count; count > 0 {
		if count >= longSortLength {
			prepareToBlock()
		}
		added := t.arena.newRun(t.arena.sortKeys(records[sorted.count:], func() {}))
		last := len(sorted.runs) - 1
		for ; last >= 0 && len(sorted.runs[last]) <= runSizeRatio*len(added); last-- {
			added = t.arena.mergeRuns(sorted.runs[last], added)
		}
		sorted.runs = append(slices.Delete(sorted.runs, last+1, len(sorted.runs)), added)
		sorted.count += count
	}
	return append(runs, sorted.runs...)
}
