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

	// After sparseFrameInterval without a frame, a message probably has nothing to
	// be batched with, and a direct write is cheaper than waking a goroutine.
	sparseFrameInterval = 250 * time.Microsecond
	directWriteShare    = 1.0 / 3
	directWriteBurst    = 250 * time.Microsecond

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
	// directWrites is shared by the streams of a Server or Mesh.
	directWrites *scheduling.DutyCycleLimiter
	// ctx is canceled when err is set.
	ctx    context.Context
	cancel context.CancelFunc
	// writeSignal passes the right to write to the writer goroutine.
	writeSignal chan struct{}
	done        chan struct{}

	// Only the reader goroutine uses these.
	receiver Receiver
	records  recordReader

	mutex sync.Mutex
	err   error
	link  link
	// queue holds the records of the next frame; spare is the other buffer.
	queue, spare []byte
	// frameTime is when Send last started a frame.
	frameTime time.Time
	// writing is true while a goroutine has the exclusive right to write to
	// link. It gives the right up only when queue is empty or receiving is true.
	writing bool
	// receiving is true during Receive. The reader flushes afterwards.
	receiving bool
	liveness  liveness
	window    frameWindow
}

// newStream returns a stream that queues messages until run is called.
func newStream(peerAddress string, directWrites *scheduling.DutyCycleLimiter) *Stream {
	ctx, cancel := context.WithCancel(context.Background())
	return &Stream{
		peerAddress:  peerAddress,
		directWrites: directWrites,
		ctx:          ctx,
		cancel:       cancel,
		writeSignal:  make(chan struct{}, 1),
		done:         make(chan struct{}),
		writing:      true,
	}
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

// Send encodes message and sends it. On a stream with little traffic it writes
// directly, like Flush. Otherwise it leaves the message to the writer goroutine,
// which sends it with whatever else is queued by the time it runs.
func (s *Stream) Send(message Message) error {
	size := message.SizeVT()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := s.queueLocked(message, size)
	if !s.needsWriterLocked() {
		return err
	}
	now, previousFrameTime := time.Now(), s.frameTime
	s.frameTime = now
	if now.Sub(previousFrameTime) >= sparseFrameInterval && s.directWrites.Allows(now) {
		s.flushLocked()
		s.directWrites.Charge(now, time.Now())
	} else {
		s.signalWriterLocked()
	}
	return err
}

// newDirectWriteLimiter keeps the system calls of Send from limiting the rate
// of a goroutine that sends to many peers.
func newDirectWriteLimiter() *scheduling.DutyCycleLimiter {
	return scheduling.NewDutyCycleLimiter(directWriteShare, directWriteBurst)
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
	// A client need not answer a reply, so its server checks on it only behind a write in progress.
	if s.peerAddress != "" || s.writing {
		s.expectAnswerLocked()
	}
	return err
}

// Flush writes the queued messages on the calling goroutine. Compared with
// Send it saves a goroutine wake-up, and costs the caller one system call.
// Whatever the socket does not accept at once is left to the writer goroutine.
func (s *Stream) Flush() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.flushLocked()
}

// flushLocked releases the mutex during the write.
func (s *Stream) flushLocked() {
	if !s.needsWriterLocked() {
		return
	}
	frame := s.beginWriteLocked()
	s.mutex.Unlock()
	sent, err := s.link.tryWrite(frame)
	s.mutex.Lock()
	s.endWriteLocked(frame, err)
	if !sent || s.needsWriterLocked() {
		s.signalWriterLocked()
	}
}

func (s *Stream) needsWriterLocked() bool {
	return len(s.queue) > 0 && !s.writing && !s.receiving && s.err == nil && !s.window.containsFrame(s.queue)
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
	s.writing = true
	frame, s.queue, s.spare = s.window.recordFrame(s.queue), s.spare, nil
	return frame
}

func (s *Stream) endWriteLocked(frame []byte, err error) {
	s.writing, s.spare = false, resetBuffer(frame)
	if err != nil {
		s.failLocked(err)
	}
}

// run serves the stream over an established link until it fails.
func (s *Stream) run(established link, receiver Receiver) {
	context.AfterFunc(s.ctx, func() { established.Close() })
	s.mutex.Lock()
	s.link, s.receiver, s.records.source = established, receiver, established
	s.signalWriterLocked()
	s.mutex.Unlock()

	var reader sync.WaitGroup
	reader.Go(func() { s.fail(s.readMessages()) })
	s.writeFrames()
	reader.Wait()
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
