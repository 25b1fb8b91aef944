package cell

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/storage"
)

// scanPauseFactor limits the scans of bucket records to 0.2% of a core, whatever the number of buckets.
const scanPauseFactor = 500

// stoppedStandbyAge is the time after which a standby's hold that does not advance is a problem.
const stoppedStandbyAge = 10 * time.Minute

// ContentScanner counts the buckets, records and garbage of a cell.
type ContentScanner struct {
	store        *storage.Store
	getOwnership func() *ownership.State
	readClock    func() time.Duration
	// requestMaintenance must not block.
	requestMaintenance func(routing.Position)
	// recordChangeBytes gets the total size of the change feeds, and must not block.
	recordChangeBytes func(int64)

	latest atomic.Pointer[peerpb.CellContents]
	// nextScanTime is accessed only by scanIfDue.
	nextScanTime time.Time
}

// scanIfDue scans before nextScanTime only if the owned spans have changed. Calls must not overlap.
func (s *ContentScanner) scanIfDue() error {
	startTime := time.Now()
	if startTime.Before(s.nextScanTime) && s.latest.Load().CoversRoutes(s.getOwnership().ListOwnedRoutes()) {
		return nil
	}
	err := s.scanContents()
	s.nextScanTime = startTime.Add(scanPauseFactor * time.Since(startTime))
	return err
}

func (s *ContentScanner) scanContents() error {
	state := s.getOwnership()
	contents := &peerpb.CellContents{Routes: state.ListOwnedRoutes()}
	for _, record := range state.Records {
		if record.Cell != state.Cell {
			continue
		}
		if err := s.addSpanContents(contents, record); err != nil {
			return err
		}
	}
	s.latest.Store(contents)
	s.recordChangeBytes(contents.ChangeBytes)
	return nil
}

func (s *ContentScanner) addSpanContents(contents *peerpb.CellContents, record ownership.Record) error {
	view := s.store.NewBackgroundView()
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
			int64(s.readClock()+record.GetElapsedTimeOffset()-garbage.OldestTime),
		)
	}
	now := s.readClock() + record.GetElapsedTimeOffset()
	return index.ScanBuckets(view, record.Span, func(bucket index.BucketSummary) {
		if standby := bucket.FindStoppedStandby(now - stoppedStandbyAge); standby != "" {
			contents.StoppedStandbySource, contents.StoppedStandby = describeBucket(bucket, bucket.Partition), standby
		}
		addBucket(contents, bucket, record.Span.ClipToBucket(bucket.Key))
		contents.ChangeBytes += bucket.ChangeBytes
		if bucket.NeedsMaintenance {
			s.requestMaintenance(bucket.Partition.Start())
		}
	})
}

func addBucket(contents *peerpb.CellContents, bucket index.BucketSummary, partition routing.Span) {
	if partition.IsPartial() {
		contents.Partitions = append(contents.Partitions, describeBucket(bucket, partition))
	}
	contents.ObjectCount += bucket.ObjectCount
	contents.RecordCount += bucket.RecordCount
	if bucket.NeedsMigration {
		contents.UnmigratedBucketCount++
	}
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
			describeBucket(bucket, partition),
		)
	}
}

func describeBucket(bucket index.BucketSummary, partition routing.Span) *peerpb.BucketSize {
	return &peerpb.BucketSize{
		RoutingKey:  slices.Clone(bucket.Key[:]),
		Account:     string(bucket.Account),
		Name:        string(bucket.Name),
		ObjectCount: bucket.ObjectCount,
		RecordCount: bucket.RecordCount,
		StartKey:    partition.StartKey,
	}
}

func (s *ContentScanner) estimateSize(span routing.Span) (totalBytes uint64, _ error) {
	for _, bounds := range index.SpanRanges(span) {
		diskBytes, err := s.store.EstimateSize(bounds)
		if err != nil {
			return 0, err
		}
		totalBytes += diskBytes
	}
	return totalBytes, nil
}

// MeasureSpan returns the size of span, from its bucket records and the store's tables.
func (s *ContentScanner) MeasureSpan(span routing.Span) (*peerpb.SpanSize, error) {
	diskBytes, err := s.estimateSize(span)
	if err != nil {
		return nil, err
	}
	size := &peerpb.SpanSize{DiskBytes: diskBytes}
	view := s.store.NewView()
	defer view.Close()
	return size, index.ScanBuckets(view, span, func(bucket index.BucketSummary) {
		size.RecordCount += bucket.RecordCount
		if bucket.Exists {
			size.BucketCount++
		}
		if bucket.NeedsMigration {
			size.UnmigratedBucketCount++
		}
	})
}
