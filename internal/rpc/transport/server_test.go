package transport

import (
	"errors"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/vokara/cellindex/internal/rpc/security"
)

func TestServer_ServesGRPCAndStreamsOnOnePort(t *testing.T) {
	for expectedName, credentials := range map[string]*security.Credentials{
		"anonymous": nil,
		"node-1":    newTestCredentials(t),
	} {
		t.Run(expectedName, func(t *testing.T) {
			server := listenOnLoopback(t, credentials.ServerConfig("h2"))
			grpc_health_v1.RegisterHealthServer(server.GRPC(), health.NewServer())
			server.Handle(testProtocol, func(stream *Stream) (Receiver, error) {
				return newTestReceiver(), stream.Send(textMessage(security.IdentifyConnection(stream.TLSState()).Name))
			})
			server.Serve()
			dialer := Dialer{TLS: credentials.ClientConfig}

			_, receiver := openTestStream(t, dialer, server.Address())
			require.Equal(t, expectedName, receiveValue(t, receiver.messages))

			pool := NewPool(dialer)
			connection, err := pool.Get(server.Address())
			require.NoError(t, err)
			_, err = grpc_health_v1.NewHealthClient(connection).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
			require.NoError(t, err)
			pool.Close()
			_, err = pool.Get(server.Address())
			require.ErrorIs(t, err, ErrClosed)
		})
	}
}

func TestServer_SendsReasonOfRefusal(t *testing.T) {
	server := startServer(t, nil, func(*Stream) (Receiver, error) { return nil, errors.New("role is viewer") })
	for protocol, expected := range map[Protocol]string{
		testProtocol: "role is viewer",
		"other":      `protocol "other" is not served`,
	} {
		receiver := newTestReceiver()
		Dialer{}.OpenStream(server.Address(), protocol, receiver)
		cause := receiveValue(t, receiver.causes)
		require.ErrorIs(t, cause, ErrNotConnected)
		require.ErrorContains(t, cause, expected)
	}
}

func TestServer_RefusesOtherWireVersion(t *testing.T) {
	server := startServer(t, nil, newEchoReceiver().acceptStream)
	conn, err := net.Dial("tcp", server.Address())
	require.NoError(t, err)
	defer conn.Close()
	_, err = conn.Write(appendRecord([]byte{streamMarker}, recordHello, "\x63test\x00"))
	require.NoError(t, err)
	require.NoError(t, conn.(*net.TCPConn).CloseWrite())
	actual, err := io.ReadAll(conn)
	require.NoError(t, err)
	require.Equal(t, appendRecord(nil, recordRefusal, "wire version is 99, expected 1"), actual)
}

func TestDialer_RejectsServerOfOtherAuthority(t *testing.T) {
	server := startServer(t, newTestCredentials(t).ServerConfig("h2"), newEchoReceiver().acceptStream)
	_, receiver := openTestStream(t, Dialer{TLS: newTestCredentials(t).ClientConfig}, server.Address())
	cause := receiveValue(t, receiver.causes)
	require.ErrorIs(t, cause, ErrNotConnected)
	require.ErrorContains(t, cause, "certificate")
}
