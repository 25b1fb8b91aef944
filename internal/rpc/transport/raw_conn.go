//go:build unix

package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
)

// rawConn is a TCP connection that makes its own system calls. It allows one
// concurrent Read and one concurrent tryWrite.
type rawConn struct {
	net.Conn
	raw              syscall.RawConn
	reading, writing transfer
}

// transfer passes arguments and results to a callback that is allocated once.
type transfer struct {
	callback func(descriptor uintptr) (done bool)
	buffer   []byte
	count    int
	err      error
}

// wrapRaw returns a *rawConn if conn has a file descriptor, and otherwise conn.
func wrapRaw(conn net.Conn) net.Conn {
	tcpConn, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	raw, err := tcpConn.SyscallConn()
	if err != nil {
		return conn
	}
	c := &rawConn{Conn: conn, raw: raw}
	c.reading.callback = func(descriptor uintptr) bool {
		c.reading.count, c.reading.err = readNonblocking(descriptor, c.reading.buffer)
		return !errors.Is(c.reading.err, syscall.EAGAIN)
	}
	c.writing.callback = func(descriptor uintptr) bool {
		c.writing.count, c.writing.err = writeNonblocking(descriptor, c.writing.buffer)
		return true
	}
	return c
}

func (c *rawConn) Read(buffer []byte) (int, error) {
	c.reading.buffer = buffer
	switch err := c.raw.Read(c.reading.callback); {
	case err != nil:
		return 0, err
	case errors.Is(c.reading.err, syscall.EINTR):
		return c.Read(buffer)
	case c.reading.err != nil:
		return 0, os.NewSyscallError("read", c.reading.err)
	case c.reading.count == 0 && len(buffer) > 0:
		return 0, io.EOF
	}
	return c.reading.count, nil
}

// tryWrite returns the number of bytes that the socket accepted at once. It
// returns 0 after an error, which the caller's Write of the remainder reports.
func (c *rawConn) tryWrite(data []byte) int {
	c.writing.buffer = data
	err := c.raw.Write(c.writing.callback)
	c.writing.buffer = nil
	if err != nil || c.writing.err != nil {
		return 0
	}
	return c.writing.count
}
