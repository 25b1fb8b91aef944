package scheduling

import (
	"sync"
	"time"
)

const (
	diskWindow = 400 * time.Millisecond
	// A disk is saturated in a window if it is busy for half of it, and its reads take minSaturatedLatency.
	minSaturatedLatency = 100 * time.Millisecond
	// fullDiskQueueLength is about the number of concurrent reads that admission allows a node.
	fullDiskQueueLength = 32
	// SlowDiskLifetime is how long a disk counts as slow once its load has gone.
	SlowDiskLifetime = 2 * time.Minute
)

// DiskMeter measures the read rate of a saturated disk, and expresses it as the delay of a read in a full queue.
// The latency itself depends on the load, and so would follow a leadership from node to node. A nil DiskMeter
// reports no delay. It is safe for concurrent use. See journal/bugs/slow-read-leader.md.
type DiskMeter struct {
	mutex        sync.Mutex
	pendingCount int
	updateTime   time.Time

	// The totals count from windowStartTime.
	windowStartTime          time.Time
	busyDuration, totalDelay time.Duration
	readCount                int

	// lastSample is 0 unless the disk was saturated in the last window. So is currentDelay for the last two,
	// because a pause of the process lengthens only one.
	lastSample, currentDelay time.Duration
	// knownDelay is the last currentDelay other than 0, which was measured at knownDelayTime.
	knownDelay     time.Duration
	knownDelayTime time.Time
}

// BeginRead precedes a read that waits for the disk, and must be followed by EndRead.
func (m *DiskMeter) BeginRead() {
	m.update(func() { m.pendingCount++ })
}

// EndRead follows the read, also if that has failed.
func (m *DiskMeter) EndRead() {
	m.update(func() { m.pendingCount, m.readCount = m.pendingCount-1, m.readCount+1 })
}

// GetCurrentDelay returns 0 unless the disk is saturated.
func (m *DiskMeter) GetCurrentDelay() (delay time.Duration) {
	m.update(func() { delay = m.currentDelay })
	return delay
}

// GetKnownDelay returns the delay of the disk when it was last saturated, or 0 if that was long ago.
func (m *DiskMeter) GetKnownDelay() (delay time.Duration) {
	m.update(func() { delay = m.knownDelay })
	return delay
}

// update brings the totals up to date, and then calls access under the mutex.
func (m *DiskMeter) update(access func()) {
	if m == nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	if elapsed := now.Sub(m.updateTime); m.pendingCount > 0 {
		m.busyDuration += elapsed
		m.totalDelay += elapsed * time.Duration(m.pendingCount)
	}
	m.updateTime = now
	if now.Sub(m.windowStartTime) >= diskWindow {
		m.endWindowLocked(now)
	}
	access()
}

func (m *DiskMeter) endWindowLocked(now time.Time) {
	var sample time.Duration
	elapsed, readCount := now.Sub(m.windowStartTime), time.Duration(max(m.readCount, 1))
	if m.busyDuration >= elapsed/2 && m.totalDelay/readCount >= minSaturatedLatency {
		sample = fullDiskQueueLength * m.busyDuration / readCount
	}
	m.lastSample, m.currentDelay = sample, min(m.lastSample, sample)
	switch {
	case m.currentDelay > 0:
		m.knownDelay, m.knownDelayTime = m.currentDelay, now
	case now.Sub(m.knownDelayTime) > SlowDiskLifetime:
		m.knownDelay = 0
	case sample == 0 && m.knownDelay/fullDiskQueueLength*time.Duration(m.readCount) > 2*elapsed:
		m.knownDelay = 0 // The disk has served twice its known rate.
	}
	m.windowStartTime, m.busyDuration, m.totalDelay, m.readCount = now, 0, 0, 0
}
