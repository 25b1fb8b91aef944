package changecursor

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/vokara/cellindex/internal/base/routing"
)

// testPositions ascend.
var testPositions = []routing.Position{
	{},
	{ObjectKey: "m"},
	{Key: routing.Key{1}},
	{Key: routing.Key{1}, ObjectKey: "a"},
	{Key: routing.Key{1}, ObjectKey: "a\x00"},
	{Key: routing.Key{1}.Next()},
	{Key: routing.MaxKey, ObjectKey: "z"},
	routing.EndPosition,
}

func TestCursorMatchesATableOfPositions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cursor, expected := Cursor{{Span: routing.FullSpan}}, make([]Position, len(testPositions)-1)
		for step := range rapid.IntRange(1, 8).Draw(t, "step count") {
			first := rapid.IntRange(0, len(expected)-1).Draw(t, fmt.Sprint("first ", step))
			end := rapid.IntRange(first+1, len(expected)).Draw(t, "end")
			position := NewEndPosition(time.Duration(rapid.IntRange(1, 3).Draw(t, "time")))
			cursor = cursor.Replace(Segment{routing.NewSpan(testPositions[first], testPositions[end]), 0, position, 0})
			copy(expected[first:end], slices.Repeat([]Position{position}, end-first))
		}
		var concatenated []byte
		for i := range expected {
			part := cursor.Clip(routing.NewSpan(testPositions[i], testPositions[i+1]))
			require.Len(t, part, 1)
			require.Equal(t, expected[i], part[0].Position)
			concatenated = append(part.Encode(), concatenated...)
		}
		require.Len(t, cursor, len(slices.Compact(expected)))
		joined, err := Open(concatenated, routing.FullSpan)
		require.NoError(t, err)
		require.Equal(t, cursor, joined)
	})
}

func TestDamagedOrPartialCursorIsRefused(t *testing.T) {
	middle := Segment{routing.NewSpan(testPositions[3], testPositions[4]), 7, NewEndPosition(time.Hour), 0}
	cursor := Cursor{{Span: routing.FullSpan}}.Replace(middle)
	encoded := cursor.Encode()
	for i := range encoded {
		damaged := slices.Clone(encoded)
		damaged[i] ^= 0x81
		_, err := Open(damaged, routing.FullSpan)
		require.Error(t, err, "byte %d", i)
		_, err = Open(encoded[:max(i, 1)], routing.FullSpan)
		require.Error(t, err, "length %d", i)
	}
	_, err := Open(Cursor{cursor[0], cursor[2]}.Encode(), routing.FullSpan)
	require.ErrorContains(t, err, "has no position")
}
