package transport

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/rpc/requestlimit"
	"github.com/vokara/cellindex/internal/rpc/transport/transporttest"
)

func TestLimitedReaderStopsBeforeItBuffersAnOversizedRecord(t *testing.T) {
	const maxSize = 4 * maxRetainedBufferSize
	var input []byte
	for _, size := range []int{maxSize, 16 * maxSize} {
		input = append(appendRecordHeader(input, recordMessage, size), make([]byte, size)...)
	}
	limit := receiveLimit{
		maxMessageSize: maxSize, reservation: requestlimit.NewLimiter().Index.NewReservation(), handleStall: func() {},
	}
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

func TestStreamIsClosedOnlyIfItStallsWithinALargeRecord(t *testing.T) {
	const size = 4 * maxRetainedBufferSize
	synctest.Test(t, func(t *testing.T) {
		network, receiver := transporttest.NewNetwork(), newTestReceiver()
		server, err := Listen(ServerConfig{Network: network, Address: "node"})
		require.NoError(t, err)
		defer server.Stop()
		server.HandleCalls(testProtocol, size, receiver.acceptStream)
		server.Serve()
		conn, err := network.Dial(t.Context(), "node")
		require.NoError(t, err)
		defer conn.Close()
		sendSlowly := func(input []byte) {
			for step := range slices.Chunk(input, requestlimit.StepSize) {
				_, err := conn.Write(step)
				require.NoError(t, err)
				time.Sleep(requestlimit.StepTimeout / 3)
			}
		}
		record := append(appendRecordHeader(nil, recordMessage, size), make([]byte, size)...)
		sendSlowly(slices.Concat([]byte{streamMarker}, hello{protocol: testProtocol}.encode(), record))
		time.Sleep(time.Minute)
		require.Len(t, receiver.messages, 1)
		require.Empty(t, receiver.causes)

		sendSlowly(record[:len(record)-1])
		require.ErrorContains(t, receiveValue(t, receiver.causes), "the request is incomplete")
	})
}
