package faultnet

import (
	"context"
	"io"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const serverAddress = "server:1"

var clientToServer = Link{From: "client", To: "server"}

type fixture struct {
	network          *Network
	client, server   *Endpoint
	dialed, accepted net.Conn
}

func runConnected(t *testing.T, test func(*testing.T, fixture)) {
	synctest.Test(t, func(t *testing.T) {
		network := New(1, time.Millisecond)
		f := fixture{network: network, client: network.NewEndpoint("client"), server: network.NewEndpoint("server")}
		defer f.client.Close()
		defer f.server.Close()
		listener, err := f.server.Listen(serverAddress)
		require.NoError(t, err)
		f.dialed, err = f.client.Dial(t.Context(), serverAddress)
		require.NoError(t, err)
		f.accepted, err = listener.Accept()
		require.NoError(t, err)
		test(t, f)
	})
}

type readResult struct {
	text string
	err  error
}

func startRead(conn net.Conn) <-chan readResult {
	results := make(chan readResult, 1)
	go func() {
		buffer := make([]byte, 16)
		count, err := conn.Read(buffer)
		results <- readResult{string(buffer[:count]), err}
	}()
	return results
}

func writeText(t *testing.T, conn net.Conn, text string) {
	_, err := io.WriteString(conn, text)
	require.NoError(t, err)
}

func TestBlockedLinkDelaysOneDirectionUntilHealed(t *testing.T) {
	runConnected(t, func(t *testing.T, f fixture) {
		f.network.SetConditions(clientToServer, Conditions{Blocked: true})
		writeText(t, f.dialed, "request")
		writeText(t, f.accepted, "notice")
		require.Equal(t, readResult{text: "notice"}, <-startRead(f.dialed))
		request := startRead(f.accepted)
		time.Sleep(time.Hour)
		require.Empty(t, request)

		f.network.Heal()
		require.Equal(t, readResult{text: "request"}, <-request)
	})
}

func TestJitterPreservesByteOrder(t *testing.T) {
	runConnected(t, func(t *testing.T, f fixture) {
		const expected = "abcdefghijklmnopqrstuvwxyz"
		f.network.SetConditions(clientToServer, Conditions{Jitter: time.Second})
		for _, letter := range expected {
			writeText(t, f.dialed, string(letter))
		}
		require.NoError(t, f.dialed.Close())
		actual, err := io.ReadAll(f.accepted)
		require.NoError(t, err)
		require.Equal(t, expected, string(actual))
	})
}

func TestProcessExitNotifiesPeers(t *testing.T) {
	runConnected(t, func(t *testing.T, f fixture) {
		f.server.Close()
		require.Equal(t, readResult{err: io.EOF}, <-startRead(f.dialed))
		_, err := f.client.Dial(t.Context(), serverAddress)
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
	})
}

func TestPowerLossIsSilentUntilTheHostRestarts(t *testing.T) {
	runConnected(t, func(t *testing.T, f fixture) {
		f.server.PowerOff()
		writeText(t, f.dialed, "request")
		reply := startRead(f.dialed)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := f.client.Dial(ctx, serverAddress)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Empty(t, reply)

		f.network.NewEndpoint("server")
		writeText(t, f.dialed, "request")
		require.Equal(t, readResult{err: syscall.ECONNRESET}, <-reply)
	})
}

func TestResetDiscardsBytesInFlightAndUnblocksWriters(t *testing.T) {
	runConnected(t, func(t *testing.T, f fixture) {
		writeText(t, f.dialed, string(make([]byte, windowSize)))
		time.AfterFunc(time.Hour, func() { f.network.ResetConnections("server", []string{"client"}) })
		_, err := io.WriteString(f.dialed, "beyond the window")
		require.ErrorIs(t, err, syscall.ECONNRESET)
		require.Equal(t, readResult{err: syscall.ECONNRESET}, <-startRead(f.accepted))
	})
}
