package callserver

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// loadWindow is the period over which a loadMeter averages.
	loadWindow = 250 * time.Millisecond
	// A replica becomes hot when its calls cost more than hotCostPerCore lookups per second and core,
	// and spend more than hotCallDelay on the node. It stays hot until their cost is below half
	// of that for coolDownDuration, because the remedies remove the delay but not its cause.
	hotCostPerCore   = 1000
	hotCallDelay     = 20 * time.Millisecond
	coolDownDuration = 2 * time.Second
)

// loadMeter decides whether the node's replica of one cell is hot. It is safe for concurrent use.
type loadMeter struct {
	coreCount int
	// hotEndTime is nil unless the replica has been hot.
	hotEndTime atomic.Pointer[time.Time]

	mutex           sync.Mutex
	windowStartTime time.Time
	callCount, cost int
	totalDelay      time.Duration
}

func (m *loadMeter) isHot(now time.Time) bool {
	endTime := m.hotEndTime.Load()
	return endTime != nil && now.Before(*endTime)
}

// recordCall counts a call that has spent delay on the node.
func (m *loadMeter) recordCall(cost int, delay time.Duration, now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.callCount++
	m.cost += cost
	m.totalDelay += delay
	elapsed := now.Sub(m.windowStartTime)
	if elapsed < loadWindow {
		return
	}
	costPerCore := float64(m.cost) / elapsed.Seconds() / float64(m.coreCount)
	isSlow := m.totalDelay > time.Duration(m.callCount)*hotCallDelay
	if costPerCore > hotCostPerCore && isSlow || costPerCore > hotCostPerCore/2 && m.isHot(now) {
		m.hotEndTime.Store(new(now.Add(coolDownDuration)))
	}
	m.windowStartTime, m.callCount, m.cost, m.totalDelay = now, 0, 0, 0
}
