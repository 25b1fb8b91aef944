package load

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/testing/verify/history"
)

const (
	// maxNameAttemptsPerCell bounds the search for names, since a cell may own almost no routing keys.
	maxNameAttemptsPerCell = 200
	// A bucket's garbage is collected every minCollectionInterval, or less often so that
	// it gets minCallsPerCollection recorded calls for each collection.
	minCollectionInterval = time.Second
	minCallsPerCollection = 10
)

// bucket is one bucket under load.
type bucket struct {
	recorder      *Recorder
	account, name string
	routingKey    routing.Key
	// isShared is set if the run did not create the bucket.
	isShared bool

	callCount, acknowledgedCount atomic.Int64
	// lastETags holds the ETag last seen for each key of the current group.
	lastETags [keysPerGroup]atomic.Pointer[string]
	// result belongs to the collector until the load stops.
	result history.Bucket
	// isAudited is set once result is complete.
	isAudited bool
}

func (r *Recorder) chooseBuckets() (buckets []*bucket) {
	routingMap := routing.MustParseMap(r.config.Clients[0].Map())
	newBucket := func(account, name string) *bucket {
		return &bucket{recorder: r, account: account, name: name, routingKey: routingMap.Hasher().Key(account, name)}
	}
	if r.config.Bucket != "" {
		shared := newBucket(r.config.Account, r.config.Bucket)
		shared.isShared = true
		return []*bucket{shared}
	}
	cells, missingCounts := routingMap.DataCells(), map[client.CellID]int{}
	for i, cell := range cells {
		if r.config.Share.Contains(i) {
			missingCounts[cell.ID] = 2
		}
	}
	for i := 0; len(buckets) < 2*len(missingCounts) && i < maxNameAttemptsPerCell*len(cells); i++ {
		candidate := newBucket(fmt.Sprintf("%s-%d", r.name, i), "history")
		if cell := routingMap.Lookup(candidate.routingKey.Start()).Cell; missingCounts[cell] > 0 {
			missingCounts[cell]--
			candidate.result.IsVersioned = missingCounts[cell] == 0
			buckets = append(buckets, candidate)
		}
	}
	return buckets
}

func (b *bucket) formatName() string { return b.account + "/" + b.name }

// getPrefix returns the prefix of the run's keys and locations.
func (b *bucket) getPrefix() string { return b.recorder.name + "/" }

// getGroupPrefix returns the prefix of the group that the workers use laterCount groups from now.
func (b *bucket) getGroupPrefix(laterCount int64) string {
	return fmt.Sprintf("%s%d/", b.getPrefix(), b.callCount.Load()/callsPerGroup+laterCount)
}

// executeRequest makes a call that is not part of the history.
func (b *bucket) executeRequest(ctx context.Context, request cellindexv1.RequestBody) (*cellindexv1.Response, error) {
	ctx, cancel := context.WithTimeout(ctx, b.recorder.config.CallTimeout)
	defer cancel()
	return b.recorder.config.Clients[0].Do(ctx, request.Envelope())
}

// prepare is idempotent.
func (b *bucket) prepare(ctx context.Context) error {
	if !b.isShared {
		if err := b.create(ctx); err != nil {
			return err
		}
	}
	described, err := b.executeRequest(ctx, &cellindexv1.GetBucketRequest{Account: b.account, Bucket: b.name})
	if err != nil {
		return err
	}
	b.result.Name, b.result.Deliveries = b.formatName(), map[string]history.Delivery{}
	b.result.IsVersioned = described.GetGetBucket().Bucket.Versioning == cellindexv1.Bucket_ENABLED
	existing, err := b.executeRequest(ctx, &cellindexv1.ListObjectVersionsRequest{
		Account: b.account, Bucket: b.name, Prefix: b.getPrefix(),
	})
	if len(existing.GetListObjectVersions().GetVersions()) > 0 {
		return cellindexv1.Errorf(cellindexv1.Error_BUCKET_NOT_EMPTY,
			"a run with seed %d has already used it, expected a new seed", b.recorder.config.Seed)
	}
	return err
}

func (b *bucket) create(ctx context.Context) error {
	_, err := b.executeRequest(ctx, &cellindexv1.CreateBucketRequest{Account: b.account, Bucket: b.name})
	if errors.Is(err, cellindexv1.Error_BUCKET_ALREADY_OWNED_BY_YOU) {
		err = nil
	}
	if err == nil && b.result.IsVersioned {
		_, err = b.executeRequest(ctx, &cellindexv1.PutBucketVersioningRequest{
			Account: b.account, Bucket: b.name, Enabled: true,
		})
	}
	return err
}

func (b *bucket) collectGarbageUntilDone(ctx context.Context, schedule callSchedule) {
	interval := max(minCollectionInterval, schedule.interval*minCallsPerCollection/workersPerBucket)
	for delay := interval + schedule.phase; concurrent.Sleep(ctx, delay); delay = interval {
		_ = b.collectGarbage(ctx) // The audit repeats it until it succeeds.
	}
}

// collectGarbage records and acknowledges the run's records that are due.
func (b *bucket) collectGarbage(ctx context.Context) error {
	for request := (&cellindexv1.FetchGarbageRequest{Span: routing.SingleKeySpan(b.routingKey).Proto()}); ; {
		response, err := b.executeRequest(ctx, request)
		if err != nil {
			return err
		}
		recordIDs := b.recordDeliveries(response.GetFetchGarbage().Records)
		if len(recordIDs) > 0 {
			_, err = b.executeRequest(ctx, &cellindexv1.AcknowledgeGarbageRequest{RecordIds: recordIDs})
		}
		request.Cursor = response.GetFetchGarbage().NextCursor
		if err != nil || len(request.Cursor) == 0 {
			return err
		}
	}
}

func (b *bucket) recordDeliveries(records []*cellindexv1.GarbageRecord) (recordIDs [][]byte) {
	for _, record := range records {
		id, location := hex.EncodeToString(record.RecordId), string(record.Location)
		if !strings.HasPrefix(location, b.getPrefix()) {
			continue
		}
		if _, isRepeated := b.result.Deliveries[id]; !isRepeated {
			b.result.Deliveries[id] = history.Delivery{Location: location, Time: b.recorder.readClock()}
		}
		recordIDs = append(recordIDs, record.RecordId)
	}
	return recordIDs
}
