package client

import (
	"cmp"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

const (
	splitAccount = "account"
	splitBucket  = "split"
)

// fakeSplitBucket is a set of keys in partitions. The mutex of its region guards it.
type fakeSplitBucket struct {
	region *fakeRegion
	key    routing.Key
	// partitions is sorted. The n-th has the history n+1, and its span time is n hours ahead.
	partitions []routing.Route
	objectKeys []string
	// deletions holds the results by request ID.
	deletions map[string][]*cellindexv1.DeleteObjectsResponse
	// observe, if set, precedes each call that reaches its partition.
	observe func(*callpb.Call)
	// usageFailure, if set, answers GetBucketUsage in each partition but the first.
	usageFailure *cellindexv1.Error
}

// splitBucketAt creates splitBucket, with partitions that alternate between cell 1 and cell 2.
func (r *fakeRegion) splitBucketAt(boundaries []string, objectKeys ...string) *fakeSplitBucket {
	b := &fakeSplitBucket{
		region: r, key: r.owners.Hasher().Key(splitAccount, splitBucket), objectKeys: objectKeys,
		deletions: make(map[string][]*cellindexv1.DeleteObjectsResponse),
	}
	b.setBoundaries(boundaries...)
	r.updateState(func() { r.split = b })
	return b
}

func (b *fakeSplitBucket) setBoundaries(boundaries ...string) {
	b.partitions = nil
	bounds := slices.Concat([]string{""}, boundaries, []string{""})
	for i := range len(bounds) - 1 {
		span := routing.Span{First: b.key, Last: b.key, StartKey: bounds[i], EndKey: bounds[i+1]}
		b.partitions = append(b.partitions, routing.Route{Span: span, Cell: CellID(1 + i%fakeCellCount), Epoch: 2})
	}
}

func (b *fakeSplitBucket) publishRoutes() {
	b.region.publishChange(routing.Change{SetRoutes: b.partitions})
}

func (b *fakeSplitBucket) executeCall(
	cell CellID, received *callpb.Call, reply *callpb.Reply,
) (*cellindexv1.Response, *cellindexv1.Error) {
	if b.observe != nil {
		b.observe(received)
	}
	request := received.Request
	position := routing.Position{Key: b.key, ObjectKey: request.RoutedKey()}
	index := slices.IndexFunc(b.partitions, func(route routing.Route) bool { return route.Span.Contains(position) })
	span := b.partitions[index].Span
	if owner := b.partitions[index].Cell; owner != cell {
		failure := cellindexv1.NewError(cellindexv1.Error_WRONG_CELL, "not the owner")
		failure.Redirect = &cellindexv1.Redirect{Span: span.Proto(), Cell: uint32(owner), Epoch: 2}
		return nil, failure
	}
	if !received.SupportsPartitions {
		return nil, cellindexv1.NewError(cellindexv1.Error_NOT_IMPLEMENTED, "the bucket is split")
	}
	reply.SpanTime = int64(time.Since(b.region.spanTimeOrigin) + time.Duration(index)*time.Hour)
	reply.ClockId, reply.HistoryId = uint64(index+1), uint64(index+1)
	if received.ReportSpan {
		reply.Span = span.Proto()
	}
	keyRange := &cellindexv1.KeyRange{Start: span.StartKey, End: span.EndKey}
	keys := slices.DeleteFunc(slices.Clone(b.objectKeys), func(key string) bool { return !keyRange.Contains(key) })
	switch {
	case request.GetListObjects() != nil:
		return listFakeKeys(request.GetListObjects(), keys, span.EndKey).Envelope(), nil
	case request.GetGetBucketUsage() != nil && b.usageFailure != nil && index > 0:
		return nil, b.usageFailure.CloneVT()
	case request.GetGetBucketUsage() != nil:
		count := int64(len(keys))
		usage := &cellindexv1.GetBucketUsageResponse{ObjectCount: count, GarbageBytes: 2 * count, Partition: keyRange}
		return usage.Envelope(), nil
	case request.GetDeleteObjects() != nil && received.CommitDeadline < reply.SpanTime:
		return nil, cellindexv1.NewError(cellindexv1.Error_DEADLINE_PASSED, "deadline has passed")
	case request.GetDeleteObjects() != nil:
		return b.deleteKeys(cmp.Or(received.RequestId, request.RequestID()), request, keyRange).Envelope(), nil
	case request.GetGetObject() != nil && !slices.Contains(keys, position.ObjectKey):
		return nil, cellindexv1.NewError(cellindexv1.Error_NO_SUCH_KEY, "no such key")
	}
	return (&cellindexv1.GetObjectResponse{}).Envelope(), nil
}

func (b *fakeSplitBucket) scanBuckets() *cellindexv1.ScanBucketsResponse {
	return &cellindexv1.ScanBucketsResponse{NextCursor: []byte{1}, Buckets: []*cellindexv1.ScannedBucket{
		{Account: splitAccount, Name: splitBucket, NeedsUsageSum: true},
		{Account: splitAccount, Name: "whole", Usage: &cellindexv1.GetBucketUsageResponse{ObjectCount: 9}},
	}}
}

func listFakeKeys(request *cellindexv1.ListObjectsRequest, keys []string, end string) *cellindexv1.ListObjectsResponse {
	page := &cellindexv1.ListObjectsResponse{NextPartitionKey: end}
	for _, key := range keys {
		if key > request.StartAfter {
			page.Objects = append(page.Objects, &cellindexv1.ObjectSummary{Key: key})
			page.IsTruncated, page.NextMarker = end != "", key
		}
	}
	return page
}

// deleteKeys rejects the entries of absent keys, and so shows any that is applied twice.
func (b *fakeSplitBucket) deleteKeys(
	requestID string, request *cellindexv1.Request, covered *cellindexv1.KeyRange,
) *cellindexv1.DeleteObjectsResponse {
	for _, retained := range b.deletions[requestID] {
		switch {
		case retained.Covered.Contains(request.RoutedKey()):
			return retained
		case retained.Covered.Start < request.RoutedKey():
			covered.Start = max(covered.Start, retained.Covered.End)
		case covered.Contains(retained.Covered.Start):
			covered.End = retained.Covered.Start
		}
	}
	response := &cellindexv1.DeleteObjectsResponse{Covered: covered}
	var entryCount uint32
	for _, entry := range request.GetDeleteObjects().Objects {
		if !covered.Contains(entry.Key) {
			continue
		}
		result := &cellindexv1.DeleteResult{Key: entry.Key}
		if entryCount++; request.GetDeleteObjects().Quiet {
			result.EntryNumber = entryCount
		}
		if !slices.Contains(b.objectKeys, entry.Key) {
			result.Error = cellindexv1.NewError(cellindexv1.Error_NO_SUCH_KEY, "no such key")
		}
		b.objectKeys = slices.DeleteFunc(b.objectKeys, func(key string) bool { return key == entry.Key })
		if result.Error != nil || !request.GetDeleteObjects().Quiet {
			response.Results = append(response.Results, result)
		}
	}
	b.deletions[requestID] = append(b.deletions[requestID], response)
	return response
}
