package storage

import (
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func measureAllocatedSize(function func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	function()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

func TestLargeEffectsAreNotCopiedRepeatedly(t *testing.T) {
	store, value := openStore(t, vfs.NewMem()), make([]byte, 28<<10)
	transaction := store.NewOverlay().Begin()
	defer transaction.Discard()
	allocatedSize := measureAllocatedSize(func() {
		for i := range 1000 {
			transaction.Set(makeKey(i), value)
		}
	})
	require.Less(t, allocatedSize, 7*transaction.Size()/2, "bytes allocated by the transaction")

	allocatedSize = measureAllocatedSize(func() {
		require.NoError(t, store.Apply(1, 1, transaction.GetEffects()))
	})
	require.Less(t, allocatedSize, transaction.Size()/2, "bytes allocated by Apply")
}

func TestRepeatedEffectsLeaveLittleUnusedCapacity(t *testing.T) {
	store, value := openStore(t, vfs.NewMem()), make([]byte, 28<<10)
	for writeCount := 50; writeCount < 100; writeCount += 7 {
		transaction := store.NewOverlay().Begin()
		for i := range 2 * writeCount {
			if i == writeCount {
				transaction.PrepareToRepeatEffects()
			}
			transaction.Set(makeKey(i), value)
		}
		require.Less(t, cap(transaction.effects), transaction.Size()*11/10, "%d writes", writeCount)
		transaction.Discard()
	}
}
