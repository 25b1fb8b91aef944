package faultnet

import (
	"io"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"
)

// windowSize is the number of unread bytes above which a writer blocks.
const windowSize = 256 << 10

// segment is one write, or the end of the stream if err is set.
type segment struct {
	data        []byte
	err         error
	arrivalTime time.Time
}

// connection is one end of a stream.
type connection struct {
	endpoint *Endpoint
	peer     *connection
	// server is the endpoint of the accepted end.
	server *Endpoint

	// changed wakes the goroutines that read or write this end.
	changed *sync.Cond
	// inbound holds what peer has sent and this end has not read. inboundSize is
	// the total length of its data.
	inbound     []segment
	inboundSize int
	// err fails all reads and writes once this end is closed or reset.
	err error
}

func (c *connection) getOutboundLink() Link {
	return Link{From: c.endpoint.host, To: c.peer.endpoint.host}
}

func (c *connection) Read(buffer []byte) (int, error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	for c.err == nil && !c.isReadableLocked() {
		c.changed.Wait()
	}
	if c.err != nil {
		return 0, c.err
	}
	first := &c.inbound[0]
	if first.err != nil {
		return 0, first.err
	}
	count := copy(buffer, first.data)
	first.data = first.data[count:]
	if len(first.data) == 0 {
		c.inbound = c.inbound[1:]
	}
	if c.inboundSize >= windowSize {
		c.peer.changed.Broadcast()
	}
	c.inboundSize -= count
	return count, nil
}

func (c *connection) isReadableLocked() bool {
	return len(c.inbound) > 0 && !time.Now().Before(c.inbound[0].arrivalTime) && c.server.portFault < PortStalled &&
		!c.endpoint.network.conditions[c.peer.getOutboundLink()].Blocked && !c.endpoint.isPausedLocked() &&
		!c.peer.endpoint.isPausedLocked()
}

func (c *connection) Write(data []byte) (writtenSize int, err error) {
	for isFirst := true; err == nil && (isFirst || writtenSize < len(data)); isFirst = false {
		size, delay := c.endpoint.network.reservePacket(c.getOutboundLink(), len(data)-writtenSize)
		time.Sleep(delay)
		size, err = c.writeSegment(data[writtenSize:][:size])
		writtenSize += size
	}
	return writtenSize, err
}

func (c *connection) writeSegment(data []byte) (int, error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	for c.err == nil && c.peer.inboundSize >= windowSize {
		c.changed.Wait()
	}
	if c.err != nil || len(data) == 0 {
		return 0, c.err
	}
	if c.peer.err != nil && c.endpoint.network.canRoundTripLocked(c.getOutboundLink()) {
		c.peer.sendLocked(segment{err: syscall.ECONNRESET})
	} else {
		c.sendLocked(segment{data: slices.Clone(data)})
	}
	return len(data), nil
}

func (c *connection) sendLocked(sent segment) {
	latency := c.endpoint.network.drawLatencyLocked(c.getOutboundLink())
	sent.arrivalTime = time.Now().Add(latency)
	c.peer.inbound = append(c.peer.inbound, sent)
	c.peer.inboundSize += len(sent.data)
	time.AfterFunc(latency, func() {
		c.changed.L.Lock()
		defer c.changed.L.Unlock()
		c.peer.changed.Broadcast()
	})
}

func (c *connection) Close() error {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	c.closeLocked()
	return nil
}

func (c *connection) closeLocked() {
	if c.err == nil && c.endpoint.hasPowerLocked() {
		c.sendLocked(segment{err: io.EOF})
	}
	c.failLocked(net.ErrClosed)
}

func (c *connection) resetLocked() { c.failLocked(syscall.ECONNRESET) }

func (c *connection) failLocked(cause error) {
	c.err, c.inbound, c.inboundSize = cause, nil, 0
	delete(c.endpoint.connections, c)
	c.changed.Broadcast()
	c.peer.changed.Broadcast()
}

func (c *connection) LocalAddr() net.Addr  { return networkAddress(c.endpoint.host + ":0") }
func (c *connection) RemoteAddr() net.Addr { return c.peer.LocalAddr() }

// A transport.Network need not implement deadlines.
func (*connection) SetDeadline(time.Time) error      { return nil }
func (*connection) SetReadDeadline(time.Time) error  { return nil }
func (*connection) SetWriteDeadline(time.Time) error { return nil }
