package cell

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/storage"
)

const (
	statisticsInterval  = 2 * time.Second
	reportedBucketCount = peerpb.MaxReportedBucketCount
)

// statistics keeps the load and the contents in a leader's report current.
type statistics struct {
	store        *storage.Store
	counters     *counters
	load         *loadTracker
	contents     *ContentScanner
	getOwnership func() *ownership.State
}

// run returns nil when ctx ends.
func (s *statistics) run(ctx context.Context) error {
	previousTime, previous := time.Now(), s.countCalls()
	for concurrent.Sleep(ctx, statisticsInterval) {
		now, current := time.Now(), s.countCalls()
		calls := callCounts{reads: current.reads - previous.reads, writes: current.writes - previous.writes}
		if err := errors.Join(s.measureLoad(calls, now.Sub(previousTime)), s.contents.scanIfDue()); err != nil {
			return fmt.Errorf("read bucket statistics: %w", err)
		}
		previousTime, previous = now, current
	}
	return nil
}

func (s *statistics) countCalls() callCounts {
	return callCounts{reads: s.counters.reads.Load(), writes: s.counters.writes.Load()}
}

func (s *statistics) measureLoad(calls callCounts, interval time.Duration) error {
	toRate := func(count uint64) float64 { return float64(count) / interval.Seconds() }
	followerReadCount := s.load.followerReadCount.Swap(0)
	load := &peerpb.CellLoad{
		ReadsPerSecond:         toRate(calls.reads + followerReadCount),
		FollowerReadsPerSecond: toRate(followerReadCount),
		WritesPerSecond:        toRate(calls.writes),
		ReadCores:              float64(s.load.readTime.Swap(0)) / float64(interval),
	}
	state := s.getOwnership()
	buckets := slices.DeleteFunc(s.load.takeBuckets(), func(bucket trackedBucket) bool {
		return state.FindOwned(bucket.start) == nil
	})
	slices.SortFunc(buckets, func(a, b trackedBucket) int { return cmp.Compare(b.getWeight(), a.getWeight()) })

	view := s.store.NewView()
	defer view.Close()
	for _, bucket := range buckets[:min(len(buckets), reportedBucketCount)] {
		partition, _ := state.FindPartition(bucket.start)
		err := index.ScanBuckets(view, partition.Span, func(summary index.BucketSummary) {
			size := describeBucket(summary, partition.Span)
			size.EndKey = partition.Span.EndKey
			load.BusiestBuckets = append(load.BusiestBuckets, &peerpb.BucketLoad{
				Bucket:          size,
				ReadsPerSecond:  toRate(bucket.reads),
				WritesPerSecond: toRate(bucket.writes),
				ReadCores:       float64(bucket.readTime) / float64(interval),
			})
		})
		if err != nil {
			return err
		}
	}
	s.load.latest.Store(load)
	return nil
}
