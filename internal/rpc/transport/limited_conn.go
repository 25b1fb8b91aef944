package transport

import (
	"context"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// limitedConn is a connection of a limitedListener.
type limitedConn struct {
	net.Conn
	limiter    *ConnectionLimiter
	acceptTime time.Time
	// class holds a connectionClass. It changes only under the mutex of limiter.
	class atomic.Int32
	// useTime is a time.Duration since limiter.origin.
	useTime atomic.Int64
	// callCount is the number of gRPC and HTTP calls in progress.
	callCount atomic.Int32
	// stream, unless it is nil, has taken over the file descriptor of Conn.
	stream atomic.Pointer[Stream]
	// isPeerStream exempts the connection from eviction.
	isPeerStream atomic.Bool
}

func (c *limitedConn) recordUse() { c.useTime.Store(int64(time.Since(c.limiter.origin))) }

func (c *limitedConn) getIdleDuration() time.Duration {
	if c.callCount.Load() > 0 || c.isPeerStream.Load() {
		return 0
	}
	if stream := c.stream.Load(); stream != nil {
		return time.Since(stream.getReceiveTime())
	}
	return time.Since(c.limiter.origin) - time.Duration(c.useTime.Load())
}

func (c *limitedConn) Read(buffer []byte) (int, error) {
	defer c.recordUse()
	return c.Conn.Read(buffer)
}

func (c *limitedConn) Write(data []byte) (int, error) {
	defer c.recordUse()
	return c.Conn.Write(data)
}

// CloseWrite lets an http.Server deliver its response to a request that it has not read completely.
func (c *limitedConn) CloseWrite() error {
	if conn, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return conn.CloseWrite()
	}
	return nil
}

func (c *limitedConn) Close() error {
	c.limiter.removeConnection(c)
	err := c.Conn.Close() // No stream can take over the descriptor from now on.
	if stream := c.stream.Load(); stream != nil {
		stream.Close()
	}
	return err
}

// limitedAddress carries a connection to its gRPC handlers and to TrackHTTPCalls.
type limitedAddress struct {
	net.Addr
	conn *limitedConn
}

func (c *limitedConn) RemoteAddr() net.Addr { return limitedAddress{c.Conn.RemoteAddr(), c} }

// TrackHTTPCalls is the ConnState hook of an HTTP/1 server, which has one call at a time on a connection.
func TrackHTTPCalls(conn net.Conn, state http.ConnState) {
	if address, isLimited := conn.RemoteAddr().(limitedAddress); isLimited {
		if state == http.StateActive {
			address.conn.callCount.Store(1)
		} else {
			address.conn.callCount.Store(0)
		}
	}
}

// startCall returns the function that ends a gRPC call, or the refusal of a client that exceeds the limit.
func startCall(ctx context.Context, method string) (endCall func(), _ error) {
	caller, _ := peer.FromContext(ctx)
	service, _, _ := strings.Cut(strings.TrimPrefix(method, "/"), "/")
	// A health watch lasts as long as an idle connection.
	if caller == nil || strings.HasPrefix(service, "grpc.") {
		return func() {}, nil
	}
	address, isLimited := caller.Addr.(limitedAddress)
	if !isLimited {
		return func() {}, nil
	}
	conn := address.conn
	switch service {
	case cellindexv1.RoutingService_ServiceDesc.ServiceName:
		// A client that cannot stay still needs the addresses of the other nodes.
	case cellindexv1.IndexService_ServiceDesc.ServiceName, cellindexv1.BulkService_ServiceDesc.ServiceName:
		if err := conn.limiter.admitClient(conn); err != nil {
			return nil, status.Error(codes.Unavailable, err.Error())
		}
	default:
		conn.limiter.admitPeer(conn)
	}
	conn.recordUse()
	conn.callCount.Add(1)
	return func() {
		conn.recordUse()
		conn.callCount.Add(-1)
	}, nil
}

// trackUnaryCall and trackStreamCall must follow the authorization. gRPC's signatures require the type any.
func trackUnaryCall(
	ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler,
) (any, error) {
	endCall, err := startCall(ctx, info.FullMethod)
	if err != nil {
		return nil, err
	}
	defer endCall()
	return handler(ctx, request)
}

func trackStreamCall(
	server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler,
) error {
	endCall, err := startCall(stream.Context(), info.FullMethod)
	if err != nil {
		return err
	}
	defer endCall()
	return handler(server, stream)
}
