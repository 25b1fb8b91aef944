package bench

import (
	"context"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/bench/workload"
)

// garbageScanInterval is the time between two scans of one span, unless the scans take longer.
const garbageScanInterval = 10 * time.Second

// GarbageResult counts the work of the garbage collectors of a run, including its warm-up.
type GarbageResult struct {
	ScanCount         int64 `json:"scan_count"`
	FailedScanCount   int64 `json:"failed_scan_count"`
	AcknowledgedCount int64 `json:"acknowledged_count"`
}

func (r *GarbageResult) merge(other GarbageResult) {
	r.ScanCount += other.ScanCount
	r.FailedScanCount += other.FailedScanCount
	r.AcknowledgedCount += other.AcknowledgedCount
}

// GarbageCollector fetches and acknowledges garbage records as a data plane would. It leaves the
// records of buckets outside the data set, because their locations would never be freed.
type GarbageCollector struct {
	spans      []routing.Span
	bucketKeys map[routing.Key]bool
}

// NewGarbageCollector returns the collector of the cells in share.
func NewGarbageCollector(routes *routing.Map, dataset *workload.Dataset, share Share) *GarbageCollector {
	c := &GarbageCollector{bucketKeys: map[routing.Key]bool{}}
	for route := range routes.Routes() {
		if share.Contains(int(route.Cell)) {
			c.spans = append(c.spans, route.Span)
		}
	}
	hasher := routes.Hasher()
	for _, bucket := range dataset.Buckets {
		if key := hasher.Key(bucket.Account, bucket.Name); share.Contains(int(routes.Lookup(key.Start()).Cell)) {
			c.bucketKeys[key] = true
		}
	}
	return c
}

// run scans the spans in turn until end.
func (c *GarbageCollector) run(ctx context.Context, target Target, end time.Time) (result GarbageResult) {
	ctx, cancel := context.WithDeadline(ctx, end)
	defer cancel()
	for i, next := 0, time.Now(); len(c.spans) > 0 && concurrent.SleepUntil(ctx, next); i++ {
		next = time.Now().Add(garbageScanInterval / time.Duration(len(c.spans)))
		acknowledgedCount, err := c.collectSpan(ctx, target, c.spans[i%len(c.spans)])
		result.ScanCount++
		result.AcknowledgedCount += acknowledgedCount
		if err != nil {
			result.FailedScanCount++
		}
	}
	return result
}

func (c *GarbageCollector) collectSpan(ctx context.Context, target Target, span routing.Span) (count int64, _ error) {
	var cursor []byte
	for {
		fetch := &cellindexv1.FetchGarbageRequest{Span: span.Proto(), Cursor: cursor}
		response, err := awaitCall(target, fetch.Envelope(), DefaultCallTimeout)
		if err != nil {
			return count, err
		}
		page := response.GetFetchGarbage()
		for ids := c.selectRecordIDs(page.GetRecords()); len(ids) > 0; {
			acknowledge := &cellindexv1.AcknowledgeGarbageRequest{RecordIds: ids}
			response, err := awaitCall(target, acknowledge.Envelope(), DefaultCallTimeout)
			if err != nil {
				return count, err
			}
			processedCount := response.GetAcknowledgeGarbage().GetProcessedCount()
			count += int64(processedCount)
			ids = ids[processedCount:]
		}
		cursor = page.GetNextCursor()
		if len(cursor) == 0 || ctx.Err() != nil {
			return count, nil
		}
	}
}

func (c *GarbageCollector) selectRecordIDs(records []*cellindexv1.GarbageRecord) (ids [][]byte) {
	for _, record := range records {
		if c.bucketKeys[routing.Key(record.RecordId)] {
			ids = append(ids, record.RecordId)
		}
	}
	return ids
}
