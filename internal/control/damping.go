package control

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// backoffResetFactor times its delay without an action returns a key to minDelay.
const backoffResetFactor = 4

// backoff doubles the delay between the actions on one key. However wrong a
// prediction is, the oscillation that it causes slows to one action per maxDelay.
type backoff[Key comparable] struct {
	minDelay, maxDelay time.Duration
	lastActions        map[Key]delayedAction
}

type delayedAction struct {
	time  time.Time
	delay time.Duration
}

func newBackoff[Key comparable](minDelay, maxDelay time.Duration) backoff[Key] {
	return backoff[Key]{minDelay, maxDelay, map[Key]delayedAction{}}
}

func (b backoff[Key]) isDelayed(key Key) bool {
	last := b.lastActions[key]
	return time.Since(last.time) < last.delay
}

// clearActionBefore forgets the last action on key if it precedes limit.
func (b backoff[Key]) clearActionBefore(key Key, limit time.Time) {
	if b.lastActions[key].time.Before(limit) {
		delete(b.lastActions, key)
	}
}

func (b backoff[Key]) recordAction(key Key) {
	maps.DeleteFunc(b.lastActions, func(_ Key, last delayedAction) bool {
		return time.Since(last.time) > max(backoffResetFactor*last.delay, time.Minute)
	})
	delay := min(max(2*b.lastActions[key].delay, b.minDelay), b.maxDelay)
	b.lastActions[key] = delayedAction{time.Now(), delay}
}

// conditionTimer holds the time since which a condition has been true for each key.
type conditionTimer[Key comparable] struct{ startTimes map[Key]time.Time }

// recordKeys records the keys for which the condition is true now.
func (t *conditionTimer[Key]) recordKeys(keys []Key) {
	previous := t.startTimes
	t.startTimes = make(map[Key]time.Time, len(keys))
	for _, key := range keys {
		t.startTimes[key] = cmp.Or(previous[key], time.Now())
	}
}

// getDuration requires a key of the last recordKeys.
func (t *conditionTimer[Key]) getDuration(key Key) time.Duration {
	return time.Since(t.startTimes[key])
}

// filterSustained calls recordKeys, and returns the keys that every call for period has had.
func (t *conditionTimer[Key]) filterSustained(keys []Key, period time.Duration) []Key {
	t.recordKeys(keys)
	return slices.DeleteFunc(keys, func(key Key) bool { return t.getDuration(key) < period })
}
