package index

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

var (
	testBucketKey = testHasher.Key(testAccount, testBucket)
	// oneChunkLimits make each chunk a step of its own.
	oneChunkLimits = MigrationLimits{WriteCount: 1, WriteSize: 1, ScanCount: 1}
)

func toPosition(key string) routing.Position {
	return routing.Position{Key: testBucketKey, ObjectKey: key}
}

// splitFixture spreads testBucket over the stores of several cells. Its methods from fixture take the
// part of the Go client, and it takes the part of the cells in a publication.
type splitFixture struct {
	*fixture
	cells []*fixture
	// spans ascend, and cover all positions.
	spans []*ownedSpan
	// identifierStep is added to Scope.MinIdentifier for each request. With 0, partitions allocate equal sequences.
	identifierStep uint64
	// timeStep is the same for Scope.Time.
	timeStep time.Duration
}

type ownedSpan struct {
	routing.Span
	cell      *fixture
	historyID uint64
	// skippedTime is added to the span's time.
	skippedTime time.Duration
}

func newSplitFixture(t require.TestingT) *splitFixture {
	f := &splitFixture{fixture: newEmptyFixture(t), cells: []*fixture{newEmptyFixture(t), newEmptyFixture(t)}}
	f.spans, f.routeRequest = []*ownedSpan{{Span: routing.FullSpan, cell: f.cells[0]}}, f.callAsClient
	f.bucketID = f.executeRequest(&pb.CreateBucketRequest{}).GetCreateBucket().BucketId
	return f
}

func (f *splitFixture) findSpan(position routing.Position) *ownedSpan {
	return f.spans[slices.IndexFunc(f.spans, func(owned *ownedSpan) bool { return owned.Contains(position) })]
}

func (f *splitFixture) findPartition(key string) (*fixture, Scope) {
	owned := f.findSpan(toPosition(key))
	return owned.cell, f.newScope(owned, testBucketKey)
}

func (f *splitFixture) newScope(owned *ownedSpan, routingKey routing.Key) Scope {
	f.scope.MinIdentifier += f.identifierStep
	f.scope.Time += f.timeStep
	scope := f.scope
	scope.Time, scope.SkippedTime = scope.Time+owned.skippedTime, scope.SkippedTime+owned.skippedTime
	scope.Key, scope.Span, scope.HistoryID = routingKey, owned.Span, owned.historyID
	scope.Offers = owned.cell.scope.Offers
	return scope
}

// callPartition sends request to the one partition that it selects.
func (f *splitFixture) callPartition(request *pb.Request) (*pb.Response, error) {
	routingKey := f.buildScope(request).Key
	owned := f.findSpan(routing.Position{Key: routingKey, ObjectKey: request.RoutedKey()})
	return owned.cell.tryInScope(f.newScope(owned, routingKey), request)
}

func (f *splitFixture) callAsClient(request *pb.Request) (*pb.Response, error) {
	switch m := request.Message().(type) {
	case *pb.ListObjectsRequest, *pb.ListObjectVersionsRequest, *pb.ListMultipartUploadsRequest:
		return f.collectPage(request.CloneVT())
	case *pb.GetBucketUsageRequest:
		return f.sumUsage(m.CloneVT())
	case *pb.AcknowledgeGarbageRequest:
		return f.acknowledgeInEachSpan(m.RecordIds)
	}
	response, err := f.callPartition(request)
	if errors.Is(err, ErrNeedsClosing) {
		cell, scope := f.findPartition("")
		require.NoError(f.t, cell.evaluator.CloseBucket(cell.store, scope))
		if refusal := f.publishState(); refusal != "" {
			return nil, pb.NewError(pb.Error_BUCKET_NOT_EMPTY, refusal)
		}
		response, err = f.callPartition(request)
	}
	if IsBucketMutation(request) {
		f.publishState()
	}
	return response, err
}

func (f *splitFixture) exchangeState(key string, sent *peerpb.BucketState) *peerpb.BucketStateResult {
	cell, scope := f.findPartition(key)
	result, err := cell.evaluator.ExchangeBucketState(cell.store, scope, sent)
	require.NoError(f.t, err)
	return result
}

func (f *splitFixture) publishState() (deletionRefusal string) {
	first := f.exchangeState("", nil)
	cell, scope := f.findPartition("")
	for result := first; result.EndKey != ""; {
		switch result = f.exchangeState(result.EndKey, first.State); {
		case result.State.Revision > first.State.Revision:
			f.exchangeState("", result.State)
			return f.publishState()
		case result.State.Revision < first.State.Revision:
			require.True(f.t, first.State.IsClosed)
			require.NoError(f.t, cell.evaluator.ReopenBucket(cell.store, scope, first.State.Revision))
			f.publishState()
			return result.DeletionRefusal
		}
	}
	require.NoError(f.t, cell.evaluator.FinishPublication(cell.store, scope, first.State.Revision))
	return ""
}

func (f *splitFixture) sumUsage(request *pb.GetBucketUsageRequest) (*pb.Response, error) {
	total := &pb.GetBucketUsageResponse{}
	for {
		response, err := f.callPartition(request.Envelope())
		if err != nil {
			return nil, err
		}
		usage := response.GetGetBucketUsage()
		require.Equal(f.t, request.PartitionKey, usage.Partition.GetStart())
		total.AddPartition(usage)
		if request.PartitionKey = usage.Partition.GetEnd(); request.PartitionKey == "" {
			return total.Envelope(), nil
		}
	}
}

func (f *splitFixture) acknowledgeInEachSpan(ids [][]byte) (*pb.Response, error) {
	for remaining := ids; len(remaining) > 0; {
		response, err := f.callPartition((&pb.AcknowledgeGarbageRequest{RecordIds: remaining}).Envelope())
		if err != nil {
			return nil, err
		}
		require.Positive(f.t, response.GetAcknowledgeGarbage().ProcessedCount)
		remaining = remaining[response.GetAcknowledgeGarbage().ProcessedCount:]
	}
	return (&pb.AcknowledgeGarbageResponse{ProcessedCount: int32(len(ids))}).Envelope(), nil
}

// listingFields gives the three listings one shape.
type listingFields struct {
	partitionKey *string
	maxCount     **int32
	markers      []*string
}

func getListingFields(request *pb.Request) listingFields {
	switch m := request.Message().(type) {
	case *pb.ListObjectsRequest:
		return listingFields{&m.PartitionKey, &m.MaxKeys, []*string{&m.StartAfter, &m.ContinuationToken}}
	case *pb.ListObjectVersionsRequest:
		return listingFields{&m.PartitionKey, &m.MaxKeys, []*string{&m.KeyMarker, &m.VersionIdMarker}}
	default:
		uploads := request.GetListMultipartUploads()
		markers := []*string{&uploads.KeyMarker, &uploads.UploadIdMarker}
		return listingFields{&uploads.PartitionKey, &uploads.MaxUploads, markers}
	}
}

type pageFields struct {
	entryCount       int
	isTruncated      *bool
	nextPartitionKey *string
	markers          []*string
}

func getPageFields(response *pb.Response) pageFields {
	if m := response.GetListObjects(); m != nil {
		markers := []*string{&m.NextMarker, &m.NextContinuationToken}
		return pageFields{len(m.Objects) + len(m.CommonPrefixes), &m.IsTruncated, &m.NextPartitionKey, markers}
	}
	if m := response.GetListObjectVersions(); m != nil {
		markers := []*string{&m.NextKeyMarker, &m.NextVersionIdMarker}
		return pageFields{len(m.Versions) + len(m.CommonPrefixes), &m.IsTruncated, &m.NextPartitionKey, markers}
	}
	m := response.GetListMultipartUploads()
	markers := []*string{&m.NextKeyMarker, &m.NextUploadIdMarker}
	return pageFields{len(m.Uploads) + len(m.CommonPrefixes), &m.IsTruncated, &m.NextPartitionKey, markers}
}

// fetchPage passes over the partitions without an entry.
func (f *splitFixture) fetchPage(request *pb.Request) (*pb.Response, error) {
	partitionKey := getListingFields(request).partitionKey
	defer func() { *partitionKey = "" }()
	for {
		response, err := f.callPartition(request)
		if err != nil {
			return nil, err
		}
		page := getPageFields(response)
		if page.entryCount > 0 || *page.nextPartitionKey == "" {
			return response, nil
		}
		require.False(f.t, *page.isTruncated)
		require.Greater(f.t, *page.nextPartitionKey, request.RoutedKey())
		*partitionKey = *page.nextPartitionKey
	}
}

// collectPage follows the markers of short pages until it has the page of a bucket with one partition.
func (f *splitFixture) collectPage(request *pb.Request) (*pb.Response, error) {
	fields := getListingFields(request)
	limit := resolvePageSize(*fields.maxCount)
	joined, err := f.fetchPage(request)
	for err == nil && *getPageFields(joined).nextPartitionKey != "" {
		page := getPageFields(joined)
		require.True(f.t, *page.isTruncated)
		for i, marker := range page.markers {
			*fields.markers[i] = *marker
		}
		*fields.maxCount, *page.nextPartitionKey = new(int32(max(limit-page.entryCount, 1))), ""
		var next *pb.Response
		next, err = f.fetchPage(request)
		if err != nil || (page.entryCount == limit && getPageFields(next).entryCount > 0) {
			break
		}
		*page.isTruncated, *page.markers[0], *page.markers[1] = false, "", ""
		proto.Merge(joined, next)
	}
	return joined, err
}

func neverPause() error { return nil }

// newCountEstimator counts each key as one byte.
func newCountEstimator(store kv.Reader) SizeEstimator {
	return func(bounds kv.Range) (keyCount uint64, _ error) {
		err := kv.Scan(store, bounds, func(_, _ []byte) error {
			keyCount++
			return nil
		})
		return keyCount, err
	}
}

func (f *splitFixture) beginSplit(boundary string) (*Split, error) {
	cell, scope := f.findPartition(boundary)
	return cell.evaluator.BeginSplit(cell.store, scope, boundary)
}

func (f *splitFixture) countRecords(split *Split) error {
	cell, _ := f.findPartition(split.upper.StartKey)
	cell.evaluator.Flush(cell.store)
	return split.CountRecords(cell.store, newCountEstimator(cell.store), neverPause)
}

// planTransfer returns nil if the partition with key has no transfer.
func (f *splitFixture) planTransfer(key string, prepared *Split) *TransferStep {
	cell, scope := f.findPartition(key)
	cell.evaluator.Flush(cell.store)
	step, err := PlanGarbageTransfer(cell.store, scope.getPartition().Start(), prepared, oneChunkLimits)
	require.NoError(f.t, err)
	return step
}

func (f *splitFixture) applyTransfer(step *TransferStep) {
	cell := f.findSpan(step.start).cell
	require.NoError(f.t, cell.evaluator.ApplyGarbageTransfer(cell.store, step))
}

// finishTransfers also abandons every preparation.
func (f *splitFixture) finishTransfers() {
	for _, key := range f.listStartKeys() {
		for step := f.planTransfer(key, nil); step != nil; step = f.planTransfer(key, nil) {
			f.applyTransfer(step)
		}
	}
}

func (f *splitFixture) listStartKeys() (keys []string) {
	for _, owned := range f.spans {
		keys = append(keys, owned.StartKey)
	}
	return keys
}

func (f *splitFixture) finishSplit(split *Split) error {
	cell, scope := f.findPartition(split.upper.StartKey)
	err := cell.evaluator.FinishSplit(cell.store, scope, split)
	if err == nil {
		f.cutSpan(split.upper.StartKey)
	}
	return err
}

// cutSpan changes only the ownership.
func (f *splitFixture) cutSpan(boundary string) {
	lower := f.findSpan(toPosition(boundary))
	upper := *lower
	lower.Span = routing.NewSpan(lower.Start(), toPosition(boundary))
	upper.Span = routing.NewSpan(toPosition(boundary), upper.End())
	f.spans = slices.Insert(f.spans, slices.Index(f.spans, lower)+1, &upper)
}

// splitAt moves each new partition to the other cell.
func (f *splitFixture) splitAt(boundaries ...string) {
	for _, boundary := range boundaries {
		split, err := f.beginSplit(boundary)
		require.NoError(f.t, err)
		require.NoError(f.t, f.countRecords(split))
		require.NoError(f.t, f.finishSplit(split))
		upper := f.findSpan(toPosition(boundary))
		f.moveSpan(upper, f.cells[1-slices.Index(f.cells, upper.cell)])
	}
}

// moveSpan copies and deletes the SpanRanges, as a move does.
func (f *splitFixture) moveSpan(moved *ownedSpan, destination *fixture) {
	source := moved.cell
	if source == destination {
		return
	}
	for _, cell := range f.cells {
		cell.evaluator.Flush(cell.store)
		cell.evaluator.InvalidateDeliveries()
	}
	for _, bounds := range SpanRanges(moved.Span) {
		require.NoError(f.t, kv.Scan(source.store, bounds, func(key, value []byte) error {
			destination.store.Set(key, value)
			return nil
		}))
		source.store.DeleteRange(bounds)
	}
	moved.cell = destination
}

// tryMerge first moves the upper partition to the cell of the lower.
func (f *splitFixture) tryMerge(boundary string) error {
	upperIndex := slices.Index(f.spans, f.findSpan(toPosition(boundary)))
	merged, upper := *f.spans[upperIndex-1], f.spans[upperIndex]
	f.moveSpan(upper, merged.cell)
	merged.Span = routing.NewSpan(merged.Start(), upper.End())
	merged.skippedTime = max(merged.skippedTime, upper.skippedTime)
	sides := [2]MergedSide{{f.scope.ResumeTime, merged.historyID}, {f.scope.ResumeTime, upper.historyID}}
	if merged.historyID != upper.historyID {
		merged.historyID = rand.Uint64()
	}
	scope := f.newScope(&merged, testBucketKey)
	err := merged.cell.evaluator.MergePartitions(merged.cell.store, scope, boundary, sides)
	if err == nil {
		f.spans = slices.Replace(f.spans, upperIndex-1, upperIndex+1, &merged)
	}
	return err
}

func (f *splitFixture) mergeAll() {
	for len(f.spans) > 1 {
		f.finishTransfers()
		require.NoError(f.t, f.tryMerge(f.spans[1].StartKey))
	}
	f.finishTransfers()
}

// requireExactRecords compares each record with a recount, and finds rows outside the spans of their cell.
func (f *splitFixture) requireExactRecords() {
	ownedKeyCounts := map[*fixture]uint64{}
	for _, owned := range f.spans {
		store := owned.cell.store
		owned.cell.evaluator.Flush(store)
		var bucket bucketReader
		require.NoError(f.t, bucket.load(store, owned.ClipToBucket(testBucketKey)))
		counted, err := bucket.countUsage(bucket.getPartition(), neverPause)
		require.NoError(f.t, err)
		require.Equal(f.t, counted, bucket.usage, "partition %v", owned.Span)
		require.NoError(f.t, VerifyBuckets(store, owned.Span, func(int64) {}))
		garbage, err := SummarizeGarbage(store, owned.Span)
		require.NoError(f.t, err)
		require.Equal(f.t, counted.garbage, totals{garbage.RecordCount, garbage.Bytes})
		for _, bounds := range SpanRanges(owned.Span) {
			keyCount, _ := newCountEstimator(store)(bounds)
			ownedKeyCounts[owned.cell] += keyCount
		}
	}
	for _, cell := range f.cells {
		keyCount, _ := newCountEstimator(cell.store)(kv.AllKeys())
		require.Equal(f.t, ownedKeyCounts[cell], keyCount)
	}
}
