package callserver

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// loadWindow is short, because a backlog of packets grows faster than the time that passes.
	loadWindow = 50 * time.Millisecond
	// A replica becomes hot when its calls cost over hotCostPerCore lookups per second and core, and spend over
	// hotCallDelay on the node. Twice the delay makes up for half of the cost. The remedies remove the
	// delay but not its cause, so the cost alone keeps it hot, each time for coolDownDuration.
	hotCostPerCore   = 1000
	hotCallDelay     = 30 * time.Millisecond
	coolDownDuration = 800 * time.Millisecond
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
	meanDelay := m.totalDelay / time.Duration(m.callCount)
	if costPerCore > hotCostPerCore && (meanDelay > hotCallDelay || m.isHot(now)) ||
		costPerCore > hotCostPerCore/2 && meanDelay > 2*hotCallDelay {
		m.hotEndTime.Store(new(now.Add(coolDownDuration)))
	}
	m.windowStartTime, m.callCount, m.cost, m.totalDelay = now, 0, 0, 0
}
