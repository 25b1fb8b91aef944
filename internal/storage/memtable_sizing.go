package storage

import (
	"reflect"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// memtableSizing points to the unexported fields in which an open database keeps
// pebble.Options.MemTableSize, because Pebble has no method to change that option.
// TestMemtablesFollowTheWrites fails if a new version of Pebble uses them differently.
type memtableSizing struct {
	// mutex guards limit and nextSize. Only commits read largeBatchThreshold.
	mutex                                *sync.Mutex
	limit, nextSize, largeBatchThreshold *uint64
}

func accessMemtableSizing(db *pebble.DB) memtableSizing {
	return memtableSizing{
		mutex:               accessField[sync.Mutex](db, "mu", "Mutex"),
		limit:               accessField[uint64](db, "opts", "MemTableSize"),
		nextSize:            accessField[uint64](db, "mu", "mem", "nextSize"),
		largeBatchThreshold: accessField[uint64](db, "largeBatchThreshold"),
	}
}

// accessField panics unless path leads to a field of type T.
func accessField[T any](db *pebble.DB, path ...string) *T {
	field := reflect.ValueOf(db)
	for _, name := range path {
		field = reflect.Indirect(field).FieldByName(name)
	}
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Interface().(*T)
}

// setLimit must not overlap a commit.
func (m memtableSizing) setLimit(size int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	*m.limit, *m.nextSize, *m.largeBatchThreshold = uint64(size), uint64(size), uint64(size/2)
}

func (m memtableSizing) getNextSize() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return int64(*m.nextSize)
}
