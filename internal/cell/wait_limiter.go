package cell

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	// So many calls of a bucket may wait for a round until their timeout. A mutation gets its result only by waiting.
	maxLongReadCount     = 16
	maxLongMutationCount = 256
	// The others wait only until the bucket's rounds have made no progress for maxRoundStall.
	maxRoundStall = 250 * time.Millisecond
)

// waitLimiter limits the calls that wait for a lost partition. Each counts among the active calls of its account, in
// the client and in the node, which the account's other buckets need. A refused call waits in neither.
// It is safe for concurrent use.
type waitLimiter struct {
	maxLongWaitCount int
	// hasWaits spares the calls of other buckets the mutex while buckets is empty.
	hasWaits atomic.Bool

	mutex   sync.Mutex
	buckets map[routing.Key]*bucketWaits
}

type bucketWaits struct {
	callCount, longWaitCount int
	// progressTime is when the first call has arrived, or the last round has succeeded.
	progressTime time.Time
}

func newWaitLimiter(maxLongWaitCount int) *waitLimiter {
	return &waitLimiter{maxLongWaitCount: maxLongWaitCount, buckets: map[routing.Key]*bucketWaits{}}
}

// isStalled reports whether a further call of the bucket would not wait at all.
func (l *waitLimiter) isStalled(key routing.Key) bool {
	if !l.hasWaits.Load() {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	waits := l.buckets[key]
	return waits != nil && waits.longWaitCount == l.maxLongWaitCount && time.Since(waits.progressTime) >= maxRoundStall
}

// beginWait returns the deadline of a wait, which is requested for a long one, and the function that ends it.
func (l *waitLimiter) beginWait(key routing.Key, requested time.Time) (deadline time.Time, end func(succeeded bool)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	waits := l.buckets[key]
	if waits == nil {
		waits = &bucketWaits{progressTime: time.Now()}
		l.buckets[key] = waits
		l.hasWaits.Store(true)
	}
	deadline, longWaitCount := requested, 1
	if waits.longWaitCount == l.maxLongWaitCount {
		deadline, longWaitCount = waits.progressTime.Add(maxRoundStall), 0
	}
	waits.callCount++
	waits.longWaitCount += longWaitCount
	return deadline, func(succeeded bool) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if waits.longWaitCount -= longWaitCount; succeeded {
			waits.progressTime = time.Now()
		}
		if waits.callCount--; waits.callCount == 0 {
			delete(l.buckets, key)
			l.hasWaits.Store(len(l.buckets) > 0)
		}
	}
}
