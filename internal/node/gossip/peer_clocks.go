package gossip

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokara/cellindex/internal/base/routing"
)

const maxClockDomainCount, maxSamplesPerDomain = 7, 3

// clockSample is a lower bound of the wall clock of node at the local monotonic time receiveTime.
type clockSample struct {
	node                  string
	domain                routing.Domain
	wallTime, receiveTime time.Time
}

func (s clockSample) estimateTime() time.Time { return s.wallTime.Add(time.Since(s.receiveTime)) }

func compareClocks(a, b clockSample) int {
	return a.wallTime.Add(b.receiveTime.Sub(a.receiveTime)).Compare(b.wallTime)
}

// clockSamples is immutable.
type clockSamples struct {
	// sorted has the median sample of each domain, and ascends by estimateTime.
	sorted     []clockSample
	findDomain func(node string) routing.Domain
}

// PeerClocks holds one wall clock for each of the other failure domains that have gossiped last. The nodes of
// a domain can share a wrong time source, so they count once. A sample outlasts an outage of its domain.
// The zero value is ready for concurrent use.
type PeerClocks struct {
	writeMutex sync.Mutex
	// recent has the samples of each domain. The domains, and the samples of each, are newest first.
	recent  [][]clockSample
	samples atomic.Pointer[clockSamples]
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
	recent := [][]clockSample{{{node, domain, wallTime, time.Now()}}}
	for _, samples := range c.recent {
		switch other := samples[0].domain; {
		case other == domain:
			samples = slices.DeleteFunc(samples, func(sample clockSample) bool { return sample.node == node })
			recent[0] = append(recent[0], samples[:min(len(samples), maxSamplesPerDomain-1)]...)
		// The level changes when a region gets zones.
		case other != ownDomain && other.Level == domain.Level && len(recent) < maxClockDomainCount:
			recent = append(recent, samples)
		}
	}
	var medians []clockSample
	for _, samples := range recent {
		medians = append(medians, slices.SortedFunc(slices.Values(samples), compareClocks)[(len(samples)-1)/2])
	}
	slices.SortFunc(medians, compareClocks)
	c.recent = recent
	c.samples.Store(&clockSamples{medians, findDomain})
}

// GetReachedTime implements cell.PeerClocks. The local domain counts as the slowest. With only one other,
// nothing shows which is right, and the later date deletes nothing early.
func (c *PeerClocks) GetReachedTime() time.Time {
	if samples := c.loadSamples().sorted; len(samples) > 0 {
		return samples[max(len(samples)/2-1, 0)].estimateTime()
	}
	return time.Time{}
}

// FindMedianTime returns own, the time of the local clock, unless more than half of the domains lie on one side of it.
func (c *PeerClocks) FindMedianTime(own time.Time) time.Time {
	times := []time.Time{own.Round(0)}
	for _, sample := range c.loadSamples().sorted {
		times = append(times, sample.estimateTime().Round(0))
	}
	slices.SortFunc(times, time.Time.Compare)
	if lower := times[(len(times)-1)/2]; lower.After(own) {
		return lower
	}
	if upper := times[len(times)/2]; upper.Before(own) {
		return upper
	}
	return own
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
