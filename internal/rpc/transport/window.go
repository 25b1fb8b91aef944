package transport

// maxHeldFrameSize is the size beyond which further batching saves nothing, and
// holding a frame would only limit bandwidth.
const maxHeldFrameSize = 32 << 10

// frameWindow batches without a timer, like Nagle's algorithm: a busy stream
// holds its next frame until the peer has sent anything. The frame that closes
// the window ends with a ping, so the wait is one round trip at most, however
// long the peer takes to answer the messages themselves.
//
// A stream is busy once it sends a second frame without an answer, and for as
// long as messages arrive while the window is closed. Sparse traffic therefore
// sees neither a delay nor a ping.
type frameWindow struct {
	enabled bool
	// unanswered and closed are reset whenever bytes arrive.
	unanswered, closed bool
	// delayed is true if the queue holds a message that met a closed window.
	delayed bool
}

// EnableFrameWindow limits a busy stream to one frame in flight. That saves
// system calls and packets at both ends, and delays a message by up to a round trip.
func (s *Stream) EnableFrameWindow() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.window.enabled = true
}

func (w *frameWindow) holds(frame []byte) bool {
	return w.closed && len(frame) < maxHeldFrameSize
}

func (w *frameWindow) isBusy() bool { return w.unanswered || w.delayed }

func (w *frameWindow) recordMessage() { w.delayed = w.delayed || w.closed }

func (w *frameWindow) recordAnswer() { w.unanswered, w.closed = false, false }

// recordFrame returns frame, with a ping if it closes the window.
func (w *frameWindow) recordFrame(frame []byte) []byte {
	if hasPayload := len(frame) > recordHeaderSize; !w.enabled || !hasPayload {
		return frame
	}
	w.closed = w.isBusy()
	w.unanswered, w.delayed = true, false
	if w.closed {
		return appendRecordHeader(frame, recordPing, 0)
	}
	return frame
}
