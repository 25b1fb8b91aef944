package kv_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/kv/kvtest"
)

func TestWriteSet_AffectsOnlyTheKeysThatAReadDependsOn(t *testing.T) {
	store := kvtest.NewStore()
	for _, key := range []string{"b", "d", "f", "m", "p"} {
		store.Set([]byte(key), nil)
	}
	reads := kv.NewReadSet(store, 0)
	reads.AddKey([]byte("b"))
	require.Len(t, reads.TakeDependencies(), 1)
	_, _, err := reads.Get([]byte("absent"))
	require.NoError(t, err)
	iterator, err := reads.NewIterator(kv.Range{Start: []byte("c"), End: []byte("s")})
	require.NoError(t, err)
	require.True(t, iterator.SeekGE([]byte("c")) && iterator.Next() && iterator.SeekGE([]byte("n")))
	require.False(t, iterator.Next())
	require.NoError(t, iterator.Close())
	ranges := reads.TakeDependencies()

	for key, expected := range map[string]bool{
		"absent": true, "absent\x00": false, "b": false, "c": true, "e": true, "f": true, "f\x00": false,
		"m": false, "n": true, "r": true, "s": false,
	} {
		var set, deletion, rangeDeletion kv.Batch
		set.Set([]byte("z"), nil)
		set.Set([]byte(key), nil)
		deletion.Delete([]byte(key))
		rangeDeletion.DeleteRange(kv.Range{Start: []byte(key), End: kv.Successor([]byte(key))})
		for _, batch := range []kv.Batch{set, deletion, rangeDeletion} {
			require.Equal(t, expected, kv.NewWriteSet(batch).Affects(ranges), "batch %q", batch)
		}
	}
	require.True(t, kv.NewWriteSet(kv.Batch{byte(kv.OperationTableChunk), 0, 0}).Affects(ranges))
}

func TestWriteSet_AffectsANarrowedReadUnlessEveryValueKeepsThePrefix(t *testing.T) {
	key := []byte("key")
	reads := kv.NewReadSet(nil, 0)
	reads.AddKey(key)
	reads.NarrowLastGet([]byte("header"))
	dependencies := reads.TakeDependencies()

	var unchanged, changed, deletion, rangeDeletion kv.Batch
	unchanged.Set(key, []byte("header and counters"))
	changed.Set(key, []byte("head"))
	deletion.Delete(key)
	rangeDeletion.DeleteRange(kv.AllKeys())
	require.False(t, kv.NewWriteSet(slices.Concat(unchanged, unchanged)).Affects(dependencies))
	for _, batch := range []kv.Batch{changed, deletion, rangeDeletion} {
		require.True(t, kv.NewWriteSet(slices.Concat(unchanged, batch, unchanged)).Affects(dependencies), "%q", batch)
	}
}

func TestWriteSet_AffectsExactlyTheRangesThatContainAWrite(t *testing.T) {
	// The keys are shorter and longer than the prefix that a WriteSet compares, and differ in either of its words.
	keyGenerator := rapid.Custom(func(t *rapid.T) []byte {
		byteGenerator := rapid.SampledFrom([]byte{0, 1, 0xff})
		prefix := bytes.Repeat([]byte{1}, rapid.SampledFrom([]int{0, 6, 14}).Draw(t, "length"))
		return append(prefix, rapid.SliceOfN(byteGenerator, 0, 4).Draw(t, "suffix")...)
	})
	rapid.Check(t, func(t *rapid.T) {
		var batch kv.Batch
		keys := rapid.SliceOfN(keyGenerator, 1, 3).Draw(t, "keys")
		for _, key := range keys {
			batch.Set(key, nil)
		}
		set := kv.NewWriteSet(batch)
		for range 20 {
			bounds := kv.Range{Start: keyGenerator.Draw(t, "start"), End: keyGenerator.Draw(t, "end")}
			require.Equal(t, slices.ContainsFunc(keys, bounds.Contains), set.Affects([]kv.Dependency{{Range: bounds}}))
		}
	})
}

// BenchmarkWriteSet indexes an entry of 100 PUTs, and checks 100 GETs against it.
func BenchmarkWriteSet(b *testing.B) {
	const ownershipKeyspace, objectKeyspace = 0x03, 0x11
	makeKey := func(keyspace byte, number int) []byte {
		return fmt.Appendf([]byte{keyspace}, "%016x/%d", uint64(number)*0x9e3779b97f4a7c15, number)
	}
	var effects kv.Batch
	reads, dependencies := kv.NewReadSet(nil, 0), make([][]kv.Dependency, 100)
	for i := range dependencies {
		for _, keyspace := range []byte{0x10, objectKeyspace, 0x17} {
			effects.Set(makeKey(keyspace, 2*i), nil)
		}
		reads.AddKey([]byte{ownershipKeyspace})
		reads.AddKey(makeKey(objectKeyspace, 2*i+1))
		dependencies[i] = reads.TakeDependencies()
	}
	for b.Loop() {
		if slices.ContainsFunc(dependencies, kv.NewWriteSet(effects).Affects) {
			b.Fatal("a read of an unwritten key is affected")
		}
	}
}
