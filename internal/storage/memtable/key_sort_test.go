package memtable

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
)

// Each key extends a prefix of an earlier one, so groups of every length share prefixes of every size.
func TestSortKeysEqualsAComparisonSort(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		alphabetSize := []int{1, 2, 3, 256}[seed%4]
		keys := [][]byte{{1}}
		var batch kv.Batch
		batch.Set(keys[0], nil)
		for range random.IntN(10 * minRadixLength) {
			earlier := keys[random.IntN(len(keys))]
			key := slices.Clone(earlier[:max(1, len(earlier)-random.IntN(3*digitSize))])
			for range random.IntN(5 * digitSize) {
				key = append(key, byte(random.IntN(alphabetSize)))
			}
			keys = append(keys, key)
			batch.Set(key, nil)
		}
		table := New(0, Demand{len(batch), len(keys)}, reserveNothing)
		table.Write(batch)
		var actual [][]byte
		for _, item := range table.arena.sortKeys(table.order.listRecords(1), func() {}) {
			actual = append(actual, table.arena.getKey(item.getRecord()))
		}
		slices.SortFunc(keys, bytes.Compare)
		require.True(t, slices.EqualFunc(slices.CompactFunc(keys, bytes.Equal), actual, bytes.Equal), "seed %d", seed)
		table.Release()
	}
}
