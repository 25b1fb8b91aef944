package transport

import "time"

// maxDelayedMessageCount is the batch size beyond which a delay saves little.
const maxDelayedMessageCount = 64

// delayedFlush is the deadline of the messages that SendWithin has queued.
type delayedFlush struct {
	timer *time.Timer
	// messageCount is reset by every frame. deadline is valid while it is positive.
	messageCount int
	deadline     time.Time
}

// SendWithin is like Send, but lets message wait up to delay for another frame to carry it.
func (s *Stream) SendWithin(message Message, delay time.Duration) error {
	size, deadline := message.SizeVT(), time.Now().Add(delay)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.queueLocked(message, size); err != nil {
		return err
	}
	flush := &s.delayedFlush
	switch flush.messageCount++; {
	case flush.messageCount >= maxDelayedMessageCount || len(s.queue) >= maxHeldFrameSize:
		s.wakeWriterLocked()
	case flush.timer == nil:
		flush.deadline, flush.timer = deadline, time.AfterFunc(delay, s.Flush)
	case flush.messageCount == 1 || deadline.Before(flush.deadline):
		flush.deadline = deadline
		flush.timer.Reset(delay)
	}
	return nil
}

func (f *delayedFlush) cancel() {
	if f.messageCount > 0 && f.timer != nil {
		f.timer.Stop()
	}
	f.messageCount = 0
}
