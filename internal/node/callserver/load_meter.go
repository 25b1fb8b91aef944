package callserver

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A replica is busy once its calls have cost maxBurstPerCore more than hotCostPerCore per second, both
	// in lookups per core. The allowance for a burst ignores the calls that a stall has delayed.
	hotCostPerCore  = 1000
	maxBurstPerCore = 200
	// A busy replica is hot while its calls spend hotCallDelay on the node, and for coolDownDuration afterwards.
	hotCallDelay     = 40 * time.Millisecond
	coolDownDuration = time.Second
	// The remedies cost round trips, and hide whether they are still needed. If a replica becomes hot again
	// within coolDownDuration, they are. It then stays hot while it is busy, for holdFactor times as long as the
	// time before, up to maxHoldDuration. See journal/hot-replica-hold.md.
	holdFactor      = 4
	maxHoldDuration = 64 * time.Second
	// A core needs them in any case from saturationFactor times hotCostPerCore, at about 160 µs per unbatched call.
	saturationFactor = 6
	// delayWindow is the number of calls per core over which the delay is averaged.
	delayWindow = 128
)

// loadMeter decides whether the node's replica of one cell is hot. It is safe for concurrent use.
type loadMeter struct {
	coreCount int
	// hotEndTime is nil unless the replica has been hot.
	hotEndTime atomic.Pointer[time.Time]
	// meanDelay may lose concurrent samples.
	meanDelay atomic.Int64
	// hasSaturatingCost is true while saturated is at least half full.
	hasSaturatingCost atomic.Bool

	mutex           sync.Mutex
	busy, saturated leakyBucket
	arrivalTime     time.Time
	// holdDuration counts from hotStartTime.
	hotStartTime time.Time
	holdDuration time.Duration
}

// leakyBucket holds the cost per core beyond hotCostPerCore, up to maxBurstPerCore.
type leakyBucket float64

func (b *leakyBucket) addCost(costPerCore float64, elapsed time.Duration) (isFull bool) {
	*b = leakyBucket(min(max(float64(*b)-hotCostPerCore*elapsed.Seconds(), 0)+costPerCore, maxBurstPerCore))
	return *b == maxBurstPerCore
}

func (m *loadMeter) isHot(now time.Time) bool {
	endTime := m.hotEndTime.Load()
	return endTime != nil && now.Before(*endTime)
}

// recordArrival counts calls of the given total cost.
func (m *loadMeter) recordArrival(cost int, now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	costPerCore, elapsed := float64(cost)/float64(m.coreCount), now.Sub(m.arrivalTime)
	isBusy := m.busy.addCost(costPerCore, elapsed)
	isSaturated := m.saturated.addCost(costPerCore/saturationFactor, elapsed)
	m.arrivalTime = now
	m.hasSaturatingCost.Store(m.saturated >= maxBurstPerCore/2)
	isSlow := time.Duration(m.meanDelay.Load()) > hotCallDelay
	isHeld := isSaturated || now.Sub(m.hotStartTime) < m.holdDuration-coolDownDuration
	switch isHot := m.isHot(now); {
	case !isBusy:
		return
	case isSlow && !isHot:
		m.startHoldLocked(now)
	case !isSlow && (!isHot || !isHeld):
		return
	}
	m.hotEndTime.Store(new(now.Add(coolDownDuration)))
}

func (m *loadMeter) startHoldLocked(now time.Time) {
	holdDuration := coolDownDuration
	if wasJustHot := m.isHot(now.Add(-coolDownDuration)); wasJustHot {
		holdDuration = min(holdFactor*m.holdDuration, maxHoldDuration)
	}
	m.hotStartTime, m.holdDuration = now, holdDuration
}

// recordDelay takes the time from the arrival of a call to its reply.
func (m *loadMeter) recordDelay(delay time.Duration) {
	mean := m.meanDelay.Load()
	m.meanDelay.Store(mean + (int64(delay)-mean)/int64(delayWindow*m.coreCount))
}
