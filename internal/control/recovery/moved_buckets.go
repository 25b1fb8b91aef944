package recovery

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"google.golang.org/grpc"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// addMovedBuckets adds to summary.AffectedBuckets those that can have moved into the cell after its
// surviving state. They lose their writes since the handoff, and only the awaited cell has their names.
func (r Region) addMovedBuckets(
	ctx context.Context, summary *cellindexv1.CellRecoveryPlan, serving []*ownership.State,
) error {
	if summary.AffectedBuckets == nil {
		return nil
	}
	for _, recovered := range summary.Spans {
		if recovered.Outcome == cellindexv1.SpanRecovery_EMPTY {
			summary.AffectedBuckets.IsIncomplete = true
		}
		if recovered.AwaitedCell == "" || recovered.Outcome == cellindexv1.SpanRecovery_RELINQUISHED {
			continue
		}
		span, spanErr := routing.ParseSpan(recovered.Span)
		awaited, cellErr := routing.ParseCellID(recovered.AwaitedCell)
		if err := errors.Join(spanErr, cellErr); err != nil {
			return err
		}
		isOwner := func(state *ownership.State) bool { return state.FindOwned(span.Start()) != nil }
		if !slices.ContainsFunc(serving, isOwner) {
			r.addStoredBuckets(ctx, summary.AffectedBuckets, awaited, span)
		}
	}
	return nil
}

// addStoredBuckets adds the buckets in span that any readable replica of cell id has.
// Only a majority is sure to have all.
func (r Region) addStoredBuckets(
	ctx context.Context, affected *cellindexv1.AffectedBuckets, id routing.CellID, span routing.Span,
) {
	inspectSpan := func(
		host peerpb.HostServiceClient, ctx context.Context, target *peerpb.HostTarget, options ...grpc.CallOption,
	) (*peerpb.InspectReplicasResponse, error) {
		target.ContentSpan = span.Proto()
		return host.InspectReplicas(ctx, target, options...)
	}
	nodes, completeNodes := r.Map.CellNodes(id), map[string]bool{}
	for _, inspected := range r.inspectDirectories(ctx, id, nodes, inspectSpan).copies {
		if inspected.Content != nil && r.addListedBuckets(affected, inspected.Content, span) {
			completeNodes[inspected.node.Name] = true
		}
	}
	affected.IsIncomplete = affected.IsIncomplete || len(completeNodes) <= len(nodes)/2
}

// addListedBuckets adds the buckets of content that are in span, and reports whether content lists all that it counts.
func (r Region) addListedBuckets(affected, content *cellindexv1.AffectedBuckets, span routing.Span) (isComplete bool) {
	var listedCount uint64
	for _, account := range content.Accounts {
		listedCount += uint64(len(account.Buckets))
		for _, bucket := range account.Buckets {
			if span.TouchesBucket(r.Map.Hasher().Key(account.Name, bucket)) {
				insertBucket(affected, account.Name, bucket)
			}
		}
	}
	return listedCount == content.BucketCount
}

// insertBucket keeps affected sorted, and ignores a bucket that it lists.
func insertBucket(affected *cellindexv1.AffectedBuckets, account, bucket string) {
	accountIndex, found := slices.BinarySearchFunc(affected.Accounts, account,
		func(listed *cellindexv1.AffectedBuckets_Account, name string) int {
			return cmp.Compare(listed.Name, name)
		})
	if !found {
		added := &cellindexv1.AffectedBuckets_Account{Name: account}
		affected.Accounts = slices.Insert(affected.Accounts, accountIndex, added)
		affected.AccountCount++
	}
	listed := affected.Accounts[accountIndex]
	if bucketIndex, found := slices.BinarySearch(listed.Buckets, bucket); !found {
		listed.Buckets = slices.Insert(listed.Buckets, bucketIndex, bucket)
		affected.BucketCount++
	}
}
