package transport

import (
	"cmp"
	"context"
	"math"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"
)

const (
	// maxReservedDescriptors covers a node's table files, logs and outgoing connections.
	maxReservedDescriptors = 32768
	// One eviction closes 1/evictionDivisor of the connections, which amortizes its sort.
	evictionDivisor = 16
)

// GetConnectionLimit returns the number of accepted connections that leaves the process enough file descriptors.
func GetConnectionLimit() int {
	descriptorLimit := GetDescriptorLimit()
	return descriptorLimit - min(descriptorLimit/2, maxReservedDescriptors)
}

// limitedListener closes its least recently used connections to stay within a limit. Refusing the new one
// instead would let idle connections lock out peers and operators. See journal/connections-stop-all-cells.md.
type limitedListener struct {
	net.Listener
	getLimit func() int
	origin   time.Time

	mutex       sync.Mutex
	connections map[*limitedConn]bool
}

// LimitConnections returns a listener that keeps at most getLimit() connections of source open.
func LimitConnections(source net.Listener, getLimit func() int) net.Listener {
	return &limitedListener{
		Listener: source, getLimit: getLimit, origin: time.Now(), connections: make(map[*limitedConn]bool),
	}
}

func (l *limitedListener) Accept() (net.Conn, error) {
	source, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	for _, evicted := range l.chooseEvictions() {
		evicted.Close()
	}
	conn := &limitedConn{Conn: source, listener: l}
	conn.recordUse()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.connections[conn] = true
	return conn, nil
}

// chooseEvictions returns the connections to close before one is added.
func (l *limitedListener) chooseEvictions() (evicted []*limitedConn) {
	type candidate struct {
		conn    *limitedConn
		useTime time.Duration
	}
	limit := l.getLimit()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.connections) < limit {
		return nil
	}
	candidates := make([]candidate, 0, len(l.connections))
	for conn := range l.connections {
		if !conn.isPeerStream.Load() {
			candidates = append(candidates, candidate{conn, conn.getUseTime()})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.useTime, b.useTime) })
	evictionCount := len(l.connections) - limit + 1 + len(candidates)/evictionDivisor
	for _, oldest := range candidates[:min(evictionCount, len(candidates))] {
		evicted = append(evicted, oldest.conn)
	}
	return evicted
}

// limitedConn is a connection of a limitedListener.
type limitedConn struct {
	net.Conn
	listener *limitedListener
	// useTime is a time.Duration since listener.origin.
	useTime atomic.Int64
	// callCount is the number of gRPC calls in progress.
	callCount atomic.Int32
	// stream, unless it is nil, has taken over the file descriptor of Conn.
	stream atomic.Pointer[Stream]
	// isPeerStream exempts the connection from eviction.
	isPeerStream atomic.Bool
}

func (c *limitedConn) recordUse() { c.useTime.Store(int64(time.Since(c.listener.origin))) }

func (c *limitedConn) getUseTime() time.Duration {
	if c.callCount.Load() > 0 {
		return math.MaxInt64
	}
	if stream := c.stream.Load(); stream != nil {
		return stream.getReceiveTime().Sub(c.listener.origin)
	}
	return time.Duration(c.useTime.Load())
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
	c.listener.mutex.Lock()
	delete(c.listener.connections, c)
	c.listener.mutex.Unlock()
	err := c.Conn.Close() // No stream can take over the descriptor from now on.
	if stream := c.stream.Load(); stream != nil {
		stream.Close()
	}
	return err
}

// limitedAddress carries a connection to its gRPC handlers.
type limitedAddress struct {
	net.Addr
	conn *limitedConn
}

func (c *limitedConn) RemoteAddr() net.Addr { return limitedAddress{c.Conn.RemoteAddr(), c} }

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
