package transport

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"runtime"
	"sync"
	"time"

	"google.golang.org/grpc/credentials"

	"github.com/vokara/cellindex/internal/base/scheduling"
)

// A handshake loses its slot after maxSlotDuration, because it may be reading certificates from a stalled disk.
const maxSlotDuration = time.Second

// handshakeLimiter lets one TLS handshake per core compute at a time. Thousands that shared the cores would
// all time out and be repeated, and would delay the node's heartbeats. See journal/bugs/handshake-collapse.md.
type handshakeLimiter struct {
	// ctx ends all waits.
	ctx context.Context

	mutex         sync.Mutex
	freeSlotCount int
	// The lists hold a channel for each waiting handshake. The server has already answered those of started, so
	// they have priority. Within a list the newest is first, because the oldest is about to time out.
	started, unstarted list.List
}

func newHandshakeLimiter(ctx context.Context) *handshakeLimiter {
	return &handshakeLimiter{ctx: ctx, freeSlotCount: scheduling.GetCoreCount()}
}

func (l *handshakeLimiter) acquireSlot(ctx context.Context, isStarted bool) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.freeSlotCount > 0 {
		l.freeSlotCount--
		return nil
	}
	waiters, granted := &l.unstarted, make(chan struct{})
	if isStarted {
		waiters = &l.started
	}
	element := waiters.PushFront(granted)
	l.mutex.Unlock()
	select {
	case <-granted:
	case <-ctx.Done():
	}
	l.mutex.Lock()
	select {
	case <-granted:
		return nil
	default:
		waiters.Remove(element)
		return ctx.Err()
	}
}

func (l *handshakeLimiter) releaseSlot() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, waiters := range [...]*list.List{&l.started, &l.unstarted} {
		if first := waiters.Front(); first != nil {
			close(waiters.Remove(first).(chan struct{}))
			return
		}
	}
	l.freeSlotCount++
}

// IsBusyWithHandshakes reports whether a further TLS handshake would have to wait for a core.
func (s *Server) IsBusyWithHandshakes() bool {
	s.handshakes.mutex.Lock()
	defer s.handshakes.mutex.Unlock()
	return s.handshakes.freeSlotCount == 0
}

// limitConn returns the connection for a handshake over conn. Call finish once the handshake has returned.
func (l *handshakeLimiter) limitConn(conn net.Conn) (_ net.Conn, finish func()) {
	ctx, cancel := context.WithTimeout(l.ctx, handshakeTimeout)
	limited := &handshakeConn{Conn: conn, limiter: l, ctx: ctx}
	return limited, func() {
		cancel()
		limited.releaseSlot()
		limited.ctx = nil
	}
}

// handshakeConn holds a slot from the end of each Read until the next Read or Write. A slow peer thus holds none.
type handshakeConn struct {
	net.Conn
	limiter *handshakeLimiter
	// ctx is nil after the handshake, and no field changes from then on.
	ctx        context.Context
	hasWritten bool
	// slotTimer is nil without a slot. It releases the slot unless it is stopped.
	slotTimer *time.Timer
}

func (c *handshakeConn) Read(buffer []byte) (int, error) {
	c.releaseSlot()
	count, err := c.Conn.Read(buffer)
	if c.ctx != nil && err == nil {
		if err := c.limiter.acquireSlot(c.ctx, c.hasWritten); err != nil {
			return 0, err
		}
		c.slotTimer = time.AfterFunc(maxSlotDuration, c.limiter.releaseSlot)
		// With as many slots as processors, each handshake would run to its next Write and free its slot. None
		// would then wait here, and all would precede the calls in the scheduler's queue.
		runtime.Gosched()
	}
	return count, err
}

func (c *handshakeConn) Write(data []byte) (int, error) {
	if c.ctx != nil {
		c.releaseSlot()
		c.hasWritten = true
	}
	return c.Conn.Write(data)
}

func (c *handshakeConn) releaseSlot() {
	if c.slotTimer == nil {
		return
	}
	if c.slotTimer.Stop() {
		c.limiter.releaseSlot()
	}
	c.slotTimer = nil
}

// limitedCredentials applies a handshakeLimiter to the connections of a gRPC server.
type limitedCredentials struct {
	credentials.TransportCredentials
	limiter *handshakeLimiter
	config  *tls.Config
}

func (c limitedCredentials) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	limited, finish := c.limiter.limitConn(conn)
	defer finish()
	watched := newCancelableConn(limited)
	secure, info, err := c.TransportCredentials.ServerHandshake(watched)
	watchClient(watched.ctx, c.config, getTLSState(info), watched.abort)
	return secure, info, err
}
