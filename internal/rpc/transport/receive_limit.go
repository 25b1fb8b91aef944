package transport

import (
	"fmt"
	"time"

	"github.com/vokara/cellindex/internal/rpc/requestlimit"
)

// MessageRefuser is a Receiver that can answer a message for which the server has no memory.
// The stream of any other Receiver is closed instead.
type MessageRefuser interface {
	// RefuseMessage gets the start of a message whose remainder is discarded. An error closes the stream.
	RefuseMessage(prefix []byte, cause error) error
}

// HandleCalls is Handle for a protocol whose messages are data calls. A large receive buffer counts against
// the server's budget for such calls. A stream is closed if it stalls while it holds one, or if it sends a
// message above maxMessageSize.
func (s *Server) HandleCalls(protocol Protocol, maxMessageSize int, acceptor Acceptor) {
	s.callProtocols[protocol] = true
	s.Handle(protocol, func(stream *Stream) (Receiver, error) {
		receiver, err := acceptor(stream)
		stream.carriesCalls = true
		refuser, _ := receiver.(MessageRefuser)
		caller := requestlimit.IdentifyCaller(stream.TLSState())
		stream.countReplies(s.grpc.Limiter.NewReplyShare(caller, stream.Close))
		stream.records.limit = receiveLimit{
			maxMessageSize: maxMessageSize,
			reservation:    s.grpc.Limiter.Index.NewReservation(),
			caller:         caller,
			refuser:        refuser,
			handleStall:    func() { stream.fail(requestlimit.NewStallError()) },
		}
		return receiver, err
	})
}

// receiveLimit bounds the buffer of a recordReader. The zero receiveLimit allows any size.
type receiveLimit struct {
	maxMessageSize int
	reservation    requestlimit.Reservation
	caller         requestlimit.Caller
	refuser        MessageRefuser
	handleStall    func()
	// stallTimer is nil while reservation is empty. stepSize counts the bytes since it was last reset.
	stallTimer *time.Timer
	stepSize   int
}

// reserveBuffer accounts for a new buffer of bufferSize bytes, which starts with unread. If it refuses
// the record in unread, it returns the number of that record's bytes which have yet to arrive.
func (l *receiveLimit) reserveBuffer(bufferSize int, unread []byte) (refusedSize int, err error) {
	l.releaseBuffer()
	if l.maxMessageSize == 0 || bufferSize <= maxRetainedBufferSize {
		return 0, nil
	}
	// Only a single record that fills the old buffer makes it grow beyond maxRetainedBufferSize.
	kind, size := parseRecordHeader(unread)
	if int(size) > l.maxMessageSize {
		return 0, fmt.Errorf("record has %d bytes, expected at most %d", size, l.maxMessageSize)
	}
	l.reservation.AttachCaller(l.caller)
	if err = l.reservation.Grow(len(unread), 0); err == nil {
		l.stallTimer = time.AfterFunc(requestlimit.StepTimeout, l.handleStall)
	} else if l.refuser != nil && kind == recordMessage {
		return recordHeaderSize + int(size) - len(unread), l.refuser.RefuseMessage(unread[recordHeaderSize:], err)
	}
	return 0, err
}

// recordProgress takes the size of each read. A complete record counts as requestlimit.StepSize.
func (l *receiveLimit) recordProgress(size int) {
	if l.stallTimer == nil {
		return
	}
	if l.stepSize += size; l.stepSize >= requestlimit.StepSize {
		l.stepSize = 0
		l.stallTimer.Reset(requestlimit.StepTimeout)
	}
}

func (l *receiveLimit) releaseBuffer() {
	if l.stallTimer != nil {
		l.stallTimer.Stop()
		l.stallTimer, l.stepSize = nil, 0
	}
	l.reservation.Release()
}
