package storage

import (
	"bytes"
	"slices"

	"github.com/vokara/cellindex/internal/base/kv"
)

// mergedIterator is a kv.Iterator with the writes of one transaction on top of base,
// which iterates over the store and the older transactions.
type mergedIterator struct {
	base kv.Iterator
	// writes overrides rangeDeletions, which holds offsets in the same transaction.
	writes         sortedWrites
	rangeDeletions []int

	isBaseValid, isAtWrite bool
	// write is the element of writes at writeIndex, if there is one.
	writeIndex int
	write      kv.Operation
}

// mergeWrites returns base with the current writes of t in bounds on top.
func (t *Transaction) mergeWrites(base kv.Iterator, bounds kv.Range) kv.Iterator {
	writes := t.listWritesIn(bounds)
	if len(writes.offsets) == 0 && len(t.rangeDeletions) == 0 {
		return base
	}
	return &mergedIterator{base: base, writes: writes, rangeDeletions: t.rangeDeletions}
}

func (m *mergedIterator) SeekGE(key []byte) bool {
	m.writeIndex, _ = m.writes.search(key)
	m.isBaseValid = m.base.SeekGE(key)
	return m.skipHiddenKeys()
}

func (m *mergedIterator) Next() bool {
	if m.isAtWrite {
		m.writeIndex++
	} else if m.isBaseValid {
		m.isBaseValid = m.base.Next()
	}
	return m.skipHiddenKeys()
}

func (m *mergedIterator) skipHiddenKeys() bool {
	for m.isBaseValid && m.isOverridden(m.base.Key()) {
		m.isBaseValid = m.base.Next()
	}
	m.isAtWrite = m.skipDeletions() && (!m.isBaseValid || bytes.Compare(m.write.Key, m.base.Key()) < 0)
	return m.isAtWrite || m.isBaseValid
}

// skipDeletions moves writeIndex to the next set, and reports whether there is one.
func (m *mergedIterator) skipDeletions() bool {
	for ; m.writeIndex < len(m.writes.offsets); m.writeIndex++ {
		m.write = m.writes.transaction.decodeWrite(m.writes.offsets[m.writeIndex])
		if m.write.Kind == kv.OperationSet {
			return true
		}
	}
	return false
}

func (m *mergedIterator) isOverridden(key []byte) bool {
	_, isWritten := m.writes.search(key)
	return isWritten || slices.ContainsFunc(m.rangeDeletions, func(offset int) bool {
		return coversKey(m.writes.transaction.decodeWrite(offset), key)
	})
}

func (m *mergedIterator) Key() []byte {
	if m.isAtWrite {
		return m.write.Key
	}
	return m.base.Key()
}

func (m *mergedIterator) Value() []byte {
	if m.isAtWrite {
		return m.write.Value
	}
	return m.base.Value()
}

func (m *mergedIterator) Close() error { return m.base.Close() }
