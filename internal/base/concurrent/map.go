package concurrent

import (
	"iter"
	"maps"
	"sync"
	"sync/atomic"
)

// Map is safe for concurrent use. Reads take no lock, and each write copies the
// map. The zero Map is empty.
type Map[Key comparable, Value any] struct {
	writeMutex sync.Mutex
	entries    atomic.Pointer[map[Key]Value]
}

// Load returns the value of key, or the zero Value.
func (m *Map[Key, Value]) Load(key Key) Value { return m.loadEntries()[key] }

// All yields the entries as of the call, in unspecified order.
func (m *Map[Key, Value]) All() iter.Seq2[Key, Value] { return maps.All(m.loadEntries()) }

// Store sets the value of key.
func (m *Map[Key, Value]) Store(key Key, value Value) {
	m.updateCopy(func(entries map[Key]Value) { entries[key] = value })
}

// Delete removes key.
func (m *Map[Key, Value]) Delete(key Key) {
	m.updateCopy(func(entries map[Key]Value) { delete(entries, key) })
}

func (m *Map[Key, Value]) loadEntries() map[Key]Value {
	if entries := m.entries.Load(); entries != nil {
		return *entries
	}
	return nil
}

func (m *Map[Key, Value]) updateCopy(change func(map[Key]Value)) {
	m.writeMutex.Lock()
	defer m.writeMutex.Unlock()
	entries := maps.Collect(m.All())
	change(entries)
	m.entries.Store(&entries)
}
