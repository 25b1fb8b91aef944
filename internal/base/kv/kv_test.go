package kv_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/kv/kvtest"
)

// The encoding is stored in Raft logs, so it must not change.
const encodedBatch = "\x01\x01a\x02xy" + "\x02\x01b" + "\x03\x01c\x01d"

func TestBatchEncoding(t *testing.T) {
	var batch kv.Batch
	batch.Set([]byte("a"), []byte("xy"))
	batch.Delete([]byte("b"))
	batch.DeleteRange(kv.PrefixRange([]byte("c")))
	batch.DeleteRange(kv.Range{Start: []byte("e"), End: []byte("e")})
	require.Equal(t, kv.Batch(encodedBatch), batch)
}

func FuzzBatch(f *testing.F) {
	for size := range len(encodedBatch) + 1 {
		f.Add([]byte(encodedBatch[:size]))
	}
	f.Add([]byte("\x01\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second kv.Batch
		if err := kv.Batch(data).ApplyTo(&first); err != nil {
			require.ErrorIs(t, err, kv.ErrMalformedBatch)
			require.Less(t, len(first), len(data))
		}
		require.NoError(t, first.ApplyTo(&second))
		require.Equal(t, first, second)
	})
}

func TestPrefixRangeContainsExactlyTheKeysWithThePrefix(t *testing.T) {
	suffixes := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 0xfe, 0xff}), 0, 3)
	rapid.Check(t, func(t *rapid.T) {
		prefix, key := append(
			[]byte{0xfe},
			suffixes.Draw(t, "prefix")...), append(
			[]byte{0xfe},
			suffixes.Draw(t, "key")...)
		require.Equal(t, bytes.HasPrefix(key, prefix), kv.PrefixRange(prefix).Contains(key))
	})
}

func TestScanEndsAtTheFirstError(t *testing.T) {
	store := kvtest.NewStore()
	store.Set([]byte("a"), nil)
	store.Set([]byte("b"), nil)
	failure := errors.New("failure")
	for returned, expected := range map[error]error{kv.ErrStopScan: nil, failure: failure} {
		visitCount := 0
		actual := kv.Scan(store, kv.AllKeys(), func(_, _ []byte) error {
			visitCount++
			return returned
		})
		require.Equal(t, expected, actual)
		require.Equal(t, 1, visitCount)
	}
}
