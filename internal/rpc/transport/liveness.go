package transport

import (
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
)

// liveness detects a peer that has stopped without closing its connection.
// TCP alone takes minutes to do so, and its retransmission backoff delays
// recovery from a partition by about as long as the partition lasted.
type liveness struct {
	timer        *time.Timer
	timerRunning bool
	// unansweredTime is when a message was first queued after the last bytes arrived, or zero.
	unansweredTime time.Time
	// pingTime is when EnsurePing first pinged after the last bytes arrived, or zero.
	pingTime time.Time
	// silentIntervals counts the timer's expirations since the last bytes arrived.
	silentIntervals int
	hasAnswered     bool
}

func (l *liveness) recordAnswer() {
	l.unansweredTime, l.pingTime, l.silentIntervals = time.Time{}, time.Time{}, 0
	l.hasAnswered = true
}

// HasAnswered reports whether the peer has sent anything on the stream.
func (s *Stream) HasAnswered() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.liveness.hasAnswered
}

// MaxPingDelay is the longest SilentDuration before a stream pings its peer.
const MaxPingDelay = 2 * livenessInterval

// SilentDuration returns the age of the oldest message after which the peer has sent nothing, or 0.
func (s *Stream) SilentDuration() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.liveness.unansweredTime.IsZero() {
		return 0
	}
	return time.Since(s.liveness.unansweredTime)
}

// EnsurePing pings the peer, unless that has sent nothing since an earlier call. It returns the age of
// the unanswered ping, which unlike SilentDuration excludes the time that the peer needs for a request.
func (s *Stream) EnsurePing() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.liveness.pingTime.IsZero() {
		s.liveness.pingTime = time.Now()
		s.expectAnswerLocked()
		s.queuePingLocked()
	}
	return time.Since(s.liveness.pingTime)
}

// IsAcknowledged reports whether the peer's kernel is known to acknowledge the stream's packets, which
// it does however slow its process is. That is known only for a TCP stream with a loop, on Linux.
func (s *Stream) IsAcknowledged() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.link == nil {
		return false
	}
	conn, ok := s.link.output.wire.(interface{ isAcknowledged() bool })
	return ok && conn.isAcknowledged()
}

func (s *Stream) queuePingLocked() {
	s.queue = appendRecordHeader(s.queue, recordPing, 0)
	s.wakeWriterLocked()
}

func (s *Stream) expectAnswerLocked() {
	l := &s.liveness
	if l.unansweredTime.IsZero() {
		l.unansweredTime = time.Now()
	}
	if l.timerRunning {
		return
	}
	l.timerRunning = true
	delay := concurrent.GetDelayUntilTick(livenessInterval)
	if l.timer == nil {
		l.timer = time.AfterFunc(delay, s.checkLiveness)
	} else {
		l.timer.Reset(delay)
	}
}

func (s *Stream) checkLiveness() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	l := &s.liveness
	if l.unansweredTime.IsZero() || s.err != nil {
		l.timerRunning = false
		return
	}
	// Connecting has its own timeouts, and a busy reader is not the peer's fault.
	if s.link != nil && !s.receiving {
		l.silentIntervals++
	}
	switch l.silentIntervals {
	case 2: // The first interval can have started before the last bytes arrived.
		s.queuePingLocked()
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
