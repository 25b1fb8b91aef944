package rangecache

import (
	"errors"
	"fmt"
	"slices"
	"strings"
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
	return &versionedStore{cache.NewPartition(0), []*kvtest.Store{kvtest.NewStore()}}
}

func (s *versionedStore) getLatestVersion() uint64 { return uint64(len(s.versions) - 1) }

func (s *versionedStore) addVersion() *kvtest.Store {
	added := s.versions[s.getLatestVersion()].Clone()
	s.versions = append(s.versions, added)
	s.partition.BeginVersion(s.getLatestVersion())
	return added
}

func (s *versionedStore) setKeys(value []byte, keys ...[]byte) {
	state := s.addVersion()
	for _, key := range keys {
		state.Set(key, value)
		s.partition.Set(key, value)
	}
}

func (s *versionedStore) deleteKey(key []byte) {
	s.addVersion().Delete(key)
	s.partition.Delete(key)
}

type countingReader struct {
	kv.Reader
	iteratorCount int
}

func (r *countingReader) NewIterator(bounds kv.Range) (kv.Iterator, error) {
	r.iteratorCount++
	return r.Reader.NewIterator(bounds)
}

// scanRange returns the number of keys in bounds, and whether they were all cached.
func (s *versionedStore) scanRange(t *testing.T, bounds kv.Range, version uint64) (keyCount int, isCached bool) {
	store := &countingReader{Reader: s.versions[version]}
	opened, err := s.partition.NewIterator(store, version, bounds)
	require.NoError(t, err)
	for valid := opened.SeekGE(bounds.Start); valid; valid = opened.Next() {
		keyCount++
	}
	require.NoError(t, opened.Close())
	return keyCount, store.iteratorCount == 0
}

func (s *versionedStore) requireScan(t *testing.T, bounds kv.Range, expectedKeyCount int) (isCached bool) {
	keyCount, isCached := s.scanRange(t, bounds, s.getLatestVersion())
	require.Equal(t, expectedKeyCount, keyCount)
	return isCached
}

// cacheRange scans bounds until they are cached.
func (s *versionedStore) cacheRange(t *testing.T, bounds kv.Range, expectedKeyCount int) {
	for _, expected := range []bool{false, false, true} {
		require.Equal(t, expected, s.requireScan(t, bounds, expectedKeyCount))
	}
}

// makeKeys returns the keys and the bounds of the group with a one-letter name.
func makeKeys(groupName string, count int) (keys [][]byte, bounds kv.Range) {
	prefix := strings.Repeat(groupName, GroupPrefixSize)
	for number := range count {
		keys = append(keys, fmt.Appendf(nil, "%s%06d", prefix, number))
	}
	return keys, kv.Range{Start: []byte(prefix), End: []byte(prefix + "\xff")}
}

var keyGenerator = rapid.Custom(func(t *rapid.T) []byte {
	_, group := makeKeys(rapid.SampledFrom([]string{"a", "a", "a", "a", "b"}).Draw(t, "group"), 0)
	return append(group.Start, rapid.SliceOfN(rapid.ByteRange(0, 3), 0, 2).Draw(t, "suffix")...)
})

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
		cache := New(rapid.SampledFrom([]int64{1 << 20, 1 << 20, 8 * segmentOverhead}).Draw(t, "cache size"))
		store := newVersionedStore(cache)
		_, wholeGroup := makeKeys("a", 0)
		drawRange := func(t *rapid.T) kv.Range {
			return kv.Range{Start: keyGenerator.Draw(t, "start"), End: keyGenerator.Draw(t, "end")}
		}
		// An iterator offers its last gap when it is closed, which can be after other writes and scans.
		var open []kv.Iterator
		t.Repeat(map[string]func(*rapid.T){
			"set": func(t *rapid.T) {
				padding := make([]byte, rapid.SampledFrom([]int{0, 0, maxRunSize / 2}).Draw(t, "padding size"))
				keys := rapid.SliceOfN(keyGenerator, 1, 8).Draw(t, "keys")
				store.setKeys(fmt.Append(padding, len(store.versions)), keys...)
			},
			"delete": func(t *rapid.T) {
				if rapid.IntRange(0, 3).Draw(t, "kind") < 3 {
					store.deleteKey(keyGenerator.Draw(t, "key"))
					return
				}
				bounds := drawRange(t)
				bounds.Start = bounds.Start[:len(bounds.Start)-rapid.IntRange(0, 2).Draw(t, "removed size")]
				store.addVersion().DeleteRange(bounds)
				store.partition.Invalidate(bounds)
			},
			"": func(t *rapid.T) {
				for range rapid.IntRange(0, 3).Draw(t, "scan count") {
					bounds := rapid.SampledFrom([]kv.Range{wholeGroup, drawRange(t)}).Draw(t, "bounds")
					version := store.getLatestVersion()
					version -= rapid.Uint64Range(0, min(2, version)).Draw(t, "age")
					expected, expectedErr := store.versions[version].NewIterator(bounds)
					actual, actualErr := store.partition.NewIterator(store.versions[version], version, bounds)
					require.NoError(t, errors.Join(expectedErr, actualErr))
					requireEqualMoves(t, expected, actual)
					open = append(open, actual)
				}
				for ; len(open) > 0 && rapid.IntRange(0, 3).Draw(t, "close") < 3; open = open[1:] {
					require.NoError(t, open[0].Close())
				}
			},
		})
		cache.maxSize = 0
		cache.evictExcess()
		require.Zero(t, cache.size.Load())
		require.Empty(t, store.partition.groups)
	})
}

func TestRangeStaysCachedUntilItHasManyUnreadWrites(t *testing.T) {
	store := newVersionedStore(New(1 << 20))
	keys, bounds := makeKeys("k", 100)
	store.setKeys(nil, keys[1:]...)
	store.cacheRange(t, bounds, len(keys)-1)
	store.setKeys(nil, keys[0])
	require.True(t, store.requireScan(t, bounds, len(keys)))
	store.setKeys(nil, slices.Repeat(keys, 3)...)
	require.True(t, store.requireScan(t, kv.Range{Start: bounds.Start, End: keys[0]}, 0))
	require.False(t, store.requireScan(t, bounds, len(keys)))
}

func TestGroupWithoutScansStopsLoggingWrites(t *testing.T) {
	store := newVersionedStore(New(1 << 30))
	keys, bounds := makeKeys("k", 1)
	store.cacheRange(t, bounds, 0)
	store.addVersion()
	for range maxUnreadWriteCount + 1 {
		store.partition.Delete(keys[0])
	}
	require.Empty(t, store.partition.groups)
}

func TestEmptiedSegmentsAreJoined(t *testing.T) {
	store := newVersionedStore(New(1 << 20))
	keys, bounds := makeKeys("k", 10)
	store.setKeys(make([]byte, maxRunSize), keys...)
	store.cacheRange(t, bounds, len(keys))
	segments := store.partition.findGroup(bounds.Start).segments.byEnd
	require.Equal(t, len(keys), segments.Len())
	for _, key := range keys {
		store.deleteKey(key)
	}
	require.True(t, store.requireScan(t, bounds, 0))
	require.Equal(t, 1, segments.Len())
}

func TestSlowScanIsCachedWithTheWritesThatOvertookIt(t *testing.T) {
	store := newVersionedStore(New(1 << 20))
	keys, bounds := makeKeys("k", 1000)
	store.setKeys(nil, keys...)
	store.requireScan(t, bounds, len(keys))
	slow, err := store.partition.NewIterator(store.versions[1], 1, bounds)
	require.NoError(t, err)
	for valid := slow.SeekGE(bounds.Start); valid; valid = slow.Next() {
		store.deleteKey(slow.Key())
	}
	require.NoError(t, slow.Close())
	require.True(t, store.requireScan(t, bounds, 0))
}

func TestLongScanCachesOnlyItsStart(t *testing.T) {
	cache := New(1 << 30)
	store := newVersionedStore(cache)
	keys, bounds := makeKeys("k", 4*maxRecordedSize/maxRunSize)
	store.setKeys(make([]byte, maxRunSize), keys...)
	for range 2 {
		store.requireScan(t, bounds, len(keys))
	}
	require.InEpsilon(t, maxRecordedSize, cache.size.Load(), 0.25)
	require.False(t, store.requireScan(t, bounds, len(keys)))
}

func TestEvictionKeepsTheSizeLimitAndRangesThatAreRead(t *testing.T) {
	cache := New(64 * segmentOverhead)
	hot, cold := newVersionedStore(cache), newVersionedStore(cache)
	keys, bounds := makeKeys("k", 100)
	hot.cacheRange(t, bounds, 0)
	for _, key := range keys {
		for range 2 {
			cold.requireScan(t, kv.PrefixRange(key), 0)
		}
		cold.setKeys(make([]byte, segmentOverhead), key)
		require.LessOrEqual(t, cache.size.Load(), cache.maxSize)
		require.True(t, hot.requireScan(t, bounds, 0))
	}
	require.False(t, cold.requireScan(t, kv.PrefixRange(keys[0]), 1))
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
	store.requireScan(t, bounds, len(keys))
	failing, err := store.partition.NewIterator(failingReader{}, store.getLatestVersion(), bounds)
	require.NoError(t, err)
	require.False(t, failing.SeekGE(bounds.Start))
	require.ErrorIs(t, failing.Close(), kv.ErrCorruption)
	require.False(t, store.requireScan(t, bounds, len(keys)))
}
