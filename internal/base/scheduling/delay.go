package scheduling

import (
	"context"
	"math/rand/v2"
	"slices"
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

// DelayMeter measures how late the process reacts to an event. That includes every
// cause: busy processors, a CPU quota, other processes and the hypervisor.
type DelayMeter struct {
	delay atomic.Int64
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

// Delay returns the recent delay. It is safe for concurrent use, and 0 for a nil meter.
func (m *DelayMeter) Delay() time.Duration {
	if m == nil {
		return 0
	}
	return time.Duration(m.delay.Load())
}
