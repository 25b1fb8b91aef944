package admission

import (
	"maps"
	"time"
)

const (
	// In a lasting overload, a call may wait for maxQueueDelay behind those of its own account.
	maxQueueDelay = 250 * time.Millisecond
	// The limit is initialQueueDelay until a call is refused. It then falls linearly over catchUpDuration.
	initialQueueDelay = 3500 * time.Millisecond
	catchUpDuration   = 15 * time.Second
	// An overload has ended once no call has been refused for overloadLifetime.
	overloadLifetime = 5 * time.Second
	// maxGrowthFactor bounds the measured growth, which is arbitrarily fast during a stall and does not
	// predict the later wait.
	maxGrowthFactor = 4
)

// backlog describes the queued calls of one account.
type backlog struct {
	oldestWait time.Duration
	// growthFactor is the length of the queue, relative to that when the oldest call entered it.
	growthFactor float64
}

// estimateDelay returns the wait of a new call. oldestWait alone would stay above the
// limit until a long queue had drained completely, and would notice a flood late.
func (b backlog) estimateDelay(growthLimit float64) time.Duration {
	return time.Duration(float64(b.oldestWait) * min(b.growthFactor, growthLimit))
}

// delayLimit decides how long a call may wait in the queue of a cell.
//
// A stall, an election, cold caches or the copy of a replica leave a backlog that drains by itself.
// Refusals would spread it unevenly over the clients, and fail calls that the queue would serve in time.
// At first it looks the same as an overload, so the limit depends on how long refusals have lasted.
// See journal/admission.md.
type delayLimit struct {
	overloadStartTime, overloadEndTime time.Time
}

// admitCall reports whether a call that arrives now may wait behind queued.
func (l *delayLimit) admitCall(queued backlog, now, expiryTime time.Time) bool {
	if queued.estimateDelay(1) <= maxQueueDelay {
		return true
	}
	if now.After(l.overloadEndTime) {
		l.overloadStartTime = now
	}
	remainingFraction := 1 - now.Sub(l.overloadStartTime).Seconds()/catchUpDuration.Seconds()
	limit := min(time.Duration(remainingFraction*float64(initialQueueDelay)), expiryTime.Sub(now)*3/4)
	if queued.estimateDelay(maxGrowthFactor) < limit {
		return true
	}
	l.overloadEndTime = now.Add(overloadLifetime)
	return false
}

// recordOverload lowers the limit to maxQueueDelay at once.
func (l *delayLimit) recordOverload(now time.Time) {
	l.overloadStartTime, l.overloadEndTime = now.Add(-catchUpDuration), now.Add(overloadLifetime)
}

// delayLimits holds the limit that all accounts of a cell share. A refusal that only the timeout of
// its call causes says nothing about the cell, and so lowers only a limit of that account.
type delayLimits struct {
	shared    delayLimit
	byAccount map[string]delayLimit
	// pruneTime is when byAccount is next searched for overloads that have ended.
	pruneTime time.Time
}

func (l *delayLimits) admitCall(account string, queued backlog, now, expiryTime time.Time) bool {
	if !l.shared.admitCall(queued, now, now.Add(2*initialQueueDelay)) {
		return false
	}
	own := l.byAccount[account]
	if own.admitCall(queued, now, expiryTime) {
		return true
	}
	if l.byAccount == nil {
		l.byAccount = make(map[string]delayLimit)
	}
	if now.After(l.pruneTime) {
		l.pruneTime = now.Add(overloadLifetime)
		maps.DeleteFunc(l.byAccount, func(_ string, limit delayLimit) bool { return now.After(limit.overloadEndTime) })
	}
	l.byAccount[account] = own
	return false
}
