package requestlimit

import (
	"net"

	"google.golang.org/grpc/credentials"
)

// connection is the local address of a gRPC connection, and so reaches each of its handlers.
type connection struct {
	net.Addr
	*ReplyShare
}

// trackingCredentials gives each connection of a server its ReplyShare.
type trackingCredentials struct {
	credentials.TransportCredentials
	limiter *Limiter
}

func (c trackingCredentials) ServerHandshake(socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	conn, info, err := c.TransportCredentials.ServerHandshake(socket)
	if err != nil {
		return nil, nil, err
	}
	var caller Caller
	if secure, usesTLS := info.(credentials.TLSInfo); usesTLS {
		caller = IdentifyCaller(&secure.State)
	}
	share := c.limiter.NewReplyShare(caller, func() { socket.Close() })
	return trackedConn{conn, &connection{conn.LocalAddr(), share}}, info, nil
}

type trackedConn struct {
	net.Conn
	state *connection
}

func (c trackedConn) LocalAddr() net.Addr { return c.state }

func (c trackedConn) Close() error {
	c.state.Close()
	return c.Conn.Close()
}
