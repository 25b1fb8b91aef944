package transport

import "time"

const (
	// A frame of maxPacedFrameSize already spreads the cost of a packet over many messages.
	maxPacedFrameSize = 2 << 10

	// The pause after a frame is pauseRatio times the queueing delay beyond
	// toleratedQueueingDelay, and at most maxPause.
	toleratedQueueingDelay = 2 * time.Millisecond
	pauseRatio             = 4
	maxPause               = 32 * time.Millisecond

	queueingSampleInterval = 50 * time.Millisecond
)

// framePacer spaces the small frames of a busy stream while its path is congested.
//
// One frame per round trip is still one packet per call when a node has dozens
// of clients, and a node whose cores are busy with packets answers late. Its
// clients see that as queueing delay and send fewer, larger frames, which frees
// the cores. Without queueing delay there is no pause.
type framePacer struct {
	timer      *time.Timer
	pause      time.Duration
	sampleTime time.Time
}

// startPauseLocked reports whether the next frame must wait for endPause.
func (s *Stream) startPauseLocked() bool {
	pacer := &s.pacer
	if !s.window.isBusy() || len(s.queue) >= maxPacedFrameSize {
		return false
	}
	if now := time.Now(); now.Sub(pacer.sampleTime) >= queueingSampleInterval {
		pacer.sampleTime = now
		pacer.pause = min(pauseRatio*(s.link.getQueueingDelay()-toleratedQueueingDelay), maxPause)
	}
	switch {
	case pacer.pause <= 0:
		return false
	case pacer.timer == nil:
		pacer.timer = time.AfterFunc(pacer.pause, s.endPause)
	default:
		pacer.timer.Reset(pacer.pause)
	}
	return true
}

func (s *Stream) endPause() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.window.paused = false
	s.flushLocked()
}
