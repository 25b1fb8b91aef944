package requestlimit

import (
	"sync"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

const (
	// MaxSmallReplySize is the size up to which a reply is never refused.
	MaxSmallReplySize = 32 << 10
	// A connection may have minReplyBacklog bytes of unsent replies, whatever the others hold.
	minReplyBacklog = 256 << 10
	// At refusalFactor times its share, a connection gets no further call executed.
	refusalFactor = 2
	// stallSearchInterval separates the searches for connections that read no reply.
	stallSearchInterval = time.Second
)

// replyBacklog bounds the encoded replies that a server holds until their callers read them.
// The share of a connection is the part of the capacity that is still free. Since each connection
// may exceed that by one reply, a certificate has a fixed limit too, and so have all together.
type replyBacklog struct {
	mutex               sync.Mutex
	sizes               map[*ReplyShare]int64
	callerSizes         map[Caller]int64
	totalSize, capacity int64
	stallSearchTime     time.Time
}

// ReplyShare counts the unsent replies of one connection. It is safe for concurrent use.
type ReplyShare struct {
	backlog *replyBacklog
	caller  Caller
	// closeConnection may be nil, and may block.
	closeConnection func()

	// backlog.mutex guards these. progressTime is when a reply last left, or the backlog began.
	progressTime time.Time
	isClosed     bool
}

// NewReplyShare returns an empty share, which the caller must close. closeConnection, unless
// it is nil, is called if the connection has stalled while memory is short.
func (l *Limiter) NewReplyShare(caller Caller, closeConnection func()) *ReplyShare {
	return &ReplyShare{backlog: &l.replies, caller: caller, closeConnection: closeConnection}
}

// checkShare returns OVERLOADED if the unsent replies exceed factor times a limit of c.
func (c *ReplyShare) checkShare(factor int64) error {
	c.backlog.mutex.Lock()
	defer c.backlog.mutex.Unlock()
	return c.checkShareLocked(factor)
}

func (c *ReplyShare) checkShareLocked(factor int64) error {
	b := c.backlog
	var size int64
	var holder string
	switch {
	case b.sizes[c] > factor*max(b.capacity-b.totalSize, minReplyBacklog):
		size, holder = b.sizes[c], "this connection"
	case c.caller != "" && b.callerSizes[c.caller] > factor*b.capacity*3/2:
		size, holder = b.callerSizes[c.caller], "the connections of this certificate"
	case b.totalSize > factor*b.capacity*2:
		size, holder = b.totalSize, "the server's connections"
	default:
		return nil
	}
	b.closeStalledConnectionsLocked()
	return cellindexv1.Errorf(cellindexv1.Error_OVERLOADED,
		"%d KiB of earlier replies wait to be sent on %s", size>>10, holder)
}

func (b *replyBacklog) closeStalledConnectionsLocked() {
	if time.Since(b.stallSearchTime) < stallSearchInterval {
		return
	}
	b.stallSearchTime = time.Now()
	for c, size := range b.sizes {
		if size > MaxSmallReplySize && time.Since(c.progressTime) > StepTimeout && c.closeConnection != nil {
			go c.closeConnection()
		}
	}
}

// AddReply counts size bytes until RemoveReply. Only a reply with isRefusable can fail.
func (c *ReplyShare) AddReply(size int64, isRefusable bool) error {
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

// RemoveReply takes the size of replies that have been sent.
func (c *ReplyShare) RemoveReply(size int64) {
	c.backlog.mutex.Lock()
	defer c.backlog.mutex.Unlock()
	c.progressTime = time.Now()
	c.addSizeLocked(-size)
}

// Close removes all replies, and makes c ignore further ones.
func (c *ReplyShare) Close() {
	c.backlog.mutex.Lock()
	defer c.backlog.mutex.Unlock()
	c.addSizeLocked(-c.backlog.sizes[c])
	c.isClosed = true
}

func (c *ReplyShare) addSizeLocked(size int64) {
	if !c.isClosed {
		addCost(c.backlog.sizes, c, size)
		addCost(c.backlog.callerSizes, c.caller, size)
		c.backlog.totalSize += size
	}
}
