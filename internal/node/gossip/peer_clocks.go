package gossip

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
)

const maxClockSampleCount = 7

// clockSample is a lower bound of a wall clock in domain at the local monotonic time receiveTime.
type clockSample struct {
	domain                routing.Domain
	wallTime, receiveTime time.Time
}

func (s clockSample) estimateTime() time.Time { return s.wallTime.Add(time.Since(s.receiveTime)) }

// clockSamples is immutable.
type clockSamples struct {
	// sorted ascends by estimateTime.
	sorted     []clockSample
	findDomain func(node string) routing.Domain
}

// PeerClocks holds one wall clock for each of the other failure domains that have gossiped last. The nodes of
// a domain can share a wrong time source, so they count once. A sample outlasts an outage of its domain.
// The zero value is ready for concurrent use.
type PeerClocks struct {
	writeMutex sync.Mutex
	samples    atomic.Pointer[clockSamples]
}

func (c *PeerClocks) loadSamples() clockSamples {
	if samples := c.samples.Load(); samples != nil {
		return *samples
	}
	return clockSamples{}
}

// recordSample ignores a node in the domain of self.
func (c *PeerClocks) recordSample(self, node string, wallTime time.Time, findDomain func(string) routing.Domain) {
	domain, ownDomain := findDomain(node), findDomain(self)
	if domain == ownDomain {
		return
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	// The level changes when a region gets zones.
	samples := slices.DeleteFunc(slices.Clone(c.loadSamples().sorted), func(sample clockSample) bool {
		return sample.domain == domain || sample.domain == ownDomain || sample.domain.Level != domain.Level
	})
	slices.SortFunc(samples, func(a, b clockSample) int { return b.receiveTime.Compare(a.receiveTime) })
	now := time.Now()
	samples = append(samples[:min(len(samples), maxClockSampleCount-1)], clockSample{domain, wallTime, now})
	slices.SortFunc(samples, func(a, b clockSample) int {
		return a.wallTime.Add(now.Sub(a.receiveTime)).Compare(b.wallTime.Add(now.Sub(b.receiveTime)))
	})
	c.samples.Store(&clockSamples{samples, findDomain})
}

// GetReachedTime implements cell.PeerClocks. The local domain counts as the slowest. With only one other,
// nothing shows which is right, and the later date deletes nothing early.
func (c *PeerClocks) GetReachedTime() time.Time {
	if samples := c.loadSamples().sorted; len(samples) > 0 {
		return samples[max(len(samples)/2-1, 0)].estimateTime()
	}
	return time.Time{}
}

// FindLatestTime implements cell.PeerClocks.
func (c *PeerClocks) FindLatestTime(excludedNodes []string) (_ time.Time, isKnown bool) {
	samples := c.loadSamples()
	for _, sample := range slices.Backward(samples.sorted) {
		isInDomain := func(node string) bool { return samples.findDomain(node) == sample.domain }
		if !slices.ContainsFunc(excludedNodes, isInDomain) {
			return sample.estimateTime(), true
		}
	}
	return time.Time{}, false
}
