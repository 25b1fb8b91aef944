package cell

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	// One call in samplingPeriod is attributed to its bucket.
	samplingPeriod = 16
	// trackedBucketCount guarantees that every bucket with more than 1/64 of the
	// sampled calls is tracked.
	trackedBucketCount = 64
)

type callCounts struct {
	reads, writes uint64
}

// loadTracker finds the busiest buckets in constant memory, by the Space-Saving
// algorithm over a random sample of the calls.
type loadTracker struct {
	latest atomic.Pointer[peerpb.CellLoad]
	// resultCount mirrors dedup.Results.Count for other goroutines.
	resultCount atomic.Int64
	// followerReadCount is the sum of Call.FollowerReadCount in the current interval.
	followerReadCount atomic.Uint64

	mutex   sync.Mutex
	buckets []trackedBucket
}

type trackedBucket struct {
	key routing.Key
	// callCounts estimates the calls since key was last admitted, a lower bound.
	callCounts
	// upperBound also includes the calls of the keys that key displaced.
	upperBound uint64
}

func (t *loadTracker) sample(key routing.Key, call callCounts) {
	if rand.Uint32()%samplingPeriod == 0 {
		t.record(key, callCounts{call.reads * samplingPeriod, call.writes * samplingPeriod})
	}
}

func (t *loadTracker) sampleRead(read *Call) {
	t.sample(read.Key, callCounts{reads: 1})
	// The client has already sampled these.
	if count := uint64(read.FollowerReadCount); count > 0 {
		t.followerReadCount.Add(count)
		t.record(read.Key, callCounts{reads: count})
	}
}

func (t *loadTracker) record(key routing.Key, call callCounts) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	bucket := t.admitLocked(key)
	bucket.reads += call.reads
	bucket.writes += call.writes
	bucket.upperBound += call.reads + call.writes
}

func (t *loadTracker) admitLocked(key routing.Key) *trackedBucket {
	var coldest *trackedBucket
	for i := range t.buckets {
		bucket := &t.buckets[i]
		if bucket.key == key {
			return bucket
		}
		if coldest == nil || bucket.upperBound < coldest.upperBound {
			coldest = bucket
		}
	}
	if len(t.buckets) < trackedBucketCount {
		t.buckets = append(t.buckets, trackedBucket{})
		coldest = &t.buckets[len(t.buckets)-1]
	}
	coldest.key, coldest.callCounts = key, callCounts{}
	return coldest
}

// takeBuckets returns the tracked buckets and starts a new interval.
func (t *loadTracker) takeBuckets() []trackedBucket {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	buckets := t.buckets
	t.buckets = nil
	return buckets
}
