package transport

import (
	"crypto/tls"
	"io"
	"net"
	"slices"
	"sync"
	"syscall"

	"github.com/vokara/cellindex/internal/base/scheduling"
)

// The headers and tags of TLS records add less than 1/tlsOverheadDivisor to a large frame.
const tlsOverheadDivisor = 64

// errWouldBlock is a temporary net.Error, after which crypto/tls can resume a read.
var errWouldBlock error = syscall.EAGAIN

// watchedConn is a connection whose Read returns errWouldBlock instead of waiting.
type watchedConn interface {
	io.ReadWriteCloser
	getWatch() *scheduling.Watch
}

// watchableConn is a connection that has a file descriptor.
type watchableConn interface {
	moveToLoop(loop *scheduling.Loop, handler func()) (watchedConn, error)
}

// socket is an established connection under a Stream, with or without TLS. One goroutine
// at a time reads and one at a time writes. Close interrupts both.
//
// crypto/tls cannot resume a partial write and issues one system call per
// 16 KiB record. So it encrypts into a buffer, and socket sends that buffer.
type socket struct {
	// plaintext is output, or a TLS connection over it.
	plaintext io.ReadWriter
	output    *bufferedConn

	// sending[sentSize:] has left output and has not reached the network.
	sending  []byte
	sentSize int
}

// newSocket returns the socket over output. secure is nil for plaintext, or a
// connection over output that has completed its handshake.
func newSocket(output *bufferedConn, secure *tls.Conn) *socket {
	output.startBuffering()
	s := &socket{plaintext: output, output: output}
	if secure != nil {
		s.plaintext = secure
	}
	return s
}

func (s *socket) Read(buffer []byte) (int, error) { return s.plaintext.Read(buffer) }

// Close sends no TLS alert: it could block, and records delimit themselves.
func (s *socket) Close() error { return s.output.wire.Close() }

// tryWrite accepts all of frame without blocking, and reports whether it was
// sent. If not, the next write sends the remainder first.
func (s *socket) tryWrite(frame []byte) (bool, error) {
	if err := s.encode(frame); err != nil {
		return false, err
	}
	if raw, ok := s.output.wire.(interface{ tryWrite([]byte) int }); ok {
		s.sentSize += raw.tryWrite(s.sending[s.sentSize:])
	}
	return s.releaseIfSent(), nil
}

// write blocks until frame, which may be empty, has been sent.
func (s *socket) write(frame []byte) error {
	if err := s.encode(frame); err != nil || len(s.sending) == 0 {
		return err
	}
	count, err := s.output.wire.Write(s.sending[s.sentSize:])
	s.sentSize += count
	s.releaseIfSent()
	return err
}

// encode appends the bytes that represent frame on the network to sending.
func (s *socket) encode(frame []byte) error {
	if len(frame) > maxRetainedBufferSize/2 {
		s.output.reserveSpace(len(frame) + len(frame)/tlsOverheadDivisor)
	}
	_, err := s.plaintext.Write(frame)
	s.sending = s.output.drainInto(s.sending)
	return err
}

func (s *socket) releaseIfSent() bool {
	if s.sentSize < len(s.sending) {
		return false
	}
	s.sending, s.sentSize = resetBuffer(s.sending), 0
	return true
}

// resetBuffer empties buffer for reuse, or drops it if it is unusually large.
func resetBuffer(buffer []byte) []byte {
	if cap(buffer) > maxRetainedBufferSize {
		return nil
	}
	return buffer[:0]
}

// bufferedConn is a connection whose writes, after startBuffering, collect in memory.
type bufferedConn struct {
	net.Conn
	// wire carries the bytes. It is Conn, or has taken over its file descriptor.
	wire io.ReadWriteCloser

	// mutex is needed because a TLS read can write a key update or an alert.
	mutex     sync.Mutex
	buffering bool
	buffer    []byte
}

func newBufferedConn(conn net.Conn) *bufferedConn {
	return &bufferedConn{Conn: conn, wire: wrapRaw(conn)}
}

func (c *bufferedConn) Read(buffer []byte) (int, error) { return c.wire.Read(buffer) }

func (c *bufferedConn) startBuffering() { c.buffering = true }

func (c *bufferedConn) Write(data []byte) (int, error) {
	if !c.buffering {
		return c.wire.Write(data)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.buffer = append(c.buffer, data...)
	return len(data), nil
}

// reserveSpace precedes the records of a large frame, for which append would allocate five times its size.
func (c *bufferedConn) reserveSpace(size int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.buffer = slices.Grow(c.buffer, size)
}

// drainInto moves the collected bytes to the end of destination.
func (c *bufferedConn) drainInto(destination []byte) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(destination) == 0 {
		destination, c.buffer = c.buffer, destination
		return destination
	}
	destination = append(destination, c.buffer...)
	c.buffer = resetBuffer(c.buffer)
	return destination
}
