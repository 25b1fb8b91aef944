package replication

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/routing"
)

// A changed checkpoint is stored after storeInterval. An idle run checks both buckets after idleStoreInterval.
const (
	storeInterval     = 2 * time.Second
	idleStoreInterval = 5 * time.Second
)

// checkpoint is the JSON in BucketStandby.checkpoint.
//
// Invariant: while the standby's partitions have only HistoryIDs, applying the changes after
// Cursor makes each copied key equal to the source's, except for LockedKeys.
type checkpoint struct {
	// MustBeEmpty means that the bucket has become a standby, and can have been written just before.
	MustBeEmpty    bool   `json:"mustBeEmpty,omitempty"`
	SourceBucketID string `json:"sourceBucketId,omitempty"`
	// IsDemoted means that a cutover has made the bucket a standby, and that nothing has written to it since.
	// Of two standbys, only such a one has every acknowledged write.
	IsDemoted bool `json:"isDemoted,omitempty"`
	// DemotedHistoryIDs are those of its partitions then. A recovery can undo later writes, and a later cutover.
	DemotedHistoryIDs []uint64 `json:"demotedHistoryIds,omitempty"`
	// Cursor is empty until a copy begins.
	Cursor []byte `json:"cursor,omitempty"`
	// Until IsCopied, the keys below NextKey are copied.
	IsCopied   bool     `json:"isCopied,omitempty"`
	NextKey    string   `json:"nextKey,omitempty"`
	LockedKeys []string `json:"lockedKeys,omitempty"`
	HistoryIDs []uint64 `json:"historyIds,omitempty"`
}

// decodeCheckpoint returns the zero checkpoint for that of another kind of writer.
func decodeCheckpoint(standby *cellindexv1.BucketStandby) (decoded checkpoint) {
	if json.Unmarshal(standby.GetCheckpoint(), &decoded) != nil {
		return checkpoint{}
	}
	return decoded
}

func (c *checkpoint) encode() []byte {
	encoded, _ := json.Marshal(c) // It fails for no value of these types.
	return encoded
}

func (c *checkpoint) isKeyCopied(key string) bool { return c.IsCopied || key < c.NextKey }

// IsCopyIncomplete reports whether Run has begun a copy to standby, or a resynchronization, and has not finished it.
func IsCopyIncomplete(standby *cellindexv1.BucketStandby) bool {
	decoded := decodeCheckpoint(standby)
	return len(decoded.HistoryIDs) > 0 && !decoded.IsCopied
}

func drawWriterID() uint64 { return max(rand.Uint64(), 1) }

func (r *replicator) fetchState(
	ctx context.Context, region *client.Client,
) (*cellindexv1.GetBucketStandbyResponse, error) {
	state, err := region.GetBucketStandby(
		ctx,
		&cellindexv1.GetBucketStandbyRequest{Account: r.Account, Bucket: r.Bucket},
	)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", r.nameBucketIn(region), err)
	}
	return state, nil
}

func (r *replicator) fetchUsage(
	ctx context.Context,
	region *client.Client,
) (*cellindexv1.GetBucketUsageResponse, error) {
	return region.GetBucketUsage(ctx, &cellindexv1.GetBucketUsageRequest{Account: r.Account, Bucket: r.Bucket})
}

func countVersions(usage *cellindexv1.GetBucketUsageResponse) int64 {
	return usage.GetObjectCount() + usage.GetNoncurrentVersionCount() + usage.GetDeleteMarkerCount()
}

func (r *replicator) createDestination(ctx context.Context) error {
	_, err := r.Destination.CreateBucket(ctx, &cellindexv1.CreateBucketRequest{Account: r.Account, Bucket: r.Bucket})
	if errors.Is(err, cellindexv1.Error_BUCKET_ALREADY_OWNED_BY_YOU) {
		return nil
	}
	r.mayDemoteDestination = err == nil
	return err
}

// fetchHistoryIDs returns those of the bucket's partitions. A recovery, which can lose writes, replaces one.
func (r *replicator) fetchHistoryIDs(ctx context.Context, region *client.Client) ([]uint64, error) {
	routes := routing.MustParseMap(region.Map())
	partitions := routes.ListPartitions(routes.Hasher().Key(r.Account, r.Bucket))
	ids := make([]uint64, len(partitions))
	err := concurrent.ForEach(
		ctx,
		maxCallCount,
		partitions,
		func(ctx context.Context, i int, route routing.Route) error {
			response, err := region.GetBucket(ctx, &cellindexv1.GetBucketRequest{
				Account: r.Account, Bucket: r.Bucket, Key: route.Span.StartKey, OmitSpanTime: true,
			})
			ids[i] = response.GetHistoryId()
			return err
		},
	)
	slices.Sort(ids)
	return slices.Compact(ids), err
}

func containsAll(known, ids []uint64) bool {
	return !slices.ContainsFunc(ids, func(id uint64) bool { return !slices.Contains(known, id) })
}

func (c *checkpoint) hasHistories(ids []uint64) bool { return containsAll(c.HistoryIDs, ids) }

// claimStandby begins an attempt. isComplete means that an earlier one has finished the cutover.
func (r *replicator) claimStandby(ctx context.Context) (isComplete bool, _ error) {
	// A cutover changes the source first, so only a later read of the source explains the destination's role.
	destination, err := r.fetchState(ctx, r.Destination)
	if err != nil && !errors.Is(err, cellindexv1.Error_NO_SUCH_BUCKET) {
		return false, err
	}
	source, err := r.fetchState(ctx, r.Source)
	if errors.Is(err, cellindexv1.Error_NO_SUCH_BUCKET) && r.Mode != Follow {
		r.hasSeenSource = false
	}
	if err != nil {
		return false, err
	}
	r.hasSeenSource = true
	isDestinationOwner := destination != nil && destination.Standby == nil
	if r.Mode == CutOver && isDestinationOwner && source.Standby.GetSource() == r.nameDestination() {
		return true, r.confirmCutover(source, destination)
	}
	if err := r.checkSourceRole(ctx, source); err != nil {
		return false, err
	}
	if err := r.checkRepeatedCutover(source, destination); err != nil {
		return false, err
	}
	if destination == nil {
		if err := r.createDestination(ctx); err != nil {
			return false, err
		}
		return r.claimStandby(ctx)
	}
	historyIDs, err := r.fetchHistoryIDs(ctx, r.Destination)
	if err != nil {
		return false, err
	}
	if err := r.loadCheckpoint(ctx, source.BucketId, destination, historyIDs); err != nil {
		return false, err
	}
	if !r.checkpoint.hasHistories(historyIDs) {
		r.restartCopy("a recovery can have lost writes of the standby")
		r.checkpoint.HistoryIDs = historyIDs
	}
	if r.Overwrite && isDestinationOwner && !r.mayDemoteDestination { // It can have the source's locations.
		if err := r.recordHandover(ctx, r.Destination, destination, historyIDs); err != nil {
			return false, err
		}
		r.mayDemoteDestination = true
		return r.claimStandby(ctx) // A whole cutover can have passed meanwhile.
	}
	previousID := destination.Standby.GetWriterId()
	r.writerID, r.destinationID, r.isCheckpointStored = drawWriterID(), destination.BucketId, false
	r.ownWriterIDs = append(r.ownWriterIDs, previousID, r.writerID)
	if err := r.putStandby(ctx, previousID, nil); err != nil {
		return false, err
	}
	r.ownWriterIDs, r.hasClaimed, r.mayDemoteDestination = []uint64{r.writerID}, true, false
	if r.checkpoint.MustBeEmpty {
		if err := r.confirmEmptyStandby(ctx); err != nil {
			return false, err
		}
	}
	return false, r.putStandby(ctx, r.writerID, source.Configuration)
}

// loadCheckpoint keeps the one in memory, which is newer, while the standby is as this run has left it.
func (r *replicator) loadCheckpoint(
	ctx context.Context, sourceID string, destination *cellindexv1.GetBucketStandbyResponse, historyIDs []uint64,
) error {
	standby := destination.Standby
	isUnrecovered := r.destinationID == destination.BucketId && r.checkpoint.hasHistories(historyIDs)
	isCopy := standby.GetSource() == r.nameSource()
	switch {
	case isUnrecovered && slices.Contains(r.ownWriterIDs, standby.GetWriterId()):
	case isUnrecovered && standby == nil:
		return fmt.Errorf("%w: %s has been promoted", ErrRefused, r.nameDestination())
	case isUnrecovered && r.hasClaimed && r.Mode != CutOver: // Earlier, it can be the delayed claim of a killed run.
		return fmt.Errorf("another replicator has taken over %s", r.nameDestination())
	default:
		r.checkpoint = decodeCheckpoint(standby)
		r.checkpoint.IsDemoted, r.checkpoint.DemotedHistoryIDs = false, nil
	}
	if isCopy && r.checkpoint.SourceBucketID == sourceID {
		return nil
	}
	if !r.Overwrite {
		if err := r.checkDestinationIsEmpty(ctx); err != nil {
			return err
		}
	}
	r.checkpoint = checkpoint{SourceBucketID: sourceID, MustBeEmpty: !r.Overwrite && standby == nil}
	return nil
}

func (r *replicator) checkDestinationIsEmpty(ctx context.Context) error {
	usage, err := r.fetchUsage(ctx, r.Destination)
	if count := countVersions(usage); count+usage.GetUploadCount() > 0 {
		return fmt.Errorf("%w: %s has %d versions and %d open uploads, and is no standby of the source's present "+
			"bucket ID. Pass --overwrite to replace its versions",
			ErrRefused, r.nameDestination(), count, usage.UploadCount)
	}
	return err
}

// confirmEmptyStandby returns a bucket that was written before its demotion to its users.
func (r *replicator) confirmEmptyStandby(ctx context.Context) error {
	err := r.checkDestinationIsEmpty(ctx)
	if errors.Is(err, ErrRefused) {
		return cmp.Or(r.promoteDestination(ctx), err)
	}
	r.checkpoint.MustBeEmpty, r.isCheckpointStored = err != nil, false
	return err
}

// restartCopy makes the next chunk compare the buckets from their first key.
func (r *replicator) restartCopy(reason string) {
	if len(r.checkpoint.Cursor) > 0 {
		r.Logger.Warn("resynchronizing the standby", "reason", reason)
	}
	c := &r.checkpoint
	c.Cursor, c.IsCopied, c.NextKey, c.LockedKeys = nil, false, "", nil
	r.progress.ComparedCount, r.isCheckpointStored = 0, false
}

// putStandby stores the checkpoint, and configuration unless that is nil.
func (r *replicator) putStandby(
	ctx context.Context, ifWriterID uint64, configuration *cellindexv1.BucketConfiguration,
) error {
	// The cursor of an idle source advances, but the stored one stays valid, and a new one would be a new revision.
	if !r.isCheckpointStored {
		r.encodedCheckpoint = r.checkpoint.encode()
	}
	err := r.replaceStandby(ctx, r.Destination, &cellindexv1.PutBucketStandbyRequest{
		BucketId: r.destinationID, IfWriterId: ifWriterID, Configuration: configuration,
		Standby: &cellindexv1.BucketStandby{
			WriterId: r.writerID, Source: r.nameSource(), Checkpoint: r.encodedCheckpoint,
		},
	})
	r.storeTime, r.isCheckpointStored = time.Now(), err == nil
	return err
}

func (r *replicator) replaceStandby(
	ctx context.Context, region *client.Client, request *cellindexv1.PutBucketStandbyRequest,
) error {
	request.Account, request.Bucket = r.Account, r.Bucket
	_, err := region.PutBucketStandby(ctx, request)
	if errors.Is(err, cellindexv1.Error_PRECONDITION_FAILED) {
		return fmt.Errorf("%w: %w", errNewAttempt, err)
	}
	return err
}

// storeCheckpoint also copies the source's settings, and checks that neither bucket has been replaced or recovered.
func (r *replicator) storeCheckpoint(ctx context.Context) error {
	source, err := r.fetchState(ctx, r.Source)
	// The feed of a deleted source can still have its last removals, and ends the attempt after them.
	if err != nil && !errors.Is(err, cellindexv1.Error_NO_SUCH_BUCKET) {
		return err
	}
	historyIDs, err := r.fetchHistoryIDs(ctx, r.Destination)
	switch {
	case err != nil:
		return err
	case source != nil && source.BucketId != r.checkpoint.SourceBucketID:
		return errSourceReplaced
	case !r.checkpoint.hasHistories(historyIDs):
		return fmt.Errorf("%w: a cell of the standby has been recovered", errNewAttempt)
	default:
		return r.putStandby(ctx, r.writerID, source.GetConfiguration())
	}
}

var errSourceReplaced = fmt.Errorf("%w: the source has been deleted and created again", errNewAttempt)

func (r *replicator) storeCheckpointIfDue(ctx context.Context) error {
	if age := time.Since(r.storeTime); age < storeInterval || (r.isCheckpointStored && age < idleStoreInterval) {
		return nil
	}
	return r.storeCheckpoint(ctx)
}
