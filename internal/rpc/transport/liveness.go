package transport

import "time"

// liveness detects a peer that has stopped without closing its connection.
// TCP alone takes minutes to do so, and its retransmission backoff delays
// recovery from a partition by about as long as the partition lasted.
type liveness struct {
	timer        *time.Timer
	timerRunning bool
	// unanswered is true if a message was queued after the last bytes arrived.
	unanswered bool
	// silentIntervals counts the timer's expirations since the last bytes arrived.
	silentIntervals int
}

func (l *liveness) recordAnswer() {
	l.unanswered, l.silentIntervals = false, 0
}

func (s *Stream) expectAnswerLocked() {
	l := &s.liveness
	l.unanswered = true
	if l.timerRunning {
		return
	}
	l.timerRunning = true
	if l.timer == nil {
		l.timer = time.AfterFunc(livenessInterval, s.checkLiveness)
	} else {
		l.timer.Reset(livenessInterval)
	}
}

func (s *Stream) checkLiveness() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	l := &s.liveness
	if !l.unanswered || s.err != nil {
		l.timerRunning = false
		return
	}
	// Connecting has its own timeouts, and a busy reader is not the peer's fault.
	if s.link != nil && !s.receiving {
		l.silentIntervals++
	}
	switch l.silentIntervals {
	case 2: // The first interval can have started before the last bytes arrived.
		s.queue = appendRecordHeader(s.queue, recordPing, 0)
		s.wakeWriterLocked()
	case maxSilentIntervals:
		s.failLocked(ErrPeerSilent)
		return
	}
	l.timer.Reset(livenessInterval)
}

func (s *Stream) queuePong() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// Any record answers a ping.
	if len(s.queue) == 0 {
		s.queue = appendRecordHeader(s.queue, recordPong, 0)
	}
}

func (s *Stream) stopLivenessTimer() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.liveness.timer != nil {
		s.liveness.timer.Stop()
	}
}
