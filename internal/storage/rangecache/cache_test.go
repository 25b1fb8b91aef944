package rangecache

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/kv/kvtest"
)

// versionedStore keeps every version, and reports its writes to a partition.
type versionedStore struct {
	partition *Partition
	versions  []*kvtest.Store
}

func newVersionedStore(cache *Cache) *versionedStore {
	return &versionedStore{cache.NewPartition(), []*kvtest.Store{kvtest.NewStore()}}
}

func (s *versionedStore) getLatestVersion() uint64 { return uint64(len(s.versions) - 1) }

func (s *versionedStore) addVersion() (*kvtest.Store, uint64) {
	added := s.versions[s.getLatestVersion()].Clone()
	s.versions = append(s.versions, added)
	return added, s.getLatestVersion()
}

func (s *versionedStore) setKeys(value []byte, keys ...[]byte) {
	state, version := s.addVersion()
	for _, key := range keys {
		state.Set(key, value)
		s.partition.Set(key, value, version)
	}
}

func (s *versionedStore) deleteKey(key []byte) {
	state, version := s.addVersion()
	state.Delete(key)
	s.partition.Delete(key, version)
}

// scanRange returns the number of keys in bounds, and whether they were all cached.
func (s *versionedStore) scanRange(t *testing.T, bounds kv.Range, version uint64) (keyCount int, isCached bool) {
	opened := s.partition.NewIterator(s.versions[version], version, bounds)
	for valid := opened.SeekGE(bounds.Start); valid; valid = opened.Next() {
		keyCount++
	}
	require.NoError(t, opened.Close())
	return keyCount, opened.(*iterator).stored == nil
}

func (s *versionedStore) requireScan(t *testing.T, bounds kv.Range, expectedKeyCount int) (isCached bool) {
	keyCount, isCached := s.scanRange(t, bounds, s.getLatestVersion())
	require.Equal(t, expectedKeyCount, keyCount)
	return isCached
}

func makeKeys(prefix string, count int) (keys [][]byte, bounds kv.Range) {
	for number := range count {
		keys = append(keys, fmt.Appendf(nil, "%s%06d", prefix, number))
	}
	return keys, kv.PrefixRange([]byte(prefix))
}

var keyGenerator = rapid.SliceOfN(rapid.ByteRange(0, 3), 1, 2)

func requireEqualMoves(t *rapid.T, expected, actual kv.Iterator) {
	for _, key := range rapid.SliceOfN(keyGenerator, 1, 4).Draw(t, "seek keys") {
		isValid := expected.SeekGE(key)
		require.Equal(t, isValid, actual.SeekGE(key))
		for stepCount := rapid.IntRange(0, 12).Draw(t, "step count"); isValid; stepCount-- {
			require.Equal(t, expected.Key(), actual.Key())
			require.Equal(t, string(expected.Value()), string(actual.Value()))
			if stepCount == 0 {
				break
			}
			isValid = expected.Next()
			require.Equal(t, isValid, actual.Next())
		}
	}
}

func TestIteratorEqualsTheStoreAtItsVersion(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		store := newVersionedStore(New(rapid.SampledFrom([]int64{1 << 20, 4 * segmentOverhead}).Draw(t, "cache size")))
		drawRange := func(t *rapid.T) kv.Range {
			return kv.Range{Start: keyGenerator.Draw(t, "start"), End: keyGenerator.Draw(t, "end")}
		}
		t.Repeat(map[string]func(*rapid.T){
			"set": func(t *rapid.T) {
				padding := make([]byte, rapid.SampledFrom([]int{0, maxRunSize / 2}).Draw(t, "padding size"))
				store.setKeys(fmt.Append(padding, len(store.versions)), rapid.SliceOfN(keyGenerator, 1, 8).Draw(t, "keys")...)
			},
			"delete": func(t *rapid.T) { store.deleteKey(keyGenerator.Draw(t, "key")) },
			"delete range": func(t *rapid.T) {
				bounds := drawRange(t)
				state, version := store.addVersion()
				state.DeleteRange(bounds)
				store.partition.Invalidate(bounds, version)
			},
			"": func(t *rapid.T) {
				for _, bounds := range []kv.Range{drawRange(t), kv.AllKeys()} {
					version := store.getLatestVersion()
					version -= rapid.Uint64Range(0, min(2, version)).Draw(t, "age")
					expected, err := store.versions[version].NewIterator(bounds)
					require.NoError(t, err)
					actual := store.partition.NewIterator(store.versions[version], version, bounds)
					requireEqualMoves(t, expected, actual)
					require.NoError(t, errors.Join(expected.Close(), actual.Close()))
				}
			},
		})
	})
}

func TestRangeStaysCachedUntilItHasManyUnreadWrites(t *testing.T) {
	store := newVersionedStore(New(1 << 20))
	keys, bounds := makeKeys("k", 100)
	store.setKeys(nil, keys[1:]...)
	require.False(t, store.requireScan(t, bounds, len(keys)-1))
	store.setKeys(nil, keys[0])
	require.True(t, store.requireScan(t, bounds, len(keys)))
	for range 3 {
		store.setKeys(nil, keys...)
	}
	require.False(t, store.requireScan(t, bounds, len(keys)))
}

func TestEmptiedSegmentsAreJoined(t *testing.T) {
	store := newVersionedStore(New(1 << 20))
	keys, bounds := makeKeys("k", 10)
	store.setKeys(make([]byte, maxRunSize), keys...)
	store.requireScan(t, bounds, len(keys))
	require.Equal(t, len(keys), store.partition.segments.Len())
	for _, key := range keys {
		store.deleteKey(key)
	}
	require.True(t, store.requireScan(t, bounds, 0))
	require.Equal(t, 1, store.partition.segments.Len())
}

func TestScanOlderThanTheWriteLogIsNotCached(t *testing.T) {
	store := newVersionedStore(New(1 << 20))
	keys, bounds := makeKeys("a", 1)
	otherKeys, _ := makeKeys("b", writeLogLength)
	store.setKeys(nil, append(keys, otherKeys...)...)
	store.scanRange(t, bounds, 0)
	require.False(t, store.requireScan(t, bounds, len(keys)))
}

func TestEvictionKeepsTheSizeLimitAndRangesThatAreRead(t *testing.T) {
	cache := New(16 * segmentOverhead)
	hot, cold := newVersionedStore(cache), newVersionedStore(cache)
	hot.requireScan(t, kv.AllKeys(), 0)
	keys, _ := makeKeys("k", 100)
	for _, key := range keys {
		for range 2 {
			cold.requireScan(t, kv.PrefixRange(key), 0)
		}
		cold.setKeys(make([]byte, segmentOverhead), key)
		require.LessOrEqual(t, cache.size.Load(), cache.maxSize)
		require.True(t, hot.requireScan(t, kv.AllKeys(), 0))
	}
	require.False(t, cold.requireScan(t, kv.PrefixRange(keys[0]), 1))

	cache.maxSize = 0
	cache.evictExcess()
	require.Zero(t, cache.size.Load())
	require.Zero(t, hot.partition.segments.Len()+cold.partition.segments.Len())
}

func TestFullCacheAdmitsOnlyARepeatedMiss(t *testing.T) {
	store := newVersionedStore(New(64 * segmentOverhead))
	keys, _ := makeKeys("k", 64)
	for _, key := range keys {
		store.requireScan(t, kv.PrefixRange(key), 0)
	}
	for _, expected := range []bool{false, false, true} {
		require.Equal(t, expected, store.requireScan(t, kv.PrefixRange([]byte("new")), 0))
	}
}

func TestPartitionIsSmallWhileWritesDominate(t *testing.T) {
	store := newVersionedStore(New(1 << 20))
	keys, _ := makeKeys("k", 2*cheapSegmentCount)
	store.setKeys(nil, keys...)
	scanKeys := func(scanCount int) (segmentCount int) {
		for i := range scanCount {
			store.requireScan(t, kv.PrefixRange(keys[i%len(keys)]), 1)
		}
		return store.partition.segments.Len()
	}
	require.Equal(t, len(keys), scanKeys(len(keys)))
	store.setKeys(nil, slices.Repeat([][]byte{[]byte("k")}, 3*maxCredit)...)
	require.Equal(t, cheapSegmentCount, scanKeys(len(keys)))
	require.Equal(t, len(keys), scanKeys(2*maxCredit/writesPerScan))
}

// failingReader has iterators that fail before their first key.
type failingReader struct {
	kv.Reader
	kv.Iterator
}

func (r failingReader) NewIterator(kv.Range) (kv.Iterator, error) { return r, nil }
func (failingReader) SeekGE([]byte) bool                          { return false }
func (failingReader) Close() error                                { return kv.ErrCorruption }

func TestFailedScanIsNotCached(t *testing.T) {
	store := newVersionedStore(New(1 << 20))
	keys, bounds := makeKeys("k", 1)
	store.setKeys(nil, keys...)
	failing := store.partition.NewIterator(failingReader{}, store.getLatestVersion(), bounds)
	require.False(t, failing.SeekGE(bounds.Start))
	require.ErrorIs(t, failing.Close(), kv.ErrCorruption)
	require.False(t, store.requireScan(t, bounds, len(keys)))
}
