package transport

import (
	"fmt"

	"github.com/vokara/cellindex/internal/rpc/requestlimit"
)

// HandleCalls is Handle for a protocol whose messages are data calls. A stream is
// closed if it sends a message above maxMessageSize, or if its receive buffer does
// not fit the server's budget for such calls.
func (s *Server) HandleCalls(protocol Protocol, maxMessageSize int, acceptor Acceptor) {
	s.Handle(protocol, func(stream *Stream) (Receiver, error) {
		stream.records.limit = receiveLimit{maxMessageSize, s.grpc.Limiter.Index.NewReservation()}
		return acceptor(stream)
	})
}

// receiveLimit bounds the buffer of a recordReader. The zero receiveLimit allows any size.
type receiveLimit struct {
	maxMessageSize int
	reservation    requestlimit.Reservation
}

// reserveBuffer accounts for a new buffer of bufferSize bytes, which starts with unread.
func (l *receiveLimit) reserveBuffer(bufferSize int, unread []byte) error {
	l.reservation.Release()
	if l.maxMessageSize == 0 || bufferSize <= maxRetainedBufferSize {
		return nil
	}
	// Only a single record that fills the old buffer makes it grow beyond maxRetainedBufferSize.
	if _, size := parseRecordHeader(unread); int(size) > l.maxMessageSize {
		return fmt.Errorf("record has %d bytes, expected at most %d", size, l.maxMessageSize)
	}
	return l.reservation.Grow(len(unread), 0)
}
