package scheduling

import (
	"sync"
	"time"
)

// DutyCycleLimiter is a token bucket whose tokens are time, and which is charged after
// the activity, when its duration is known. It is safe for concurrent use.
type DutyCycleLimiter struct {
	share float64
	burst time.Duration

	mutex sync.Mutex
	// nextAllowedTime is the time at which the charged durations equal share of the elapsed time.
	nextAllowedTime time.Time
}

// NewDutyCycleLimiter returns a limiter for an activity that may take share of the time,
// and exceed that by burst. share is in (0, 1].
func NewDutyCycleLimiter(share float64, burst time.Duration) *DutyCycleLimiter {
	return &DutyCycleLimiter{share: share, burst: burst}
}

// Allows reports whether the activity may start at now.
func (l *DutyCycleLimiter) Allows(now time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.nextAllowedTime.Before(now.Add(l.computeRefillDuration(l.burst)))
}

// Charge accounts for one run of the activity.
func (l *DutyCycleLimiter) Charge(startTime, endTime time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.nextAllowedTime.Before(startTime) {
		l.nextAllowedTime = startTime
	}
	l.nextAllowedTime = l.nextAllowedTime.Add(l.computeRefillDuration(endTime.Sub(startTime)))
}

func (l *DutyCycleLimiter) computeRefillDuration(activity time.Duration) time.Duration {
	return time.Duration(float64(activity) / l.share)
}
