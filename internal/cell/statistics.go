package cell

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

const (
	statisticsInterval = 2 * time.Second
	// reportedBucketCount limits the lists of largest and of busiest buckets.
	reportedBucketCount = 8
	// scanPauseFactor limits the scans of bucket records to 0.2% of a core,
	// whatever the number of buckets.
	scanPauseFactor = 500
)

// runStatistics keeps the load and the contents in the leader's report current.
func (l *Leader) runStatistics() {
	var nextScanTime time.Time
	previousTime, previous := time.Now(), l.countCalls()
	for concurrent.Sleep(l.term, statisticsInterval) {
		now, current := time.Now(), l.countCalls()
		calls := callCounts{reads: current.reads - previous.reads, writes: current.writes - previous.writes}
		err := l.measureLoad(calls, now.Sub(previousTime))
		previousTime, previous = now, current
		if scanTime := time.Now(); err == nil && (!scanTime.Before(nextScanTime) || !l.hasCurrentContents()) {
			err = l.scanContents()
			nextScanTime = scanTime.Add(scanPauseFactor * time.Since(scanTime))
		}
		if err != nil {
			l.getReplica().Fail(fmt.Errorf("read bucket statistics: %w", err))
			return
		}
	}
}

func (l *Leader) countCalls() callCounts {
	return callCounts{reads: l.cell.counters.reads.Load(), writes: l.cell.counters.writes.Load()}
}

func (l *Leader) measureLoad(calls callCounts, interval time.Duration) error {
	toRate := func(count uint64) float64 { return float64(count) / interval.Seconds() }
	followerReadCount := l.load.followerReadCount.Swap(0)
	load := &peerpb.CellLoad{
		ReadsPerSecond:         toRate(calls.reads + followerReadCount),
		FollowerReadsPerSecond: toRate(followerReadCount),
		WritesPerSecond:        toRate(calls.writes),
		ReadCores:              float64(l.load.readTime.Swap(0)) / float64(interval),
		RetainedResultCount:    uint64(l.load.resultCount.Load()),
	}
	state := l.applied.Load()
	buckets := slices.DeleteFunc(l.load.takeBuckets(), func(bucket trackedBucket) bool {
		return state.FindOwned(bucket.key) == nil
	})
	slices.SortFunc(buckets, func(a, b trackedBucket) int { return cmp.Compare(b.getWeight(), a.getWeight()) })

	view := l.cell.config.Store.NewView()
	defer view.Close()
	for _, bucket := range buckets[:min(len(buckets), reportedBucketCount)] {
		err := index.ScanBuckets(view, routing.SingleKeySpan(bucket.key), func(summary index.BucketSummary) {
			load.BusiestBuckets = append(load.BusiestBuckets, &peerpb.BucketLoad{
				Bucket:          describeBucket(summary),
				ReadsPerSecond:  toRate(bucket.reads),
				WritesPerSecond: toRate(bucket.writes),
				ReadCores:       float64(bucket.readTime) / float64(interval),
			})
		})
		if err != nil {
			return err
		}
	}
	l.load.latest.Store(load)
	return nil
}

func (l *Leader) hasCurrentContents() bool {
	return l.contents.Load().CoversRoutes(l.applied.Load().ListOwnedRoutes())
}

func (l *Leader) scanContents() error {
	state := l.applied.Load()
	contents := &peerpb.CellContents{Routes: state.ListOwnedRoutes()}
	for _, record := range state.Records {
		if record.Cell != state.Cell {
			continue
		}
		if err := l.addSpanContents(contents, record); err != nil {
			return err
		}
	}
	l.contents.Store(contents)
	return nil
}

func (l *Leader) addSpanContents(contents *peerpb.CellContents, record ownership.Record) error {
	view := l.cell.config.Store.NewBackgroundView()
	defer view.Close()
	garbage, err := index.SummarizeGarbage(view, record.Span)
	if err != nil {
		return err
	}
	if garbage.RecordCount > 0 {
		contents.GarbageRecordCount += garbage.RecordCount
		contents.GarbageBytes += garbage.Bytes
		contents.OldestGarbageAge = max(
			contents.OldestGarbageAge,
			int64(l.readClock()+record.TimeOffset-garbage.OldestTime),
		)
	}
	return index.ScanBuckets(view, record.Span, func(bucket index.BucketSummary) { addBucket(contents, bucket) })
}

func addBucket(contents *peerpb.CellContents, bucket index.BucketSummary) {
	contents.ObjectCount += bucket.ObjectCount
	contents.RecordCount += bucket.RecordCount
	if !bucket.Exists {
		return
	}
	contents.BucketCount++
	largest := contents.LargestBuckets
	rank := len(largest)
	for rank > 0 && largest[rank-1].RecordCount < bucket.RecordCount {
		rank--
	}
	if rank < reportedBucketCount {
		contents.LargestBuckets = slices.Insert(
			largest[:min(len(largest), reportedBucketCount-1)],
			rank,
			describeBucket(bucket),
		)
	}
}

func describeBucket(bucket index.BucketSummary) *peerpb.BucketSize {
	return &peerpb.BucketSize{
		RoutingKey:  slices.Clone(bucket.Key[:]),
		Account:     string(bucket.Account),
		Name:        string(bucket.Name),
		ObjectCount: bucket.ObjectCount,
		RecordCount: bucket.RecordCount,
	}
}

// MeasureSpan returns the size of span, from its bucket records and the store's tables.
func (l *Leader) MeasureSpan(span routing.Span) (*peerpb.SpanSize, error) {
	size := &peerpb.SpanSize{}
	for _, bounds := range index.SpanRanges(span) {
		diskBytes, err := l.cell.config.Store.EstimateSize(bounds)
		if err != nil {
			return nil, err
		}
		size.DiskBytes += diskBytes
	}
	view := l.cell.config.Store.NewView()
	defer view.Close()
	return size, index.ScanBuckets(view, span, func(bucket index.BucketSummary) {
		size.RecordCount += bucket.RecordCount
		if bucket.Exists {
			size.BucketCount++
		}
	})
}
