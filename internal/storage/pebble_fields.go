package storage

// This file accesses the fields of Pebble for which it has no method. Any test of a store
// panics if a new version of Pebble lacks one.

import (
	"reflect"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// accessField panics unless path leads to a field of type T.
func accessField[T, Owner any](owner *Owner, path ...string) *T {
	field := reflect.ValueOf(owner)
	for _, name := range path {
		field = reflect.Indirect(field).FieldByName(name)
	}
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Interface().(*T)
}

// copyField is accessField for a type that only Pebble can name.
func copyField[T, Owner any](destination *T, owner *Owner, name string) {
	*destination = *accessField[T](owner, name)
}

// changeOptions suits the options that Pebble reads only under its mutex, as the compaction picker does.
func changeOptions(db *pebble.DB, change func(*pebble.Options)) {
	mutex := accessField[sync.Mutex](db, "mu", "Mutex")
	mutex.Lock()
	defer mutex.Unlock()
	change(*accessField[*pebble.Options](db, "opts"))
}
