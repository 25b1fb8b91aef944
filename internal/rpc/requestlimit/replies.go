package requestlimit

import (
	"net"
	"sync"
	"time"

	"google.golang.org/grpc/credentials"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

const (
	// A connection may have minReplyBacklog bytes of unsent replies, whatever the others hold.
	minReplyBacklog = 256 << 10
	// At refusalFactor times its share, a connection gets no further call executed.
	refusalFactor = 2
	// stallSearchInterval separates the searches for connections that read no reply.
	stallSearchInterval = time.Second
)

// replyBacklog bounds the encoded replies that gRPC holds until their callers read them.
// The share of a connection is the part of the capacity that is still free.
type replyBacklog struct {
	mutex               sync.Mutex
	sizes               map[*connection]int64
	totalSize, capacity int64
	stallSearchTime     time.Time
}

// connection is the local address of a gRPC connection, and so reaches each of its handlers.
type connection struct {
	net.Addr
	socket  net.Conn
	backlog *replyBacklog

	// backlog.mutex guards these. progressTime is when a reply last left, or the backlog began.
	progressTime time.Time
	isClosed     bool
}

// checkShare returns OVERLOADED if the unsent replies exceed factor times the share of c.
func (c *connection) checkShare(factor int64) error {
	c.backlog.mutex.Lock()
	defer c.backlog.mutex.Unlock()
	return c.checkShareLocked(factor)
}

func (c *connection) checkShareLocked(factor int64) error {
	b := c.backlog
	if b.sizes[c] <= factor*max(b.capacity-b.totalSize, minReplyBacklog) {
		return nil
	}
	b.closeStalledConnectionsLocked()
	return cellindexv1.Errorf(cellindexv1.Error_OVERLOADED,
		"%d KiB of earlier replies wait to be sent on this connection", b.sizes[c]>>10)
}

func (b *replyBacklog) closeStalledConnectionsLocked() {
	if time.Since(b.stallSearchTime) < stallSearchInterval {
		return
	}
	b.stallSearchTime = time.Now()
	for c, size := range b.sizes {
		if size > minReplyBacklog && time.Since(c.progressTime) > StepTimeout {
			go c.socket.Close() // A TLS connection can block in Close.
		}
	}
}

// addReply counts size bytes until removeReply. Only a reply with isRefusable can fail.
func (c *connection) addReply(size int64, isRefusable bool) error {
	c.backlog.mutex.Lock()
	defer c.backlog.mutex.Unlock()
	if isRefusable {
		if err := c.checkShareLocked(1); err != nil {
			return err
		}
	}
	if c.backlog.sizes[c] == 0 {
		c.progressTime = time.Now()
	}
	c.addSizeLocked(size)
	return nil
}

func (c *connection) removeReply(size int64) {
	c.backlog.mutex.Lock()
	defer c.backlog.mutex.Unlock()
	c.progressTime = time.Now()
	c.addSizeLocked(-size)
}

func (c *connection) removeAllReplies() {
	c.backlog.mutex.Lock()
	defer c.backlog.mutex.Unlock()
	c.addSizeLocked(-c.backlog.sizes[c])
	c.isClosed = true
}

func (c *connection) addSizeLocked(size int64) {
	if !c.isClosed {
		addCost(c.backlog.sizes, c, size)
		c.backlog.totalSize += size
	}
}

// trackingCredentials gives each connection of a server its part of backlog.
type trackingCredentials struct {
	credentials.TransportCredentials
	backlog *replyBacklog
}

func (c trackingCredentials) ServerHandshake(socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	conn, info, err := c.TransportCredentials.ServerHandshake(socket)
	if err != nil {
		return nil, nil, err
	}
	return trackedConn{conn, &connection{Addr: conn.LocalAddr(), socket: socket, backlog: c.backlog}}, info, nil
}

type trackedConn struct {
	net.Conn
	state *connection
}

func (c trackedConn) LocalAddr() net.Addr { return c.state }

func (c trackedConn) Close() error {
	c.state.removeAllReplies()
	return c.Conn.Close()
}
