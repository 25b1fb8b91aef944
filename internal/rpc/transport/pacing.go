package transport

import "time"

const (
	// Paced frames are a third of the reply time apart, and at most maxFrameInterval.
	framesPerReplyTime = 3
	maxFrameInterval   = 50 * time.Millisecond
)

// framePacer spaces the frames to a peer that is short of CPU. A sender that only waited for the
// peer's answers, as frameWindow does, would fill all of its idle time with packets.
type framePacer struct {
	// frameTime is when the last paced frame was released, or when the held one will be.
	frameTime time.Time
	// isHolding is true while every queued message waits for frameTime.
	isHolding bool
}

func (p *framePacer) containsFrame(frame []byte) bool {
	return p.isHolding && len(frame) < maxHeldFrameSize
}

// SendPaced is Send, except that message waits for others if it closely follows a paced frame.
// replyTime is the peer's recent latency, including that wait. Any other message ends the wait.
func (s *Stream) SendPaced(message Message, replyTime time.Duration) error {
	size := message.SizeVT()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// Under the mutex, a frameTime after now proves that its releaseFrame is still to run.
	now := time.Now()
	mayHold := len(s.queue) == 0 || s.pacer.isHolding
	err := s.queueLocked(message, size)
	if !s.pacer.frameTime.After(now) {
		delay := max(min(replyTime/framesPerReplyTime, maxFrameInterval)-now.Sub(s.pacer.frameTime), 0)
		s.pacer.frameTime = now.Add(delay)
		if delay > 0 {
			time.AfterFunc(delay, s.releaseFrame)
		}
	}
	s.pacer.isHolding = mayHold && s.pacer.frameTime.After(now)
	s.flushLocked()
	return err
}

func (s *Stream) releaseFrame() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pacer.isHolding = false
	s.flushLocked()
}
