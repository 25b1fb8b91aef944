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
	// Packets, replication and compactions take about twice as much again. It stays
	// busy down to idleShare, because larger batches make calls cheaper.
	busyShare = 0.2
	idleShare = busyShare / 2
)

// demandMeter decides whether clients should send a cell's reads to its followers.
//
// It estimates the time that the leader would need for all calls, including those
// that followers answer. The decision therefore does not change its own input.
type demandMeter struct {
	busy atomic.Bool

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
	demand := sum.executionDuration.Seconds() * float64(sum.callCount+sum.followerReadCount) / float64(sum.callCount)
	share := demand / elapsed.Seconds() / float64(runtime.GOMAXPROCS(0))
	m.busy.Store(share > busyShare || share > idleShare && m.busy.Load())
	*sum = demandSample{startTime: endTime}
}
