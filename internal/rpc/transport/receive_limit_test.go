package transport

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/rpc/requestlimit"
)

func TestLimitedReaderStopsBeforeItBuffersAnOversizedRecord(t *testing.T) {
	const maxSize = 4 * maxRetainedBufferSize
	var input []byte
	for _, size := range []int{maxSize, 16 * maxSize} {
		input = append(appendRecordHeader(input, recordMessage, size), make([]byte, size)...)
	}
	limit := receiveLimit{maxSize, requestlimit.NewLimiter().Index.NewReservation()}
	reader := recordReader{source: bytes.NewReader(input), limit: limit}
	receivedSize, err := 0, reader.fill()
	for ; err == nil; err = reader.fill() {
		_, payload, _ := reader.next()
		receivedSize += len(payload)
	}
	require.ErrorContains(t, err, "expected at most 2097152")
	require.Equal(t, maxSize, receivedSize)
	require.LessOrEqual(t, len(reader.buffer), 2*maxSize)
}
