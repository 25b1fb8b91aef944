package cell

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/storage"
)

const (
	// One call in samplingPeriod is attributed to its bucket.
	samplingPeriod = 16
	// trackedBucketCount guarantees that every bucket with more than 1/64 of the
	// sampled calls is tracked.
	trackedBucketCount = 64
	// responseTimePerByte is the CPU time to encode, encrypt and send a response.
	responseTimePerByte = 3 * time.Nanosecond
	// maxSampledReadTime limits the effect of a read that was preempted or waited for the disk.
	maxSampledReadTime = 2 * time.Millisecond
	// readTimePerCall is the read time that counts as much as one more call in the ranking of buckets.
	readTimePerCall = 50 * time.Microsecond
)

type callCounts struct {
	reads, writes uint64
	// readTime was spent on evaluating and encoding the reads.
	readTime time.Duration
}

func (c callCounts) getWeight() float64 {
	return float64(c.reads+c.writes) + float64(c.readTime)/float64(readTimePerCall)
}

// loadTracker finds the busiest buckets and partitions in constant memory, by the Space-Saving
// algorithm over a random sample of the calls.
type loadTracker struct {
	latest atomic.Pointer[peerpb.CellLoad]
	// followerReadCount is the sum of Call.FollowerReadCount in the current interval.
	followerReadCount atomic.Uint64
	// readTime is the sum of callCounts.readTime over all buckets in the current interval.
	readTime atomic.Int64

	getOwnership func() *ownership.State
	// keySample is nil unless a boundary is being chosen.
	keySample atomic.Pointer[keySample]

	mutex   sync.Mutex
	buckets []trackedBucket
}

type trackedBucket struct {
	// start is the first position of the bucket or partition.
	start routing.Position
	// callCounts estimates the calls since start was last admitted, a lower bound.
	callCounts
	// upperBound also includes the weight of the buckets that it displaced.
	upperBound float64
}

func (t *loadTracker) sampleCall(call *Call, counts callCounts) {
	if sample := t.keySample.Load(); sample != nil {
		sample.addCall(call)
	}
	if rand.Uint32()%samplingPeriod == 0 {
		t.recordCall(call, callCounts{reads: counts.reads * samplingPeriod, writes: counts.writes * samplingPeriod})
	}
}

func (t *loadTracker) sampleRead(read *Call) {
	t.sampleCall(read, callCounts{reads: 1})
	// The client has already sampled these.
	if count := uint64(read.FollowerReadCount); count > 0 {
		t.followerReadCount.Add(count)
		t.recordCall(read, callCounts{reads: count})
	}
}

// answerAndSampleRead times one read in samplingPeriod, because a listing can cost a
// hundred times as much as a GET.
func (l *Leader) answerAndSampleRead(
	view *storage.View, scope index.Scope, read *Call, mode readMode,
) (*cellindexv1.Response, error) {
	if rand.Uint32()%samplingPeriod != 0 {
		return l.answerRead(view, scope, read, mode)
	}
	startTime := time.Now()
	response, err := l.answerRead(view, scope, read, mode)
	readTime := min(time.Since(startTime), maxSampledReadTime) + time.Duration(response.SizeVT())*responseTimePerByte
	l.load.readTime.Add(int64(readTime * samplingPeriod))
	l.load.recordCall(read, callCounts{readTime: readTime * samplingPeriod})
	return response, err
}

func (t *loadTracker) recordCall(call *Call, counts callCounts) {
	partition, isOwned := t.getOwnership().FindPartition(call.getPosition())
	if !isOwned {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	bucket := t.admitLocked(partition.Span.Start())
	bucket.reads += counts.reads
	bucket.writes += counts.writes
	bucket.readTime += counts.readTime
	bucket.upperBound += counts.getWeight()
}

func (t *loadTracker) admitLocked(start routing.Position) *trackedBucket {
	var coldest *trackedBucket
	for i := range t.buckets {
		bucket := &t.buckets[i]
		if bucket.start == start {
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
	coldest.start, coldest.callCounts = start, callCounts{}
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
