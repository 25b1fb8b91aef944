// Package latency counts durations in logarithmic buckets that clients and nodes share,
// so that the counts of many processes can be added.
package latency

import (
	"math/bits"
	"sync/atomic"
	"time"
)

// Bucket is an interval of durations. There are four per doubling, and 1 ms is a bound.
// The numbering is part of the call protocol.
type Bucket uint8

const (
	// BucketCount buckets reach 65 s. The last also holds all longer durations.
	BucketCount = 84
	// unit is the width of the narrowest buckets.
	unit = time.Millisecond / 64
)

// FindBucket returns the bucket that holds duration.
func FindBucket(duration time.Duration) Bucket {
	unitCount := uint64(max(duration, 0) / unit)
	shift := max(bits.Len64(unitCount)-3, 0)
	return Bucket(min(4*shift+int(unitCount>>shift), BucketCount-1))
}

// LowerBound returns the shortest duration in b.
func (b Bucket) LowerBound() time.Duration {
	shift := max(int(b)/4-1, 0)
	return time.Duration(int(b)-4*shift) << shift * unit
}

// Midpoint differs from any duration in b by at most an eighth, or by 8 µs.
func (b Bucket) Midpoint() time.Duration { return (b.LowerBound() + (b + 1).LowerBound()) / 2 }

// Counts holds the number of durations in each bucket.
type Counts [BucketCount]uint64

// CountBelow returns the number of durations in the buckets before limit.
func (c *Counts) CountBelow(limit Bucket) (total uint64) {
	for _, count := range c[:limit] {
		total += count
	}
	return total
}

// EstimateSum returns the sum of the durations.
func (c *Counts) EstimateSum() (seconds float64) {
	for bucket, count := range c {
		seconds += float64(count) * Bucket(bucket).Midpoint().Seconds()
	}
	return seconds
}

// EstimateQuantile returns 0 if c is empty.
func (c *Counts) EstimateQuantile(fraction float64) time.Duration {
	remaining := fraction * float64(c.CountBelow(BucketCount))
	for bucket, count := range c {
		remaining -= float64(count)
		if count > 0 && remaining <= 0 {
			return Bucket(bucket).Midpoint()
		}
	}
	return 0
}

// Histogram is Counts for concurrent use. The zero value is empty.
type Histogram struct {
	counts [BucketCount]atomic.Uint64
}

// Add counts one duration.
func (h *Histogram) Add(duration time.Duration) { h.counts[FindBucket(duration)].Add(1) }

// Load returns a copy of the counts.
func (h *Histogram) Load() *Counts {
	var counts Counts
	for bucket := range counts {
		counts[bucket] = h.counts[bucket].Load()
	}
	return &counts
}
