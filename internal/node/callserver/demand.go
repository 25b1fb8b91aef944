package callserver

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	demandInterval = 250 * time.Millisecond
	// A cell becomes busy when its calls need busyShare of the node's processors.
	// Packets, replication and compactions take about twice as much again.
	busyShare = 0.2
	// It must also have busyCostRate lookups per second and processor. With fewer, the
	// node is slow for another reason, and the followers' batches would be too small to pay.
	busyCostRate = 4000
	// It stays busy down to this fraction of either threshold.
	hysteresisFactor = 2.0 / 3
)

// demandMeter decides whether clients should send a cell's reads to its followers.
//
// It estimates the time that the leader would need for all calls, including those
// that followers answer. The decision therefore does not change its own input.
type demandMeter struct {
	busy atomic.Bool
	// arrivedCost sums estimateCost over the calls that arrived in the interval. The
	// executed calls would understate the demand on a leader that is falling behind.
	arrivedCost atomic.Int64

	mutex    sync.Mutex
	interval demandSample
}

// demandSample describes one or more batches of calls.
type demandSample struct {
	startTime time.Time
	// executionDuration includes waiting for the disk and for a processor.
	executionDuration            time.Duration
	callCount, followerReadCount int
}

// record adds a batch that has at least one call.
func (m *demandMeter) record(batch demandSample) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	sum := &m.interval
	sum.executionDuration += batch.executionDuration
	sum.callCount += batch.callCount
	sum.followerReadCount += batch.followerReadCount
	endTime := batch.startTime.Add(batch.executionDuration)
	elapsed := endTime.Sub(sum.startTime)
	if elapsed < demandInterval {
		return
	}
	scale := float64(sum.callCount+sum.followerReadCount) / float64(sum.callCount) / elapsed.Seconds() / float64(runtime.GOMAXPROCS(0))
	relativeDemand := scale * min(sum.executionDuration.Seconds()/busyShare, float64(m.arrivedCost.Swap(0))/busyCostRate)
	m.busy.Store(relativeDemand > 1 || relativeDemand > hysteresisFactor && m.busy.Load())
	*sum = demandSample{startTime: endTime}
}
