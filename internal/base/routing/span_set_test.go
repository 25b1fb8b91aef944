package routing

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSpanSetOperationsEqualThoseOfBitmaps(t *testing.T) {
	spans, random := SplitEvenly(8), rand.New(rand.NewPCG(1, 0))
	newSet := func(bitmap uint) SpanSet {
		var members []Span
		for _, i := range random.Perm(len(spans)) {
			if bitmap>>i&1 == 1 {
				members = append(members, spans[i])
			}
		}
		return NewSpanSet(members...)
	}
	require.Equal(t, SpanSet{FullSpan}, newSet(255))
	for range 1000 {
		a, b := random.UintN(256), random.UintN(256)
		require.Equal(t, newSet(a|b), newSet(a).Union(newSet(b)))
		require.Equal(t, newSet(a&b), newSet(a).Intersect(newSet(b)))
		require.Equal(t, newSet(a&^b), newSet(a).Subtract(newSet(b)))
		require.Equal(t, a&1 == 1, newSet(a).Overlaps(spans[0]))
	}
}
