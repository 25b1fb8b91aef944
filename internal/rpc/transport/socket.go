package transport

import (
	"io"
	"net"
	"syscall"

	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/rpc/tlsrecord"
)

// errWouldBlock reports that a socket has no input, or no space for output.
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
type socket struct {
	// wire carries the bytes. It is a net.Conn, or has taken over the file descriptor of one.
	wire io.ReadWriteCloser
	// session is nil for plaintext.
	session *tlsrecord.Session

	// sending[sentSize:] is encoded and has not reached the network.
	sending  []byte
	sentSize int
}

func newSocket(conn net.Conn, session *tlsrecord.Session) *socket {
	return &socket{wire: wrapRaw(conn), session: session}
}

func (s *socket) Read(buffer []byte) (int, error) {
	if s.session == nil {
		return s.wire.Read(buffer)
	}
	return s.session.Opener.ReadData(s.wire, buffer)
}

// Close sends no TLS alert: it could block, and records delimit themselves.
func (s *socket) Close() error { return s.wire.Close() }

// tryWrite accepts all of frame without blocking, and reports whether it was
// sent. If not, the next write sends the remainder first.
func (s *socket) tryWrite(frame []byte) (bool, error) {
	if err := s.encode(frame); err != nil {
		return false, err
	}
	if raw, ok := s.wire.(interface{ tryWrite([]byte) int }); ok {
		s.sentSize += raw.tryWrite(s.sending[s.sentSize:])
	}
	return s.releaseIfSent(), nil
}

// write blocks until frame, which may be empty, has been sent.
func (s *socket) write(frame []byte) error {
	if err := s.encode(frame); err != nil || len(s.sending) == 0 {
		return err
	}
	count, err := s.wire.Write(s.sending[s.sentSize:])
	s.sentSize += count
	s.releaseIfSent()
	return err
}

// encode appends the bytes that represent frame on the network to sending.
func (s *socket) encode(frame []byte) (err error) {
	if s.session == nil {
		s.sending = append(s.sending, frame...)
		return nil
	}
	s.sending, err = s.session.Sealer.AppendRecords(s.sending, frame)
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
