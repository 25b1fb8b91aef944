package cell

import (
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// followerReadRequestDuration covers a handoff and an activation. The node then
// measures the span's load itself.
const followerReadRequestDuration = time.Second

// NeedsFollowerReads reports whether followers served reads in the last statistics
// interval, and span holds one of the busiest buckets.
func (l *Leader) NeedsFollowerReads(span routing.Span) bool {
	load := l.load.latest.Load()
	return load.GetFollowerReadsPerSecond() > 0 && slices.ContainsFunc(load.BusiestBuckets, func(busy *peerpb.BucketLoad) bool {
		return span.Contains(routing.Key(busy.Bucket.RoutingKey))
	})
}

// RequestFollowerReads sets Result.RequestsFollowerReads for followerReadRequestDuration.
// Without it, the destination of a move would serve the reads of three replicas on
// its leader until it had measured them. See journal/cutover-latency.md.
func (l *Leader) RequestFollowerReads() {
	l.followerReadRequestEnd.Store(int64(l.readClock() + followerReadRequestDuration))
}

func (l *Leader) requestsFollowerReads() bool {
	return l.readClock() < time.Duration(l.followerReadRequestEnd.Load())
}
