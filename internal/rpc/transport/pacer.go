package transport

import "time"

// framePacer spaces the frames of a busy stream.
type framePacer struct {
	timer    *time.Timer
	interval time.Duration
}

// SetFrameInterval makes a busy stream with a frame window send one frame per
// interval instead of one per round trip. An interval of 0 ends that.
func (s *Stream) SetFrameInterval(interval time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pacer.interval = interval
}

// startPauseLocked reports whether the next frame must wait for endPause.
func (s *Stream) startPauseLocked() bool {
	switch pacer := &s.pacer; {
	case pacer.interval == 0 || !s.window.isBusy():
		return false
	case pacer.timer == nil:
		pacer.timer = time.AfterFunc(pacer.interval, s.endPause)
	default:
		pacer.timer.Reset(pacer.interval)
	}
	return true
}

func (s *Stream) endPause() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.window.paused = false
	s.flushLocked()
}
