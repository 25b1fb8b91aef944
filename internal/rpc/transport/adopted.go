package transport

import (
	"crypto/tls"
	"net"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/vokara/cellindex/internal/rpc/requestlimit"
)

// AdoptingServer serves gRPC on connections that another server has accepted
// and, if they use TLS, authenticated.
type AdoptingServer struct {
	*requestlimit.GRPCServer
	listener *channelListener
}

// NewAdoptingServer returns a server for connections accepted at address.
func NewAdoptingServer(address net.Addr, options ...grpc.ServerOption) *AdoptingServer {
	return &AdoptingServer{
		GRPCServer: newGRPCServer(adoptedCredentials{insecure.NewCredentials()}, options),
		listener:   newChannelListener(address),
	}
}

// ServeAdopted serves connections until Stop or GracefulStop.
func (s *AdoptingServer) ServeAdopted() error { return s.Serve(s.listener) }

// Adopt serves conn and returns when it is closed. consumed holds the bytes that
// were already read from it.
func (s *AdoptingServer) Adopt(conn net.Conn, consumed []byte) {
	closed := make(chan struct{})
	s.listener.deliverConnection(&adoptedConn{
		prefixedConn{Conn: conn, prefix: consumed},
		sync.OnceFunc(func() { close(closed) }),
	})
	<-closed
}

type adoptedConn struct {
	prefixedConn
	reportClosed func()
}

func (c *adoptedConn) Close() error {
	defer c.reportClosed()
	return c.Conn.Close()
}

// adoptedCredentials reports the handshake that an adoptedConn has completed.
type adoptedCredentials struct {
	credentials.TransportCredentials
}

func (c adoptedCredentials) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	if secure, usesTLS := conn.(*adoptedConn).Conn.(*tls.Conn); usesTLS {
		return conn, credentials.TLSInfo{State: secure.ConnectionState()}, nil
	}
	return c.TransportCredentials.ServerHandshake(conn)
}
