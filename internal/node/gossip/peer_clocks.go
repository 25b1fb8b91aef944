package gossip

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxClockSampleCount = 7
	maxClockSampleAge   = time.Minute
)

// clockSample is a lower bound of a node's wall clock at the local monotonic time receiveTime.
type clockSample struct {
	node                  string
	wallTime, receiveTime time.Time
}

func (s clockSample) estimateTime() time.Time { return s.wallTime.Add(time.Since(s.receiveTime)) }

// PeerClocks holds the wall clocks of the nodes that have gossiped last. The zero value is ready for concurrent use.
type PeerClocks struct {
	writeMutex sync.Mutex
	// samples is sorted by estimateTime, has each node once, and is immutable.
	samples atomic.Pointer[[]clockSample]
}

func (c *PeerClocks) loadSamples() []clockSample {
	if samples := c.samples.Load(); samples != nil {
		return *samples
	}
	return nil
}

func (c *PeerClocks) recordSample(node string, wallTime time.Time) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	samples := slices.DeleteFunc(slices.Clone(c.loadSamples()), func(sample clockSample) bool {
		return sample.node == node || time.Since(sample.receiveTime) > maxClockSampleAge
	})
	slices.SortFunc(samples, func(a, b clockSample) int { return b.receiveTime.Compare(a.receiveTime) })
	now := time.Now()
	samples = append(samples[:min(len(samples), maxClockSampleCount-1)], clockSample{node, wallTime, now})
	slices.SortFunc(samples, func(a, b clockSample) int {
		return a.wallTime.Add(now.Sub(a.receiveTime)).Compare(b.wallTime.Add(now.Sub(b.receiveTime)))
	})
	c.samples.Store(&samples)
}

// GetReachedTime implements cell.PeerClocks. The local clock counts as the slowest.
func (c *PeerClocks) GetReachedTime() time.Time {
	if samples := c.loadSamples(); len(samples) >= 2 {
		return samples[len(samples)/2-1].estimateTime()
	}
	return time.Time{}
}

// EstimateTime implements cell.PeerClocks.
func (c *PeerClocks) EstimateTime(excludedNodes []string) (_ time.Time, isKnown bool) {
	samples := slices.DeleteFunc(slices.Clone(c.loadSamples()), func(sample clockSample) bool {
		return slices.Contains(excludedNodes, sample.node)
	})
	if len(samples) == 0 {
		return time.Time{}, false
	}
	return samples[len(samples)/2].estimateTime(), true
}
