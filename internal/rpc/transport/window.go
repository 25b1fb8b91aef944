package transport

// maxHeldFrameSize is the size beyond which further batching saves nothing, and
// holding a frame would only limit bandwidth.
const maxHeldFrameSize = 32 << 10

// maxUnansweredFrames is more than a client with a few calls per round trip reaches by chance.
const maxUnansweredFrames = 3

// frameWindow batches without a timer, like Nagle's algorithm: a busy stream
// holds its next frame until the peer has sent anything. The frame that closes
// the window ends with a ping, so the wait is one round trip at most, however
// long the peer takes to answer the messages themselves.
//
// A stream is busy once it sends maxUnansweredFrames without an answer, and for as
// long as messages arrive while the window is closed. Sparse traffic therefore
// sees neither a delay nor a ping.
type frameWindow struct {
	enabled bool
	// unansweredCount and closed are reset whenever bytes arrive.
	unansweredCount int
	closed          bool
	// delayed is true if the queue holds a message that met a closed window.
	delayed bool
}

func (w *frameWindow) containsFrame(frame []byte) bool {
	return w.closed && len(frame) < maxHeldFrameSize
}

func (w *frameWindow) recordMessage() { w.delayed = w.delayed || w.closed }

func (w *frameWindow) recordAnswer() { w.unansweredCount, w.closed = 0, false }

// recordFrame returns frame, with a ping if it closes the window.
func (w *frameWindow) recordFrame(frame []byte) []byte {
	if hasPayload := len(frame) > recordHeaderSize; !w.enabled || !hasPayload {
		return frame
	}
	w.unansweredCount++
	w.closed = w.unansweredCount >= maxUnansweredFrames || w.delayed
	w.delayed = false
	if w.closed {
		return appendRecordHeader(frame, recordPing, 0)
	}
	return frame
}
