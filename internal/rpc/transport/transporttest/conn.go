package transporttest

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"
)

const socketBufferSize = 64 << 10

// pipe is one direction of a connection.
//
// A call compares its deadline with the clock, and a timer only wakes it. In gRPC's bufconn the timer
// sets a flag, so one that fires as its deadline is cleared fails all later calls, which no socket does.
type pipe struct {
	mutex          sync.Mutex
	changed        sync.Cond
	buffer         bytes.Buffer
	reader, writer pipeEnd
}

type pipeEnd struct {
	deadline time.Time
	timer    *time.Timer
	isClosed bool
}

func (e *pipeEnd) isExpired() bool { return !e.deadline.IsZero() && !time.Now().Before(e.deadline) }

func newPipe() *pipe {
	p := &pipe{}
	p.changed.L = &p.mutex
	return p
}

func (p *pipe) Read(buffer []byte) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for ; ; p.changed.Wait() {
		switch {
		case p.reader.isClosed:
			return 0, io.ErrClosedPipe
		case p.reader.isExpired():
			return 0, os.ErrDeadlineExceeded
		case p.buffer.Len() > 0:
			p.changed.Broadcast()
			return p.buffer.Read(buffer)
		case p.writer.isClosed:
			return 0, io.EOF
		}
	}
}

func (p *pipe) Write(data []byte) (writtenSize int, _ error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for ; ; p.changed.Wait() {
		switch {
		case p.reader.isClosed, p.writer.isClosed:
			return writtenSize, io.ErrClosedPipe
		case p.writer.isExpired():
			return writtenSize, os.ErrDeadlineExceeded
		}
		if size := min(len(data)-writtenSize, socketBufferSize-p.buffer.Len()); size > 0 {
			p.buffer.Write(data[writtenSize:][:size])
			writtenSize += size
			p.changed.Broadcast()
		}
		if writtenSize == len(data) {
			return writtenSize, nil
		}
	}
}

func (p *pipe) wakeCalls() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.changed.Broadcast()
}

func (p *pipe) setDeadline(end *pipeEnd, deadline time.Time) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if end.timer != nil {
		end.timer.Stop()
	}
	if end.deadline = deadline; !deadline.IsZero() {
		end.timer = time.AfterFunc(time.Until(deadline), p.wakeCalls)
	}
	return nil
}

func (p *pipe) closeEnd(end *pipeEnd) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	end.isClosed = true
	p.changed.Broadcast()
}

// conn is one end of a connection to address.
type conn struct {
	input, output *pipe
	address       net.Addr
}

func newConnPair(address net.Addr) (dialed, accepted *conn) {
	toServer, toClient := newPipe(), newPipe()
	return &conn{toClient, toServer, address}, &conn{toServer, toClient, address}
}

func (c *conn) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }
func (c *conn) Write(data []byte) (int, error)  { return c.output.Write(data) }
func (c *conn) LocalAddr() net.Addr             { return c.address }
func (c *conn) RemoteAddr() net.Addr            { return c.address }

func (c *conn) Close() error {
	c.input.closeEnd(&c.input.reader)
	c.output.closeEnd(&c.output.writer)
	return nil
}

func (c *conn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *conn) SetReadDeadline(deadline time.Time) error {
	return c.input.setDeadline(&c.input.reader, deadline)
}

func (c *conn) SetWriteDeadline(deadline time.Time) error {
	return c.output.setDeadline(&c.output.writer, deadline)
}
