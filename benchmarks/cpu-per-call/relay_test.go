package main

import (
	"crypto/rand"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/bench"
)

func TestRelayDelaysBothDirectionsAndDeliversAllBytesBeforeTheClose(t *testing.T) {
	const delay, payloadSize = 20 * time.Millisecond, 3 * maxDelayedSegmentCount * readBufferSize
	server, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer server.Close()
	go func() {
		if accepted, err := server.Accept(); err == nil {
			defer accepted.Close()
			_, _ = io.CopyN(accepted, accepted, payloadSize) // The client detects missing bytes.
		}
	}()
	relay, err := startRelay(server.Addr().String(), delay)
	require.NoError(t, err)
	defer relay.listener.Close()
	connection, err := net.Dial("tcp", relay.listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()

	expected, firstByte := make([]byte, payloadSize), make([]byte, 1)
	rand.Read(expected)
	startTime := time.Now()
	go func() { _, _ = connection.Write(expected) }()
	_, err = io.ReadFull(connection, firstByte)
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(startTime), 2*delay)
	remainder, err := io.ReadAll(connection)
	require.NoError(t, err)
	require.Equal(t, expected, append(firstByte, remainder...))
	// Percentiles are accurate to 1%.
	require.GreaterOrEqual(t, relay.takeDelays().Percentile(50), bench.Milliseconds(0.98*1000*delay.Seconds()))
}
