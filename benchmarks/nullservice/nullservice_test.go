package main

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// startNodes runs the first nodeCount of three nodes, and returns a listener for each of the others.
func startNodes(t *testing.T, nodeCount int, flags ...string) (options, []net.Listener) {
	var addresses []string
	var listeners []net.Listener
	for range replicaCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { listener.Close() })
		addresses, listeners = append(addresses, listener.Addr().String()), append(listeners, listener)
	}
	shared := parseOptions(append(flags, "-hosts", strings.Join(addresses, ",")))
	require.NoError(t, shared.validate())
	for i, listener := range listeners[:nodeCount] {
		o := shared
		o.nodeIndex, o.dataDirectory = i, t.TempDir()
		go func() { _ = serveNode(listener, o) }()
	}
	return shared, listeners[nodeCount:]
}

func TestEveryModeAnswersAllCalls(t *testing.T) {
	for writeMode := range writeOneFollower + 1 {
		readMode := min(writeMode, readLeaderRound)
		flags := fmt.Sprintf("-mode %d -read-mode %d", writeMode, readMode)
		t.Run(flags, func(t *testing.T) {
			t.Parallel()
			const load = " -cells 2 -clients 4 -rate 400 -warmup 0s -duration 1s -call-timeout 1m"
			o, _ := startNodes(t, replicaCount, strings.Fields(flags+load)...)
			result, err := generateLoad(o)
			require.NoError(t, err)
			summary := result.Summarize(0)
			require.NoError(t, summary.CheckCalls())
			require.Equal(t, 4, summary.ClientCount)
			require.Positive(t, summary.AchievedRate)
			require.Positive(t, summary.CPUMicrosecondsPerCall)
		})
	}
}

// The sizes are literals, because published ratios depend on them.
func TestFloorSendsFixedMessages(t *testing.T) {
	o, followerListeners := startNodes(t, 1, "-cells", "1")
	var followers []net.Conn
	for _, listener := range followerListeners {
		connection, err := listener.Accept()
		require.NoError(t, err)
		followers = append(followers, connection)
	}
	caller, err := dialNode(o.addresses[0])
	require.NoError(t, err)
	send := func(connection net.Conn, m message) { (&stream{connection: connection}).send(m, 0) }
	requireMessage := func(connection net.Conn, expected message, expectedSize int) {
		var header [16]byte
		_, err := io.ReadFull(connection, header[:])
		require.NoError(t, err)
		actual, actualSize := decodeHeader(&header)
		require.Equal(t, expected, actual)
		require.Equal(t, expectedSize, actualSize)
		_, err = io.CopyN(io.Discard, connection, int64(actualSize))
		require.NoError(t, err)
	}

	send(caller, message{kind: kindHello})
	requireMessage(caller, message{kind: kindHello}, 0)
	send(caller, message{kind: kindPut, mode: uint8(o.writeMode), id: 1})
	entry := message{kind: kindAppend, mode: 2, id: 1}
	requireMessage(followers[0], entry, 300)
	requireMessage(followers[1], entry, 300)

	// Reads need no follower, and overtake the write, which needs one.
	send(caller, message{kind: kindGet, mode: uint8(o.readMode), id: 2})
	requireMessage(caller, message{kind: kindReply, id: 2}, 200)
	send(caller, message{kind: kindList, mode: uint8(o.readMode), id: 3})
	requireMessage(caller, message{kind: kindReply, id: 3}, 10_000)
	send(followers[1], message{kind: kindReply, mode: entry.mode, id: entry.id})
	requireMessage(caller, message{kind: kindReply, id: 1}, 60)
}
