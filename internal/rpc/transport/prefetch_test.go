package transport

import (
	"crypto/tls"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/scheduling"
)

// A release of Go that renames the fields would silently cost CPU time.
func TestListTLSObjects_FindsTheBufferAndTheCiphers(t *testing.T) {
	credentials := newTestCredentials(t)
	clientEnd, serverEnd := net.Pipe()
	defer clientEnd.Close()
	defer serverEnd.Close()
	clientConfig := credentials.ClientConfig()
	clientConfig.ServerName = "127.0.0.1"
	// The read consumes any session ticket, for which the server's handshake waits.
	go func() { _, _ = tls.Client(clientEnd, clientConfig).Read(make([]byte, 1)) }()
	server := tls.Server(serverEnd, credentials.ServerConfig())
	require.NoError(t, server.Handshake())

	var set scheduling.WorkingSet
	listTLSObjects(&set, server)
	require.Equal(t, 8, set.CountObjects(), "expected 2 connections, 1 configuration, 1 buffer and 2 per cipher")
}
