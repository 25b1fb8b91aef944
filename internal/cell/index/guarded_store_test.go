package index

import (
	"runtime"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/kv/kvtest"
)

// guardedStore is the store of every fixture. It fails the test if the index writes a record
// without a recordKind, or a version outside applyVersionChanges.
type guardedStore struct {
	*kvtest.Store
	t require.TestingT
}

func (s guardedStore) Set(key, value []byte) {
	if findRecordKind(key) == nil && len(listIndexCallers()) > 0 {
		require.Fail(s.t, "recordKinds lacks a row", "key %x", key)
	}
	s.checkWrite(key, "applyVersionChanges")
	s.Store.Set(key, value)
}

func (s guardedStore) Delete(key []byte) {
	s.checkWrite(key, "applyVersionChanges")
	s.Store.Delete(key)
}

// DeleteRange is only for the hidden versions of an import.
func (s guardedStore) DeleteRange(bounds kv.Range) {
	s.checkWrite(bounds.Start, "deleteImportedVersions")
	s.Store.DeleteRange(bounds)
}

func (s guardedStore) checkWrite(key []byte, expectedCaller string) {
	if key[0] != currentKeyspace && key[0] != historyKeyspace {
		return
	}
	if callers := listIndexCallers(); len(callers) > 0 && !slices.Contains(callers, expectedCaller) {
		require.Fail(s.t, "a version is written outside "+expectedCaller, "key %x, callers %v", key, callers)
	}
}

// listIndexCallers returns the functions on the stack that belong to the package and not to its tests.
func listIndexCallers() (names []string) {
	var counters [32]uintptr
	frames := runtime.CallersFrames(counters[:runtime.Callers(1, counters[:])])
	for hasMore := true; hasMore; {
		var frame runtime.Frame
		frame, hasMore = frames.Next()
		if strings.Contains(frame.Function, "/cell/index.") && !strings.HasSuffix(frame.File, "_test.go") {
			names = append(names, frame.Function[strings.LastIndexByte(frame.Function, '.')+1:])
		}
	}
	return names
}
