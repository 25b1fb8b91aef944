package routing

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func listPositions(spans ...Span) []Position {
	return slices.DeleteFunc(slices.Clone(boundaryPositions[:len(boundaryPositions)-1]), func(position Position) bool {
		return !slices.ContainsFunc(spans, func(span Span) bool { return span.Contains(position) })
	})
}

func TestSpanOperationsEqualThoseOfPositionSets(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := drawSpan(t), drawSpan(t)
		start, end := slices.Index(boundaryPositions, a.Start()), slices.Index(boundaryPositions, a.End())
		require.Equal(t, boundaryPositions[start:end], listPositions(a))
		parsed, err := ParseSpan(a.Proto())
		require.NoError(t, err)
		require.Equal(t, a, parsed)

		onlyInA := slices.DeleteFunc(listPositions(a), b.Contains)
		require.Equal(t, onlyInA, listPositions(a.Subtract(b)...))
		require.Equal(t, len(onlyInA) == 0, b.Covers(a))
		inBoth := slices.DeleteFunc(listPositions(a), func(position Position) bool { return !b.Contains(position) })
		shared, overlaps := a.Intersect(b)
		require.Equal(t, len(inBoth) > 0, overlaps)
		if overlaps {
			require.Equal(t, inBoth, listPositions(shared))
		}
		require.Equal(t, listPositions(a, b), listPositions(NewSpanSet(a, b)...))

		listed, hasBuckets := a.ListedBuckets()
		for _, key := range boundaryKeys {
			require.Equal(t, a.Contains(key.Start()), hasBuckets && listed.Covers(SingleKeySpan(key)))
			partition, touchesBucket := a.Intersect(SingleKeySpan(key))
			require.Equal(t, touchesBucket, a.TouchesBucket(key))
			if touchesBucket {
				require.Equal(t, partition, a.ClipToBucket(key))
			}
		}
	})
}

func TestParseSpanRejectsAnEmptyKeyRange(t *testing.T) {
	_, err := ParseSpan(Span{StartKey: "m", EndKey: "m"}.Proto())
	require.ErrorContains(t, err, `start key "m" is not below end key "m"`)
}

func TestShortenBoundary(t *testing.T) {
	require.Equal(t, "logs/2", ShortenBoundary("logs/1999", "logs/2000"))
	require.Equal(t, "ab", ShortenBoundary("a", "abc"))
	require.Equal(t, "a€", ShortenBoundary("az", "a€uro"))
}
