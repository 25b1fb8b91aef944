package memtable

import (
	"bytes"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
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

// seekRun returns the entries from key on.
func (a *arena) seekRun(entries run, key []byte, prefix *keyPrefix) run {
	return entries[sort.Search(len(entries), func(i int) bool {
		if order := bytes.Compare(entries[i].prefix[:], prefix[:]); order != 0 {
			return order > 0
		}
		return bytes.Compare(a.getKey(entries[i].record), key) >= 0
	}):]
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

// keyOrder holds the order of a table's keys, as far as scans have needed it.
type keyOrder struct {
	mutex     sync.Mutex
	keyspaces [256]keyspaceOrder
}

type keyspaceOrder struct {
	// newestKey is the address from which arena.getPreviousKey reaches every record of the keyspace.
	newestKey atomic.Uint32
	// runs holds the first sortedCount records. The mutex guards both.
	sortedCount int
	runs        []run
}

// longSortLength keys take about a millisecond to sort.
const longSortLength = 4096

// appendRuns sorts the new keys of keyspace, and appends its runs. It calls prepareToBlock before a long sort.
func (t *Table) appendRuns(runs []run, keyspace int, prepareToBlock func()) []run {
	order := &t.order.keyspaces[keyspace]
	if order.newestKey.Load() == 0 {
		return runs
	}
	t.order.mutex.Lock()
	defer t.order.mutex.Unlock()
	newest := address(order.newestKey.Load())
	if count := t.arena.getKeyNumber(newest) - order.sortedCount; count > 0 {
		if count >= longSortLength {
			prepareToBlock()
		}
		added := t.arena.newRun(t.arena.sortKeys(newest, count, func() {}))
		last := len(order.runs) - 1
		for ; last >= 0 && len(order.runs[last]) <= runSizeRatio*len(added); last-- {
			added = t.arena.mergeRuns(order.runs[last], added)
		}
		order.runs = append(slices.Delete(order.runs, last+1, len(order.runs)), added)
		order.sortedCount += count
	}
	return append(runs, order.runs...)
}
