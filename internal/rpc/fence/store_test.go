package fence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// A leader without a fence creates one that has only the incarnation.
func TestV3RecoveriesSurviveMergesInAnyOrder(t *testing.T) {
	first, second := &peerpb.SpanRecord{Epoch: 1}, &peerpb.SpanRecord{Epoch: 2}
	fences := []*peerpb.Fence{
		{CellId: 1, Incarnation: 2, V3Recoveries: []*peerpb.SpanRecord{second}},
		{CellId: 1, Incarnation: 3, V3Recoveries: []*peerpb.SpanRecord{second, first}},
		{CellId: 1, Incarnation: 3},
		{CellId: 1, Incarnation: 4},
	}
	incomplete := Open(Config{})
	incomplete.Merge(t.Context(), fences[3])
	digests := map[uint64]bool{}
	for _, order := range [][]int{{0, 1, 2, 3}, {3, 2, 1, 0}, {2, 1, 0, 3}, {0, 3, 2, 1}} {
		store := Open(Config{})
		for _, index := range order {
			store.Merge(t.Context(), fences[index])
		}
		require.EqualValues(t, 4, store.GetIncarnation(1))
		require.Len(t, store.ListV3Recoveries(), 2, "order %v", order)
		require.NotEqual(t, incomplete.GetDigest(), store.GetDigest(), "gossip must find the difference")
		digests[store.GetDigest()] = true
	}
	require.Len(t, digests, 1)
}
