package storage

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/vokara/cellindex/internal/base/kv"
)

func TestBlockIndexFindsTheFirstSeparatorAtOrAfterAKey(t *testing.T) {
	keys := rapid.SliceOfN(rapid.ByteRange(0, 2), 0, 2*abbreviationSize)
	rapid.Check(t, func(t *rapid.T) {
		separators := rapid.SliceOfN(keys, 3*restartInterval, 6*restartInterval).Draw(t, "separators")
		separators = separators[:rapid.IntRange(0, len(separators)).Draw(t, "count")]
		slices.SortFunc(separators, bytes.Compare)
		var builder blockIndexBuilder
		for i, separator := range separators {
			builder.addBlock(separator, block.Handle{Offset: uint64(1000 * i), Length: 1})
		}
		index := builder.finishIndex()
		for _, key := range append(rapid.SliceOf(keys).Draw(t, "keys"), separators...) {
			var expected block.Handle
			position, isExpectedSeparator := slices.BinarySearchFunc(separators, key, bytes.Compare)
			if position < len(separators) {
				expected = block.Handle{Offset: uint64(1000 * position), Length: 1}
			}
			actual, isSeparator := index.findBlock(key)
			require.True(t, expected == actual.Handle && isExpectedSeparator == isSeparator, "key %x: %v", key, actual)
			expected = block.Handle{}
			if position+1 < len(separators) {
				expected = block.Handle{Offset: uint64(1000 * (position + 1)), Length: 1}
			}
			require.Equal(t, expected, index.findNextBlock(actual).Handle, "block after key %x", key)
		}
	})
}

func TestLookupsFindEveryKeyOfATableWithTwoIndexLevels(t *testing.T) {
	t.Parallel()
	const keyCount = 12_000
	store := openStoreIn(t, newEngineWithCache(t, vfs.NewMem(), largeCacheSize), storeDirectory)
	makeLongKey := func(number int) []byte { return fmt.Appendf(nil, "k%0300d", number) }
	makeValue := func(number int) []byte {
		value := make([]byte, number%500)
		_, _ = rand.NewChaCha8([32]byte{byte(number)}).Read(value)
		return value
	}
	applyNext(t, store, func(effects *kv.Batch) {
		for number := 0; number < keyCount; number += 2 {
			effects.Set(makeLongKey(number), makeValue(number))
		}
	})
	require.NoError(t, store.Flush())
	view := openView(t, store)
	for number := range keyCount {
		value, result := view.state.sources.tables.lookUpKey(makeLongKey(number))
		if number%2 == 0 {
			require.True(t, result == keyPresent && bytes.Equal(makeValue(number), value), "key %d", number)
		} else {
			require.Equal(t, keyUnwritten, result, "key %d", number)
		}
	}
	table := view.state.sources.tables.runs[0].findTable(makeLongKey(0)).reader.opened.Load()
	require.True(t, table.Attributes.Has(sstable.AttributeTwoLevelIndex))
	require.NotNil(t, table.index.content)
	readAll(t, view, testKeys) // It uses the blocks that the lookups have cached.
}
