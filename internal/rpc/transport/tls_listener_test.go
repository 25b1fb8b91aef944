package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// startHTTPSServer is startTLSServer for an http.Server behind NewTLSListener.
func startHTTPSServer(t *testing.T, observeHello func()) (address string, _ Dialer) {
	config, network, dialer := newObservedConfig(t, observeHello)
	listener, err := network.Listen("127.0.0.1:1")
	require.NoError(t, err)
	server := &http.Server{
		ReadHeaderTimeout: handshakeTimeout, ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelWarn),
	}
	go func() { _ = server.Serve(NewTLSListener(listener, config, handshakeTimeout)) }()
	t.Cleanup(func() {
		require.NoError(t, server.Close())
		// Handshakes that are in observeHello must return before the simulated clock stops.
		time.Sleep(time.Minute)
	})
	return listener.Addr().String(), dialer
}

// connectHTTPS reports whether a handshake succeeds within handshakeTimeout.
func connectHTTPS(dialer Dialer, address string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), handshakeTimeout)
	defer cancel()
	conn, err := dialer.Network.Dial(ctx, address)
	if err != nil {
		return false
	}
	defer conn.Close()
	config := dialer.TLS()
	config.ServerName = "127.0.0.1"
	return tls.Client(conn, config).HandshakeContext(ctx) == nil
}

func TestTLSListener_CompletesABurstOfHandshakesThatExceedsTheirTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Zero(t, countUnconnectedClients(t, startHTTPSServer, connectHTTPS, 3))
	})
}

func TestTLSListener_SilentPeerDelaysNoHandshakeAndTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		address, dialer := startHTTPSServer(t, func() {})
		silent, err := dialer.Network.Dial(t.Context(), address)
		require.NoError(t, err)
		defer silent.Close()
		startTime := time.Now()
		require.True(t, connectHTTPS(dialer, address))
		require.Zero(t, time.Since(startTime))
		_, err = silent.Read(make([]byte, 1))
		require.Error(t, err)
		require.Equal(t, handshakeTimeout, time.Since(startTime))
	})
}

func TestTLSListener_LetsTheServerAnswerAPlaintextRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		address, dialer := startHTTPSServer(t, func() {})
		conn, err := dialer.Network.Dial(t.Context(), address)
		require.NoError(t, err)
		defer conn.Close()
		_, err = io.WriteString(conn, "GET / HTTP/1.1\r\n\r\n")
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err)
		defer response.Body.Close()
		require.Equal(t, http.StatusBadRequest, response.StatusCode)
	})
}
