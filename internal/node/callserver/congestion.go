package callserver

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
)

const (
	congestionPeriod = 100 * time.Millisecond
	// A node is congested if its goroutines wait for a processor for longer, on average, than
	// maxSchedulingDelay plus the frame interval divided by intervalToDelayRatio.
	// The second term keeps a long interval for a node that would otherwise fall behind.
	maxSchedulingDelay   = 1500 * time.Microsecond
	intervalToDelayRatio = 32
	// Up to cheapFrameRate per second and processor, frames are not the cause of congestion.
	cheapFrameRate = 400

	// The frame interval grows with the excess of the scheduling delay, so one
	// preemption barely changes it, and an overload takes it to the maximum in a few
	// periods. It shrinks slowly while the node is busy, because a node that falls
	// behind gets slower.
	minFrameInterval    = time.Millisecond
	maxFrameInterval    = 100 * time.Millisecond
	frameIntervalGain   = 2
	busyDecayDivisor    = 64
	idleDecayDivisor    = 16
	idleSchedulingDelay = maxSchedulingDelay / 8
)

// congestionControl chooses the interval that clients leave between their frames.
//
// With dozens of clients nearly every call has a packet of its own in each
// direction, and the packets cost more than the call. A backlog on the node does
// not change that, because consecutive calls belong to different connections. So a
// congested node has the calls wait at the clients, where they form batches.
// See journal/congestion.md.
type congestionControl struct {
	frameInterval atomic.Int64

	mutex      sync.Mutex
	period     framePeriod
	scheduling schedulingGauge
}

type framePeriod struct {
	startTime                   time.Time
	frameCount, connectionCount int
}

func (c *congestionControl) getFrameInterval() time.Duration {
	return time.Duration(c.frameInterval.Load())
}

// recordFrame counts a frame of a connection whose previous one arrived at previousTime.
func (c *congestionControl) recordFrame(previousTime, now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now.Sub(c.period.startTime) >= congestionPeriod {
		interval := c.period.adjustInterval(c.getFrameInterval(), c.scheduling.takeMeanDelay(), runtime.GOMAXPROCS(0), now)
		c.frameInterval.Store(int64(interval))
		c.period = framePeriod{startTime: now}
	}
	c.period.frameCount++
	if previousTime.Before(c.period.startTime) {
		c.period.connectionCount++
	}
}

// adjustInterval returns the frame interval that follows a period that ends now.
func (p framePeriod) adjustInterval(interval, schedulingDelay time.Duration, processorCount int, now time.Time) time.Duration {
	cheapSpacing := time.Second / time.Duration(cheapFrameRate*processorCount)
	isCongested := schedulingDelay > maxSchedulingDelay+interval/intervalToDelayRatio
	switch {
	case isCongested && time.Duration(p.frameCount)*cheapSpacing > now.Sub(p.startTime):
		interval = max(interval, minFrameInterval)
		interval += min(frameIntervalGain*(schedulingDelay-maxSchedulingDelay), max(interval, schedulingDelay))
	case schedulingDelay < idleSchedulingDelay:
		interval -= interval / idleDecayDivisor
	default:
		interval -= interval / busyDecayDivisor
	}
	interval = min(interval, time.Duration(p.connectionCount)*cheapSpacing, maxFrameInterval)
	if interval < minFrameInterval {
		return 0
	}
	return interval
}

// schedulingGauge reads the runtime's histogram of the time that goroutines are runnable.
type schedulingGauge struct {
	samples                   [1]metrics.Sample
	totalCount, totalDuration float64
}

// takeMeanDelay returns the mean since the previous call.
func (g *schedulingGauge) takeMeanDelay() time.Duration {
	g.samples[0].Name = "/sched/latencies:seconds"
	metrics.Read(g.samples[:])
	histogram := g.samples[0].Value.Float64Histogram()
	var count, duration float64
	for i, bucketCount := range histogram.Counts {
		count += float64(bucketCount)
		duration += float64(bucketCount) * max(histogram.Buckets[i], 0) * float64(time.Second)
	}
	mean := (duration - g.totalDuration) / max(count-g.totalCount, 1)
	g.totalCount, g.totalDuration = count, duration
	return time.Duration(mean)
}
