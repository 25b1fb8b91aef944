package transport

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"
)

const (
	// minIdleDuration exceeds handshakeTimeout, and the intervals at which a client polls the routing map and pings
	// a node that owes a reply.
	minIdleDuration = 10 * time.Second
	// One eviction closes up to 1/evictionDivisor of the connections, which leaves storage room to grow.
	evictionDivisor = 4
)

// descriptorReserveError is a temporary net.Error, after which a server repeats Accept.
type descriptorReserveError struct{}

func (descriptorReserveError) Error() string {
	return "too many open files: the remaining file descriptors are reserved; raise the limit (ulimit -Hn)"
}
func (descriptorReserveError) Timeout() bool   { return false }
func (descriptorReserveError) Temporary() bool { return true }

// ConnectionLimiter keeps accepted connections from taking the last file descriptors of the process.
// See journal/connections-stop-all-cells.md.
type ConnectionLimiter struct {
	isNearLimit func() bool
	origin      time.Time

	mutex       sync.Mutex
	connections map[*limitedConn]bool
}

// NewConnectionLimiter returns the limiter for all listeners of a process.
func NewConnectionLimiter() *ConnectionLimiter {
	return &ConnectionLimiter{
		isNearLimit: isNearDescriptorLimit, origin: time.Now(), connections: make(map[*limitedConn]bool),
	}
}

// LimitListener returns a listener that, near the limit, closes idle connections and leaves new ones in the backlog
// of source. An http.Server that serves it needs TrackHTTPCalls.
func (l *ConnectionLimiter) LimitListener(source net.Listener) net.Listener {
	return limitedListener{source, l}
}

type limitedListener struct {
	net.Listener
	limiter *ConnectionLimiter
}

func (l limitedListener) Accept() (net.Conn, error) {
	if l.limiter.isNearLimit() {
		for _, evicted := range l.limiter.chooseEvictions() {
			evicted.Close()
		}
		if source, isLogging := l.Listener.(*loggingListener); isLogging {
			source.logFailure(descriptorReserveError{})
		}
		return nil, descriptorReserveError{}
	}
	source, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	conn := &limitedConn{Conn: source, limiter: l.limiter}
	conn.recordUse()
	l.limiter.mutex.Lock()
	defer l.limiter.mutex.Unlock()
	l.limiter.connections[conn] = true
	return conn, nil
}

// chooseEvictions returns the least recently used of the connections that have been idle for minIdleDuration.
func (l *ConnectionLimiter) chooseEvictions() (evicted []*limitedConn) {
	type candidate struct {
		conn         *limitedConn
		idleDuration time.Duration
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var candidates []candidate
	for conn := range l.connections {
		if idleDuration := conn.getIdleDuration(); idleDuration >= minIdleDuration {
			candidates = append(candidates, candidate{conn, idleDuration})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.idleDuration, a.idleDuration) })
	for _, oldest := range candidates[:min(1+len(l.connections)/evictionDivisor, len(candidates))] {
		evicted = append(evicted, oldest.conn)
	}
	return evicted
}

// limitedConn is a connection of a limitedListener.
type limitedConn struct {
	net.Conn
	limiter *ConnectionLimiter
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
	c.limiter.mutex.Lock()
	delete(c.limiter.connections, c)
	c.limiter.mutex.Unlock()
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

// addCallCount ignores gRPC's own services, because a health watch lasts as long as an idle connection.
func addCallCount(ctx context.Context, method string, delta int32) {
	if caller, found := peer.FromContext(ctx); found && !strings.HasPrefix(method, "/grpc.") {
		if address, isLimited := caller.Addr.(limitedAddress); isLimited {
			address.conn.recordUse()
			address.conn.callCount.Add(delta)
		}
	}
}

// gRPC's signatures require the type any.
func countUnaryCall(
	ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler,
) (any, error) {
	addCallCount(ctx, info.FullMethod, 1)
	defer addCallCount(ctx, info.FullMethod, -1)
	return handler(ctx, request)
}

func countStreamCall(
	server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler,
) error {
	addCallCount(stream.Context(), info.FullMethod, 1)
	defer addCallCount(stream.Context(), info.FullMethod, -1)
	return handler(server, stream)
}
