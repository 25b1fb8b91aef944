package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokara/cellindex/internal/base/scheduling"
)

const (
	// maxQueuedSize bounds the bytes that wait for a peer that does not read.
	// One message may exceed it.
	maxQueuedSize = 32 << 20

	// A stream that has sent data and received nothing for livenessInterval
	// pings its peer, and fails after maxSilentIntervals. An idle stream sends
	// nothing. Counting intervals, instead of measuring time, keeps a pause of
	// this process from failing all of its streams.
	livenessInterval   = 500 * time.Millisecond
	maxSilentIntervals = 6
)

var (
	// ErrClosed reports that this process closed the stream, pool or server.
	ErrClosed = errors.New("transport is closed")
	// ErrQueueFull reports that a message was dropped because the peer reads too slowly.
	ErrQueueFull = errors.New("send queue is full")
	// ErrMessageTooLarge reports that a message was dropped because it exceeds MaxMessageSize.
	ErrMessageTooLarge = errors.New("message is too large")
	// ErrNotConnected reports that a stream failed before it sent any message.
	ErrNotConnected = errors.New("connection not established")
	// ErrPeerSilent reports that the peer did not answer a ping.
	ErrPeerSilent = errors.New("peer does not answer")
)

// Stream is an ordered, bidirectional message stream over one connection. It
// does not reconnect. The peer receives a prefix of the accepted messages.
// No method blocks on the network.
type Stream struct {
	peerAddress string
	// isDialing is true until the peer's machine has accepted the connection.
	isDialing atomic.Bool
	tlsState  *tls.ConnectionState
	source    net.Addr
	// carriesCalls is true for an accepted stream of a protocol of HandleCalls.
	carriesCalls bool
	// loop may be nil. flushTask is its task that writes a frame.
	loop      *scheduling.Loop
	flushTask func()
	// readLoop is loop, or Dialer.ReadLoop.
	readLoop *scheduling.Loop
	// ctx is canceled when err is set.
	ctx    context.Context
	cancel context.CancelFunc
	// writeSignal passes the right to write to the writer goroutine.
	writeSignal chan struct{}
	done        chan struct{}

	// Only the reader uses these.
	receiver Receiver
	records  recordReader
	messages [][]byte

	mutex sync.Mutex
	err   error
	link  *socket
	// queue holds the records of the next frame; spare is the other buffer.
	queue, spare  []byte
	isFlushPosted bool
	// writing is true while a goroutine has the exclusive right to write to
	// link. It gives the right up only when queue is empty or receiving is true.
	writing bool
	// receiving is true during Receive. The reader flushes afterwards.
	receiving bool
	// idleDuration is the reader's time outside Receive before idleStartTime, when the latest Receive ended.
	idleDuration  time.Duration
	idleStartTime time.Time

	liveness liveness
	window   frameWindow
	pacer    framePacer
	replies  replyCounter
	// hasAsyncMessage is true while queue holds a message of SendAsync.
	hasAsyncMessage bool
}

// newStream returns a stream that queues messages until run is called.
func newStream(peerAddress string, loop *scheduling.Loop) *Stream {
	ctx, cancel := context.WithCancel(context.Background())
	s := &Stream{
		peerAddress: peerAddress,
		loop:        loop,
		readLoop:    loop,
		ctx:         ctx,
		cancel:      cancel,
		writeSignal: make(chan struct{}, 1),
		done:        make(chan struct{}),
		writing:     true,
	}
	s.flushTask, s.idleStartTime = s.runPostedFlush, time.Now()
	return s
}

// PeerAddress returns the address at which the peer accepts connections. It is
// empty for an accepted stream of a client.
func (s *Stream) PeerAddress() string { return s.peerAddress }

// SourceHost returns the IP address from which an accepted stream was opened.
func (s *Stream) SourceHost() string {
	host, _, _ := net.SplitHostPort(s.source.String())
	return host
}

// TLSState returns the TLS state of an accepted stream, or nil for plaintext.
func (s *Stream) TLSState() *tls.ConnectionState { return s.tlsState }

// Done is closed after Receiver.Closed has returned.
func (s *Stream) Done() <-chan struct{} { return s.done }

// Err returns the error that ended the stream, or nil while it is open or connecting.
func (s *Stream) Err() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.err
}

// QueuedSize returns the number of bytes that wait for the next frame.
func (s *Stream) QueuedSize() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.queue)
}

// Close ends the stream and discards queued messages. It does not wait for Done.
func (s *Stream) Close() { s.fail(ErrClosed) }

func (s *Stream) fail(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failLocked(err)
}

func (s *Stream) failLocked(err error) {
	if s.err == nil {
		s.err = fmt.Errorf("stream to %q: %w", s.peerAddress, err)
		s.queue = nil
		s.cancel()
	}
}

// Send is Queue followed by Flush.
func (s *Stream) Send(message Message) error { return s.sendMessage(message, false) }

// SendAsync is Send, except that a stream without a loop leaves the write to its writer goroutine.
// That costs a wake-up, and suits a caller whose own time limits the rate of messages.
func (s *Stream) SendAsync(message Message) error { return s.sendMessage(message, true) }

func (s *Stream) sendMessage(message Message, isAsync bool) error {
	size := message.SizeVT()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := s.queueLocked(message, size)
	s.hasAsyncMessage = s.hasAsyncMessage || isAsync
	s.flushLocked()
	return err
}

// Queue encodes message. The caller must call Flush afterwards.
func (s *Stream) Queue(message Message) error {
	size := message.SizeVT()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.queueLocked(message, size)
}

func (s *Stream) queueLocked(message Message, size int) (err error) {
	switch {
	case s.err != nil:
		return s.err
	case size > MaxMessageSize:
		return fmt.Errorf("%w: %d bytes, expected at most %d", ErrMessageTooLarge, size, MaxMessageSize)
	case len(s.queue) >= maxQueuedSize:
		return ErrQueueFull
	}
	s.queue, err = appendMessage(s.queue, message, size)
	s.window.recordMessage()
	s.pacer.isHolding = false
	// A client need not answer a reply, so its server checks on it only behind a write in progress.
	if s.peerAddress != "" || s.writing {
		s.expectAnswerLocked()
	}
	return err
}

// Flush sends the queued messages. A stream with a loop writes them after the tasks that are
// already queued, whose messages share the frame. Any other writes on the calling goroutine.
func (s *Stream) Flush() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.flushLocked()
}

func (s *Stream) flushLocked() {
	switch {
	case s.loop == nil && s.hasAsyncMessage:
		s.wakeWriterLocked()
	case s.loop == nil:
		s.tryWriteLocked()
	case !s.isFlushPosted && s.needsWriterLocked():
		s.isFlushPosted = true
		s.loop.Post(s.flushTask)
	}
}

func (s *Stream) runPostedFlush() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isFlushPosted = false
	s.tryWriteLocked()
}

// tryWriteLocked releases the mutex during the write. Whatever the socket does not accept
// at once, or is queued meanwhile, is left to the writer goroutine.
func (s *Stream) tryWriteLocked() {
	if !s.needsWriterLocked() {
		return
	}
	frame := s.beginWriteLocked()
	s.mutex.Unlock()
	sent, err := s.link.tryWrite(frame)
	s.mutex.Lock()
	s.endWriteLocked(frame, err)
	if sent {
		s.replies.finishWrite()
	}
	if !sent || s.needsWriterLocked() {
		s.signalWriterLocked()
	}
}

func (s *Stream) needsWriterLocked() bool {
	isHeld := s.window.containsFrame(s.queue) || s.pacer.containsFrame(s.queue)
	return len(s.queue) > 0 && !s.writing && !s.receiving && s.err == nil && !isHeld
}

func (s *Stream) wakeWriterLocked() {
	if s.needsWriterLocked() {
		s.signalWriterLocked()
	}
}

// signalWriterLocked cannot block: writeSignal is empty whenever writing is false.
func (s *Stream) signalWriterLocked() {
	s.writing = true
	s.writeSignal <- struct{}{}
}

func (s *Stream) beginWriteLocked() (frame []byte) {
	s.writing, s.hasAsyncMessage = true, false
	s.replies.beginWrite()
	frame, s.queue, s.spare = s.window.recordFrame(s.queue), s.spare, nil
	return frame
}

func (s *Stream) endWriteLocked(frame []byte, err error) {
	s.writing, s.spare = false, resetBuffer(frame)
	if err != nil {
		s.failLocked(err)
	}
}

// run serves the stream over established until it fails.
func (s *Stream) run(established *socket, receiver Receiver) {
	s.receiver, s.records.source = receiver, established
	readerDone := s.startReading(established)
	closed := make(chan struct{})
	context.AfterFunc(s.ctx, func() {
		established.Close()
		close(closed)
	})
	s.mutex.Lock()
	s.link = established
	s.signalWriterLocked()
	s.mutex.Unlock()

	s.writeFrames()
	<-readerDone
	<-closed
	s.finish(receiver)
}

// finish reports the failure of the stream.
func (s *Stream) finish(receiver Receiver) {
	s.stopLivenessTimer()
	receiver.Closed(s, s.Err())
	close(s.done)
}

// writeFrames is the body of the writer goroutine.
func (s *Stream) writeFrames() {
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-s.writeSignal:
		}
		s.mutex.Lock()
		for more := true; more; more = s.needsWriterLocked() {
			frame := s.beginWriteLocked()
			s.mutex.Unlock()
			err := s.link.write(frame)
			s.mutex.Lock()
			s.endWriteLocked(frame, err)
			s.replies.finishWrite()
		}
		s.mutex.Unlock()
	}
}

// RefusedError reports that a server did not accept a stream, and so handled none of its messages.
type RefusedError struct {
	Reason string
}

func (e *RefusedError) Error() string { return "refused by the server: " + e.Reason }

// Unwrap returns ErrNotConnected.
func (e *RefusedError) Unwrap() error { return ErrNotConnected }
