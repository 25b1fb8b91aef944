package changecursor

import (
	"bytes"
	"compress/flate"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

// buildLongCursor has boundaries of the maximum size, of which randomSize bytes are random letters.
func buildLongCursor(partitionCount, randomSize int) (cursor Cursor) {
	random, startKey := rand.New(rand.NewPCG(1, 1)), ""
	for i := range partitionCount {
		endKey := fmt.Appendf(nil, "%0*d", routing.MaxBoundarySize-randomSize, i)
		for range randomSize {
			endKey = append(endKey, byte('a'+random.IntN(26)))
		}
		position := NewEndPosition(time.Duration(1 + random.Int64N(1<<40)))
		span := routing.Span{StartKey: startKey, EndKey: string(endKey)}
		cursor = append(cursor, Segment{Span: span, Position: position})
		startKey = string(endKey)
	}
	cursor[len(cursor)-1].Span.EndKey = ""
	return cursor
}

func parseCallerCursor(encoded []byte) (Cursor, error) {
	parsed, err := ParseCallerRequest(&cellindexv1.ReadChangesRequest{Cursor: encoded}, routing.Key{})
	return parsed.Cursor, err
}

func TestCursorOfAThousandLongBoundariesIsCompressed(t *testing.T) {
	for randomSize, maxSize := range map[int]int{0: 64 << 10, 1000: 768 << 10} {
		expected := buildLongCursor(1024, randomSize)
		lower, upper := Request{Cursor: expected[:500]}, Request{Cursor: expected[500:]}
		concatenated := slices.Concat(upper.EncodeCursor(), lower.EncodeCursor())
		require.Less(t, len(concatenated), maxSize)
		for _, encoded := range [][]byte{concatenated, expected.Encode()} {
			actual, err := parseCallerCursor(encoded)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
		concatenated[len(concatenated)/3] ^= 0x55
		_, err := parseCallerCursor(concatenated)
		require.ErrorIs(t, err, cellindexv1.Error_INVALID_ARGUMENT)
	}
}

func TestCompressedCursorOfNoOrTooManyBytesIsRefused(t *testing.T) {
	for size, expected := range map[int]string{0: "has no position", maxUncompressedSize + 1: "without compression"} {
		body := bytes.NewBuffer([]byte{compressedType})
		writer, err := flate.NewWriter(body, flate.BestSpeed)
		require.NoError(t, err)
		_, err = writer.Write(make([]byte, size))
		require.NoError(t, err)
		require.NoError(t, writer.Close())
		_, err = parseCallerCursor(protowire.AppendBytes(nil, body.Bytes()))
		require.ErrorContains(t, err, expected)
	}
}

func TestUnreachedSegmentOfProtocolV5MustMissNoChange(t *testing.T) {
	reached := Segment{Span: routing.Span{EndKey: "m"}, HistoryID: 7, Position: NewEndPosition(time.Hour)}
	actual, err := parseCallerCursor(Cursor{reached, {Span: routing.Span{StartKey: "m"}}}.Encode())
	require.NoError(t, err)
	require.Equal(t, Cursor{reached, {Span: routing.Span{StartKey: "m"}, StartTime: unknownStartTime}}, actual)
}
