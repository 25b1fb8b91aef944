package rowcache

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/kv"
)

func newSmallestCache(t *testing.T) *Cache {
	cache := New(0)
	t.Cleanup(cache.Close)
	return cache
}

func makeKey(number int) []byte { return fmt.Appendf(nil, "key-%060d", number) }

func isCached(partition *Partition, key []byte, version uint64) bool {
	_, isCached := partition.Get(key, version)
	return isCached
}

func updateRow(partition *Partition, key []byte, version uint64, row Row) {
	var writes kv.Batch
	if row.Exists {
		writes.Set(key, row.Value)
	} else {
		writes.Delete(key)
	}
	partition.Update(writes, version)
}

func TestPrefetchRowsReturnsTheUncachedKeys(t *testing.T) {
	partition := newSmallestCache(t).NewPartition()
	partition.Fill(makeKey(1), 1, Row{})
	require.Empty(t, partition.PrefetchRows([][]byte{makeKey(1)}))

	empty := newSmallestCache(t).NewPartition()
	var keys [][]byte
	for number := range 100 {
		keys = append(keys, makeKey(number))
	}
	// The tag of an empty slot matches one hash in 65,536.
	require.Greater(t, len(empty.PrefetchRows(keys)), 95)
}

func TestFillIsRefusedAfterALaterWrite(t *testing.T) {
	for name, write := range map[string]func(*Partition){
		"update": func(p *Partition) { updateRow(p, makeKey(1), 6, Row{}) },
		"range deletion": func(p *Partition) {
			var writes kv.Batch
			writes.DeleteRange(kv.AllKeys())
			p.Update(writes, 6)
		},
		"update in a keyspace with rows": func(p *Partition) {
			p.Fill(makeKey(2), 5, Row{})
			updateRow(p, makeKey(1), 6, Row{})
		},
	} {
		partition := newSmallestCache(t).NewPartition()
		write(partition)
		partition.Fill(makeKey(1), 5, Row{Exists: true})
		require.False(t, isCached(partition, makeKey(1), 6), name)
		partition.Fill(makeKey(1), 7, Row{})
		require.True(t, isCached(partition, makeKey(1), 6), name)
		require.False(t, isCached(partition, makeKey(1), 5), name)
	}
}

// Each cache has a random hash seed, so the limit applies to the mean of several.
func TestHotRowsSurviveAScan(t *testing.T) {
	const cacheCount, hotCount, readCount = 5, 20, 50_000
	row, missCount := Row{Value: make([]byte, 64), Exists: true}, 0
	for range cacheCount {
		partition := newSmallestCache(t).NewPartition()
		for number := range readCount {
			partition.Fill(makeKey(hotCount+number), 1, row)
			if hotKey := makeKey(number % hotCount); !isCached(partition, hotKey, 1) {
				partition.Fill(hotKey, 1, row)
				missCount++
			}
		}
	}
	// The scan fills each cache more than 30 times.
	require.Less(t, missCount/cacheCount, 8*hotCount)
}

// The rings wrap many times, and the positions once.
func TestCachedRowsEqualTheLastWrite(t *testing.T) {
	cache, random := newSmallestCache(t), rand.New(rand.NewPCG(1, 1))
	for i := range cache.shards {
		cache.shards[i].head = positionMask - 4*minShardSize
	}
	partitions := []*Partition{cache.NewPartition(), cache.NewPartition()}
	var rows [2][1000]Row
	hitCount := 0
	for version := range uint64(100_000) {
		partitionIndex, number := random.IntN(len(rows)), random.IntN(len(rows[0]))
		partition, expected, key := partitions[partitionIndex], &rows[partitionIndex][number], makeKey(number)
		if random.IntN(3) == 0 {
			*expected = Row{}
			if random.IntN(4) > 0 {
				*expected = Row{
					Value:  fmt.Appendf(nil, "%*d", (2*maxRecordSize)>>random.IntN(14), version),
					Exists: true,
				}
			}
			updateRow(partition, key, version, *expected)
		} else if actual, isCached := partition.Get(key, version); isCached {
			require.Equal(t, *expected, actual)
			hitCount++
		} else {
			partition.Fill(key, version, *expected)
		}
	}
	require.Greater(t, hitCount, 10_000)
}
