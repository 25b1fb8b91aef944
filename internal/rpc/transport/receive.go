package transport

import (
	"errors"
	"fmt"
	"time"

	"github.com/vokara/cellindex/internal/base/scheduling"
)

// maxReadsPerTask keeps a peer that sends without a pause from occupying the loop.
const maxReadsPerTask = 8

// Receiver consumes the messages of a Stream.
type Receiver interface {
	// Receive handles the messages that arrived together, in order. Their bytes are
	// valid until it returns. Messages sent on stream meanwhile leave in one frame.
	// An error closes the stream. On a stream with a loop, it must not block.
	Receive(stream *Stream, messages [][]byte) error
	// Closed is called once, after the last Receive, with the cause.
	Closed(stream *Stream, err error)
}

// startReading passes input to the receiver, and closes the result once that has failed. It reads
// in tasks of the loop if that can watch established, and otherwise on a goroutine.
func (s *Stream) startReading(established *socket) <-chan struct{} {
	done := make(chan struct{})
	finish := func(err error) {
		s.fail(err)
		close(done)
	}
	if conn, ok := established.output.wire.(watchableConn); ok && s.readLoop.CanWatch() {
		s.readOnLoop(established, conn, finish)
		return done
	}
	go func() {
		var err error
		for err == nil {
			err = s.readMessages()
		}
		finish(err)
	}()
	return done
}

func (s *Stream) readOnLoop(established *socket, conn watchableConn, finish func(error)) {
	var watch *scheduling.Watch
	isFinished := false
	watched, err := conn.moveToLoop(s.readLoop, func() {
		if isFinished {
			return
		}
		var err error
		for i := 0; i < maxReadsPerTask && err == nil; i++ {
			err = s.readMessages()
		}
		if err == nil {
			watch.Trigger()
		} else if isFinished = !errors.Is(err, errWouldBlock); isFinished {
			finish(err)
		}
	})
	if err != nil {
		finish(err)
		return
	}
	established.output.wire, watch = watched, watched.getWatch()
	if err := watch.Start(); err != nil {
		s.fail(err)
	}
	watch.Trigger() // crypto/tls may have buffered input during the handshake.
}

// readMessages reads once, and handles the records that are then complete.
func (s *Stream) readMessages() error {
	err := s.records.fill()
	if err != nil {
		return err
	}
	s.beginReceive()
	defer s.endReceive()
	if s.messages, err = s.parseRecords(s.messages[:0]); err == nil && len(s.messages) > 0 {
		err = s.receiver.Receive(s, s.messages)
		clear(s.messages)
	}
	return err
}

func (s *Stream) beginReceive() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.receiving = true
	s.idleDuration += time.Since(s.idleStartTime)
	s.window.recordAnswer()
	s.liveness.recordAnswer()
}

func (s *Stream) endReceive() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.receiving, s.idleStartTime = false, time.Now()
	s.flushLocked()
}

// GetReaderIdleDuration returns the total time for which the stream's reader has waited for input.
// It hardly grows while the input waits for the Receiver.
func (s *Stream) GetReaderIdleDuration() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.receiving {
		return s.idleDuration
	}
	return s.idleDuration + time.Since(s.idleStartTime)
}

// getReceiveTime returns when the latest Receive ended, or when the stream was created.
func (s *Stream) getReceiveTime() time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.idleStartTime
}

// parseRecords appends the buffered messages to messages and handles all other records.
func (s *Stream) parseRecords(messages [][]byte) ([][]byte, error) {
	for {
		kind, payload, err := s.records.next()
		switch kind {
		case 0:
			return messages, err
		case recordMessage:
			messages = append(messages, payload)
		case recordPing:
			s.queuePong()
		case recordPong:
		case recordRefusal:
			return nil, &RefusedError{Reason: string(payload)}
		default:
			return nil, fmt.Errorf("record has unexpected kind %d", kind)
		}
	}
}
