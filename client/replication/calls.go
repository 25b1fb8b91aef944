package replication

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/concurrent"
)

// bucketState is the role and the settings of one of the two buckets.
type bucketState = cellindexv1.GetBucketStandbyResponse

// callRegion repeats a call that had no effect, as under a rate limit, which a new attempt would exceed again.
// After an unknown outcome the attempt must end, because the call could commit after a later one.
func (r *replicator) callRegion(
	ctx context.Context, region *client.Client, body cellindexv1.RequestBody,
) (*cellindexv1.Response, error) {
	for delay, startTime := minRetryDelay, time.Now(); ; delay = min(2*delay, maxRetryDelay) {
		request := body.Envelope()
		response, err := region.Do(ctx, request)
		if request.IsMutation() && mayHaveApplied(err) {
			r.hasChanged.Store(true)
		}
		isRefused := errors.Is(err, cellindexv1.Error_RATE_LIMITED) || errors.Is(err, cellindexv1.Error_OVERLOADED)
		if !isRefused || mayHaveApplied(err) || time.Since(startTime) > outageTimeout || !concurrent.Sleep(ctx, delay) {
			return response, err
		}
	}
}

// mayHaveApplied takes the result of a call.
func mayHaveApplied(err error) bool {
	outcome := cellindexv1.AsError(err).GetOutcome()
	return outcome != cellindexv1.Error_REJECTED && outcome != cellindexv1.Error_NOT_APPLIED
}

func (r *replicator) fetchState(ctx context.Context, region *client.Client) (*bucketState, error) {
	response, err := r.callRegion(ctx, region,
		&cellindexv1.GetBucketStandbyRequest{Account: r.Account, Bucket: r.Bucket})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", r.nameBucketIn(region), err)
	}
	return response.GetGetBucketStandby(), nil
}

func (r *replicator) fetchUsage(
	ctx context.Context, region *client.Client,
) (*cellindexv1.GetBucketUsageResponse, error) {
	response, err := r.callRegion(ctx, region, &cellindexv1.GetBucketUsageRequest{Account: r.Account, Bucket: r.Bucket})
	return response.GetGetBucketUsage(), err
}

func countVersions(usage *cellindexv1.GetBucketUsageResponse) int64 {
	return usage.GetObjectCount() + usage.GetNoncurrentVersionCount() + usage.GetDeleteMarkerCount()
}

// fetchHistoryIDs returns those of the bucket's partitions. A recovery, which can lose writes, replaces one.
func (r *replicator) fetchHistoryIDs(ctx context.Context, region *client.Client) ([]uint64, error) {
	partitions := region.ListPartitions(r.Account, r.Bucket)
	ids := make([]uint64, len(partitions))
	fetchID := func(ctx context.Context, i int, keys *cellindexv1.KeyRange) error {
		response, err := r.callRegion(ctx, region, &cellindexv1.GetBucketRequest{
			Account: r.Account, Bucket: r.Bucket, Key: keys.Start, OmitSpanTime: true,
		})
		ids[i] = response.GetGetBucket().GetHistoryId()
		return err
	}
	err := concurrent.ForEach(ctx, maxCallCount, partitions, fetchID)
	slices.Sort(ids)
	return slices.Compact(ids), err
}

func (r *replicator) replaceStandby(
	ctx context.Context, region *client.Client, request *cellindexv1.PutBucketStandbyRequest,
) error {
	request.Account, request.Bucket = r.Account, r.Bucket
	_, err := r.callRegion(ctx, region, request)
	// During an upgrade, the next leader can lack if_revision.
	if errors.Is(err, cellindexv1.Error_PRECONDITION_FAILED) ||
		(request.IfRevision != nil && errors.Is(err, cellindexv1.Error_NOT_IMPLEMENTED)) {
		return fmt.Errorf("%w: %w", errNewAttempt, err)
	}
	return err
}

// newRoleChange returns a promotion that fails unless the bucket still has state.
func newRoleChange(state *bucketState) *cellindexv1.PutBucketStandbyRequest {
	return &cellindexv1.PutBucketStandbyRequest{
		BucketId: state.BucketId, IfWriterId: state.Standby.GetWriterId(), IfRevision: state.Revision,
	}
}

// recordHandover precedes the demotion of the bucket in region, and does nothing for a standby.
// After it, no recovery makes the bucket an owner again.
func (r *replicator) recordHandover(
	ctx context.Context, region *client.Client, state *bucketState, historyIDs []uint64,
) error {
	if state.Standby != nil {
		return nil
	}
	if state.Revision == nil {
		return fmt.Errorf("%w: %s cannot record its demotion before protocol version 6. Upgrade that region first",
			ErrRefused, r.nameBucketIn(region))
	}
	_, err := region.RecordHandover(ctx, &cellindexv1.RecordHandoverRequest{
		Account: r.Account, Bucket: r.Bucket, DemotionCount: state.DemotionCount + 1, HistoryIds: historyIDs,
		IsOverwritten: region == r.Destination,
	})
	if mayHaveApplied(err) {
		r.hasChanged.Store(true)
	} else if errors.Is(err, cellindexv1.Error_PRECONDITION_FAILED) {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	return err
}
