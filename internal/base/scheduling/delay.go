package scheduling

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
)

// RecentDelay is the median of the last five samples, so a single pause does not
// change it. The zero value has five samples of 0. It is not safe for concurrent use.
type RecentDelay struct {
	samples   [5]time.Duration
	nextIndex int
	median    time.Duration
}

// Add replaces the oldest sample.
func (d *RecentDelay) Add(sample time.Duration) {
	d.samples[d.nextIndex] = sample
	d.nextIndex = (d.nextIndex + 1) % len(d.samples)
	sorted := d.samples
	slices.Sort(sorted[:])
	d.median = sorted[len(sorted)/2]
}

// Median returns the current estimate.
func (d *RecentDelay) Median() time.Duration { return d.median }

// meanSampleInterval is randomized, so that samples do not follow the period of a CPU quota.
const meanSampleInterval = 50 * time.Millisecond

// DelayMeter measures the two delays that a node adds to all its work. One is how late the
// process reacts to an event, whatever the cause: busy processors, a CPU quota, other
// processes or the hypervisor. The other is the round trip to its nearest peer, which is
// long only if its own network is slow. A nil DelayMeter reports no delay.
type DelayMeter struct {
	delay atomic.Int64

	mutex             sync.Mutex
	shortestRoundTrip time.Duration
	roundTripTime     time.Time
}

// roundTripLifetime is how long a reported round trip hides longer ones.
const roundTripLifetime = 250 * time.Millisecond

// ReportRoundTrip records the current round trip to one peer.
func (m *DelayMeter) ReportRoundTrip(roundTrip time.Duration, now time.Time) {
	if m == nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if roundTrip <= m.shortestRoundTrip || now.Sub(m.roundTripTime) > roundTripLifetime {
		m.shortestRoundTrip, m.roundTripTime = roundTrip, now
	}
}

// ShortestRoundTrip returns 0 without a recent report.
func (m *DelayMeter) ShortestRoundTrip(now time.Time) time.Duration {
	if m == nil {
		return 0
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now.Sub(m.roundTripTime) > 2*roundTripLifetime {
		return 0
	}
	return m.shortestRoundTrip
}

// Run takes samples until ctx ends.
func (m *DelayMeter) Run(ctx context.Context) {
	var recent RecentDelay
	for {
		interval := meanSampleInterval/2 + rand.N(meanSampleInterval)
		startTime := time.Now()
		if !concurrent.Sleep(ctx, interval) {
			return
		}
		recent.Add(time.Since(startTime) - interval)
		m.delay.Store(int64(recent.Median()))
	}
}

// Delay returns the recent delay of the process.
func (m *DelayMeter) Delay() time.Duration {
	if m == nil {
		return 0
	}
	return time.Duration(m.delay.Load())
}
