package main

import (
	"bufio"
	"io"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// peerFrameSpacing is the least time between two frames that confirm reads between a pair of nodes.
	peerFrameSpacing = 2 * time.Millisecond
	// connectTimeout covers the start of the other nodes.
	connectTimeout     = 2 * time.Minute
	connectRetryDelay  = 100 * time.Millisecond
	connectConcurrency = 16
)

// stream batches the messages that are queued while a write is in progress.
type stream struct {
	connection net.Conn

	mutex                       sync.Mutex
	pending, writeBuffer        []byte
	isWriting, isFlushScheduled bool
	lastWriteTime               time.Time
}

func dialNode(address string) (net.Conn, error) {
	dialer := net.Dialer{Deadline: time.Now().Add(connectTimeout)}
	for {
		connection, err := dialer.Dial("tcp", address)
		if err == nil || time.Until(dialer.Deadline) < 2*connectRetryDelay {
			return connection, err
		}
		time.Sleep(connectRetryDelay)
	}
}

// dialStreams returns a stream to each address, whose messages go to handle.
func dialStreams(addresses []string, handle func(message)) ([]*stream, error) {
	streams := make([]*stream, len(addresses))
	var dialers errgroup.Group
	dialers.SetLimit(connectConcurrency)
	for i, address := range addresses {
		dialers.Go(func() error {
			connection, err := dialNode(address)
			if err == nil {
				streams[i] = &stream{connection: connection}
				go streams[i].receiveMessages(handle)
			}
			return err
		})
	}
	return streams, dialers.Wait()
}

func (s *stream) send(m message, payloadSize int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pending = appendMessage(s.pending, m, payloadSize)
	s.flushLocked()
}

// sendSpaced delays m until peerFrameSpacing after the previous frame, or until the next send.
func (s *stream) sendSpaced(m message, payloadSize int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pending = appendMessage(s.pending, m, payloadSize)
	if delay := peerFrameSpacing - time.Since(s.lastWriteTime); delay <= 0 {
		s.flushLocked()
	} else if !s.isFlushScheduled {
		s.isFlushScheduled = true
		time.AfterFunc(delay, s.flush)
	}
}

// queueConfirmReply leaves m for receive to flush at the end of the received frame.
func (s *stream) queueConfirmReply(m message) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pending = appendMessage(s.pending, m, 0)
}

func (s *stream) flush() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isFlushScheduled = false
	s.flushLocked()
}

// flushLocked releases the mutex during each write.
func (s *stream) flushLocked() {
	if s.isWriting {
		return
	}
	s.isWriting = true
	for len(s.pending) > 0 {
		s.pending, s.writeBuffer = s.writeBuffer[:0], s.pending
		s.lastWriteTime = time.Now()
		s.mutex.Unlock()
		_, _ = s.connection.Write(s.writeBuffer) // The generator counts the unanswered calls as failed.
		s.mutex.Lock()
	}
	s.isWriting = false
}

// receiveMessages passes each message to handle until the connection fails.
func (s *stream) receiveMessages(handle func(message)) {
	defer s.connection.Close()
	reader := bufio.NewReaderSize(s.connection, 64<<10)
	var header [headerSize]byte
	hasQueuedReply := false
	for {
		if _, err := io.ReadFull(reader, header[:]); err != nil {
			return
		}
		m, payloadSize := decodeHeader(&header)
		if _, err := reader.Discard(payloadSize); err != nil {
			return
		}
		handle(m)
		hasQueuedReply = hasQueuedReply || m.kind == kindConfirm
		if hasQueuedReply && reader.Buffered() == 0 {
			hasQueuedReply = false
			s.flush()
		}
	}
}
