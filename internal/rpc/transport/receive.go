package transport

import "fmt"

// Receiver consumes the messages of a Stream.
type Receiver interface {
	// Receive handles the messages that arrived together, in order, on the
	// goroutine that reads the stream. Their bytes are valid until it returns.
	// Messages sent on stream meanwhile leave in one frame when it returns.
	// An error closes the stream.
	Receive(stream *Stream, messages [][]byte) error
	// Closed is called once, after the last Receive, with the cause.
	Closed(stream *Stream, err error)
}

// readMessages is the body of the reader goroutine.
func (s *Stream) readMessages() error {
	var messages [][]byte
	for {
		err := s.records.fill()
		if err != nil {
			return err
		}
		s.beginReceive()
		if messages, err = s.parseRecords(messages[:0]); err == nil && len(messages) > 0 {
			err = s.receiver.Receive(s, messages)
			clear(messages)
		}
		s.endReceive()
		if err != nil {
			return err
		}
	}
}

func (s *Stream) beginReceive() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.receiving = true
	s.window.recordAnswer()
	s.liveness.recordAnswer()
}

func (s *Stream) endReceive() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.receiving = false
	s.flushLocked()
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
