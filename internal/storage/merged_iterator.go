package storage

import (
	"bytes"
	"slices"

	"github.com/vokara/cellindex/internal/kv"
)

// mergedIterator is a kv.Iterator over the store with unapplied writes on top.
type mergedIterator struct {
	stored kv.Iterator
	// writes holds the last set or deletion of each key, sorted. It overrides deletedRanges.
	writes        []kv.Operation
	deletedRanges []kv.Range

	isStoredValid, isAtWrite bool
	writeIndex               int
}

// addWrite records the part of write that is in bounds. Writes arrive oldest first.
func (m *mergedIterator) addWrite(write kv.Operation, bounds kv.Range) {
	if write.Kind == kv.OperationDeleteRange {
		m.deletedRanges = append(m.deletedRanges, kv.Range{Start: write.Key, End: write.End})
		m.writes = slices.DeleteFunc(m.writes, func(earlier kv.Operation) bool { return coversKey(write, earlier.Key) })
		return
	}
	if write.Kind == kv.OperationTableChunk || !bounds.Contains(write.Key) {
		return
	}
	if position, found := m.searchWrites(write.Key); found {
		m.writes[position] = write
	} else {
		m.writes = slices.Insert(m.writes, position, write)
	}
}

func (m *mergedIterator) searchWrites(key []byte) (int, bool) {
	return slices.BinarySearchFunc(m.writes, key, func(write kv.Operation, key []byte) int { return bytes.Compare(write.Key, key) })
}

func (m *mergedIterator) SeekGE(key []byte) bool {
	m.writeIndex, _ = m.searchWrites(key)
	m.isStoredValid = m.stored.SeekGE(key)
	return m.skipHiddenKeys()
}

func (m *mergedIterator) Next() bool {
	if m.isAtWrite {
		m.writeIndex++
	} else if m.isStoredValid {
		m.isStoredValid = m.stored.Next()
	}
	return m.skipHiddenKeys()
}

func (m *mergedIterator) skipHiddenKeys() bool {
	for m.isStoredValid && m.isOverridden(m.stored.Key()) {
		m.isStoredValid = m.stored.Next()
	}
	for m.writeIndex < len(m.writes) && m.writes[m.writeIndex].Kind != kv.OperationSet {
		m.writeIndex++
	}
	m.isAtWrite = m.writeIndex < len(m.writes) && (!m.isStoredValid || bytes.Compare(m.writes[m.writeIndex].Key, m.stored.Key()) < 0)
	return m.isAtWrite || m.isStoredValid
}

func (m *mergedIterator) isOverridden(key []byte) bool {
	_, isWritten := m.searchWrites(key)
	return isWritten || slices.ContainsFunc(m.deletedRanges, func(deleted kv.Range) bool { return deleted.Contains(key) })
}

func (m *mergedIterator) Key() []byte {
	if m.isAtWrite {
		return m.writes[m.writeIndex].Key
	}
	return m.stored.Key()
}

func (m *mergedIterator) Value() []byte {
	if m.isAtWrite {
		return m.writes[m.writeIndex].Value
	}
	return m.stored.Value()
}

func (m *mergedIterator) Close() error { return m.stored.Close() }
