package memtable

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
)

// Each run of a keyspace is over runSizeRatio times as long as the next, so a scan searches about four.
const runSizeRatio = 16

// keyPrefix holds the first bytes of a key, padded with zeros. In the index those include
// the routing key, so only a comparison within one bucket reads the arena.
type keyPrefix struct {
	high, middle uint64
	low          uint32
}

func newKeyPrefix(key []byte) keyPrefix {
	var padded [20]byte
	copy(padded[:], key)
	order := binary.BigEndian
	return keyPrefix{order.Uint64(padded[:]), order.Uint64(padded[8:]), order.Uint32(padded[16:])}
}

// runEntry repeats the fields of keyPrefix, whose padding would make it a third larger.
type runEntry struct {
	high, middle uint64
	low          uint32
	record       address
}

// comparePrefix returns 0 if the order depends on the remaining bytes.
func (e runEntry) comparePrefix(other keyPrefix) int {
	switch {
	case e.high != other.high:
		return cmp.Compare(e.high, other.high)
	case e.middle != other.middle:
		return cmp.Compare(e.middle, other.middle)
	default:
		return cmp.Compare(e.low, other.low)
	}
}

func (a *arena) compareEntries(x, y runEntry) int {
	if order := x.comparePrefix(keyPrefix{y.high, y.middle, y.low}); order != 0 {
		return order
	}
	return bytes.Compare(a.getKey(x.record), a.getKey(y.record))
}

// run lists distinct key records in key order. It is immutable.
type run []runEntry

// seekRun returns the entries from key on.
func (a *arena) seekRun(entries run, key []byte, prefix keyPrefix) run {
	index, _ := slices.BinarySearchFunc(entries, key, func(entry runEntry, key []byte) int {
		if order := entry.comparePrefix(prefix); order != 0 {
			return order
		}
		return bytes.Compare(a.getKey(entry.record), key)
	})
	return entries[index:]
}

// listKeys returns unsorted entries for the records of a keyspace that follow sorted, through newest.
func (a *arena) listKeys(sorted, newest address) (entries []runEntry) {
	for record := newest; record != sorted; record = a.getPreviousKey(record) {
		prefix := newKeyPrefix(a.getKey(record))
		entries = append(entries, runEntry{prefix.high, prefix.middle, prefix.low, record})
	}
	return entries
}

// mergeRuns compares each entry of short with a logarithmic number of entries of long.
func mergeRuns(long, short run, compare func(x, y runEntry) int) run {
	if len(long) < len(short) {
		long, short = short, long
	}
	if len(short) == 0 {
		return long
	}
	merged, stride := make(run, 0, len(long)+len(short)), len(long)/len(short)
	for _, entry := range short {
		start := 0
		for start+stride <= len(long) && compare(long[start+stride-1], entry) < 0 {
			start += stride
		}
		offset, _ := slices.BinarySearchFunc(long[start:min(start+stride-1, len(long))], entry, compare)
		merged, long = append(append(merged, long[:start+offset]...), entry), long[start+offset:]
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
	// runs holds the records through newestSortedKey. The mutex guards both.
	newestSortedKey address
	runs            []run
}

// longSortLength keys take about a millisecond to sort.
const longSortLength = 2048

// appendRuns sorts the new keys of keyspace, and appends its runs. It calls prepareToBlock before a long sort.
func (t *Table) appendRuns(runs []run, keyspace int, prepareToBlock func()) []run {
	order := &t.order.keyspaces[keyspace]
	if order.newestKey.Load() == 0 {
		return runs
	}
	t.order.mutex.Lock()
	defer t.order.mutex.Unlock()
	if newest := address(order.newestKey.Load()); newest != order.newestSortedKey {
		added := run(t.arena.listKeys(order.newestSortedKey, newest))
		if len(added) >= longSortLength {
			prepareToBlock()
		}
		slices.SortFunc(added, t.arena.compareEntries)
		last := len(order.runs) - 1
		for ; last >= 0 && len(order.runs[last]) <= runSizeRatio*len(added); last-- {
			added = mergeRuns(order.runs[last], added, t.arena.compareEntries)
		}
		order.runs, order.newestSortedKey = append(slices.Delete(order.runs, last+1, len(order.runs)), added), newest
	}
	return append(runs, order.runs...)
}

// sortKeyspace returns all keys of keyspace. It does not block scans, and calls step for each comparison.
func (t *Table) sortKeyspace(keyspace int, step func()) run {
	order := &t.order.keyspaces[keyspace]
	t.order.mutex.Lock()
	runs, sorted := slices.Clone(order.runs), order.newestSortedKey
	t.order.mutex.Unlock()
	compare := func(x, y runEntry) int {
		step()
		return t.arena.compareEntries(x, y)
	}
	all := run(t.arena.listKeys(sorted, address(order.newestKey.Load())))
	slices.SortFunc(all, compare)
	for _, earlier := range slices.Backward(runs) {
		all = mergeRuns(earlier, all, compare)
	}
	return all
}
