package routing

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func newTestHasher(t require.TestingT, shardsPerAccount int) Hasher {
	hasher, err := NewHasher([]byte("0123456789abcdef"), shardsPerAccount)
	require.NoError(t, err)
	return hasher
}

// Routing keys are stored, so the hash must never change.
func TestHasherKeyIsStable(t *testing.T) {
	require.Equal(t, "0d7dff48269b379738058fe793ce5c6b", newTestHasher(t, 2).Key("acme", "photos").String())
}

func TestHasherKeySeparatesAccountFromBucket(t *testing.T) {
	hasher := newTestHasher(t, 2)
	require.NotEqual(t, hasher.Key("ab", "cde"), hasher.Key("a", "bcde"))
}

func TestHasherAccountSpansContainEveryBucket(t *testing.T) {
	hasher := newTestHasher(t, 4)
	spans := hasher.AccountSpans("acme")
	bucketCounts := make([]int, len(spans))
	for i := range 1000 {
		key := hasher.Key("acme", fmt.Sprint("bucket-", i))
		index := slices.IndexFunc(spans, func(span Span) bool { return span.TouchesBucket(key) })
		require.NotEqual(t, -1, index)
		bucketCounts[index]++
	}
	require.InDeltaSlice(t, []int{250, 250, 250, 250}, bucketCounts, 50)
}
