package replication

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/concurrent"
)

// The source withholds the garbage of the changes that the standby can lack, so a promoted standby has its bytes.
//
// Invariant: while isHeldIn is true of the stored checkpoint, the owner of the standby's locations has freed none of
// them, unless an operator has released the hold or a recovery has lost it.

// A follower advances its hold after holdInterval if it has applied a change, and otherwise after idleHoldInterval.
const (
	holdInterval     = 5 * time.Second
	idleHoldInterval = time.Minute
)

// firstKey is the lowest object key.
const firstKey = "\x00"

// partitionMarks has a mark for the hash of each partition's first key. With the keys, a checkpoint would be too large.
type partitionMarks map[uint64]uint64

func hashKey(key string) uint64 {
	sum := sha256.Sum256([]byte(key))
	return binary.BigEndian.Uint64(sum[:])
}

// holdResult combines the responses of all partitions to HoldGarbage.
type holdResult struct {
	marks                           partitionMarks
	earlierHolds                    []string
	isNew, hasEnded, hasHeldGarbage bool
}

// garbageHold is the state of one attempt's hold.
type garbageHold struct {
	// marks are from the last call, and nil without a hold.
	marks    partitionMarks
	callTime time.Time
	// pendingCallCount further calls release the garbage of the last applied change: one marks, and one confirms.
	pendingCallCount int
	// isInOwner means that the source has been an owner, or has had a hold in one, since it has had this hold.
	isInOwner bool
}

// IsHeld reports whether the owner of a standby's locations has withheld all that the standby references. It is true
// for a standby of another kind of writer, which must ensure that itself.
func IsHeld(
	ctx context.Context, region *client.Client, account, bucket string, standby *cellindexv1.BucketStandby,
) (bool, error) {
	decoded := decodeCheckpoint(standby)
	if decoded.SourceBucketID == "" {
		return true, nil
	}
	r := &replicator{Config: Config{Account: account, Bucket: bucket}}
	historyIDs, err := r.fetchHistoryIDs(ctx, region)
	// A cutover promotes its destination only after it has ended WITHHOLD.
	isWithheld := standby.EarlierGarbage == cellindexv1.BucketStandby_WITHHOLD &&
		containsAll(decoded.DemotedHistoryIDs, historyIDs)
	return err == nil && (isWithheld || decoded.isHeldIn(historyIDs)), err
}

// isHeldIn is false after a recovery of the standby, which can return versions that the hold has passed.
func (c *checkpoint) isHeldIn(historyIDs []uint64) bool {
	return c.IsHeld && c.hasHistories(historyIDs)
}

// beginHold holds all garbage of the source, unless the standby has a hold.
func (r *replicator) beginHold(ctx context.Context) error {
	r.hold = garbageHold{callTime: time.Now(), pendingCallCount: 2}
	if r.endsWritePause { // A demoted source withholds all its garbage.
		return nil
	}
	err := r.createHold(ctx)
	if r.checkpoint.IsHeld && !r.hold.isInOwner && !r.isTemporary(err) {
		r.checkpoint.IsHeld, r.isCheckpointStored = false, false
		err = cmp.Or(err, r.putCheckpoint(ctx, &cellindexv1.PutBucketStandbyRequest{IfWriterId: r.writerID}))
	}
	return err
}

// createHold also returns nil if the replication may continue without a hold.
func (r *replicator) createHold(ctx context.Context) error {
	if !r.hasSourceRevision { // Such a node lacks the method.
		return nil
	}
	err := r.holdPartitions(ctx, nil)
	switch {
	case errors.Is(err, cellindexv1.Error_PRECONDITION_FAILED):
		return fmt.Errorf("%w: %w", ErrRefused, err)
	// The leader of a later partition can be a node without the method. It finds no body in the request.
	case errors.Is(err, cellindexv1.Error_INVALID_ARGUMENT), errors.Is(err, cellindexv1.Error_NOT_IMPLEMENTED):
		r.Logger.Warn("the source frees the bytes of a lagging standby after its grace period", "error", err)
		return nil
	case err != nil:
		return err
	}
	source, err := r.fetchValidSource(ctx)
	// A cutover passes on only the holds that precede its demotion.
	isPassedOn := r.checkpoint.IsHeld && r.checkpoint.IsCopied && decodeCheckpoint(source.GetStandby()).IsDemoted
	if r.hold.isInOwner = err == nil && (r.isSourceHeld || isPassedOn); err == nil && !r.hold.isInOwner {
		r.Logger.Warn("the source is a standby without a hold, so its owner frees bytes that this copy can reference")
	}
	return err
}

// restoreHold precedes the comparison with a recovered source, which can have lost the hold, and be refused.
// That counts as a change only if a partition lacks the hold.
func (r *replicator) restoreHold(ctx context.Context) error {
	if !r.checkpoint.IsHeld {
		return nil
	}
	hadChanged := r.hasChanged.Load()
	result, err := r.sendHold(ctx, r.Source, r.newHoldRequest(), nil)
	if err == nil {
		r.hasChanged.Store(hadChanged || result.isNew)
	}
	return err
}

func (r *replicator) newHoldRequest() *cellindexv1.HoldGarbageRequest {
	return &cellindexv1.HoldGarbageRequest{BucketId: r.checkpoint.SourceBucketID, Standby: r.nameDestination()}
}

// recordCatchUp follows a pass over the feed with a complete copy.
func (r *replicator) recordCatchUp() {
	if r.hold.isInOwner && !r.checkpoint.IsHeld && len(r.checkpoint.LockedKeys) == 0 {
		r.checkpoint.IsHeld, r.isCheckpointStored = true, false
	}
}

// advanceHoldIfDue requires that the standby has caught up since the last call of holdPartitions.
func (r *replicator) advanceHoldIfDue(ctx context.Context) error {
	isIdle := (r.hold.pendingCallCount == 0 && r.checkpoint.PendingMarks == nil) || r.hold.marks == nil
	switch age := time.Since(r.hold.callTime); {
	case age < holdInterval || (isIdle && age < idleHoldInterval):
		return nil
	case r.hold.marks == nil:
		return r.beginHold(ctx)
	default:
		return r.advanceHold(ctx)
	}
}

// advanceHold has the same requirement.
func (r *replicator) advanceHold(ctx context.Context) error {
	if r.hold.marks == nil || len(r.checkpoint.LockedKeys) > 0 {
		return nil
	}
	confirmed, err := r.selectConfirmedMarks(ctx)
	if err != nil {
		return err
	}
	// The next attempt repeats the changes after the stored cursor.
	if err := r.storeCheckpoint(ctx); err != nil {
		return err
	}
	r.hold.isInOwner = r.hold.isInOwner || r.isSourceHeld
	// The feed of a replaced source can still have its last changes, which a new attempt cannot read.
	if err := r.holdPartitions(ctx, confirmed); !r.isOwnerDeleted(err) {
		return err
	}
	r.hold.callTime = time.Now()
	return nil
}

// endHoldOfEmptyStandby follows the last changes of a deleted source. A later bucket would inherit its hold.
func (r *replicator) endHoldOfEmptyStandby(ctx context.Context) error {
	if r.hold.marks == nil {
		return nil
	}
	if err := r.holdPartitions(ctx, nil); err != nil {
		return err
	}
	if usage, err := r.fetchUsage(ctx, r.Destination); err != nil || countVersions(usage) > 0 {
		return err
	}
	return r.advanceHold(ctx)
}

// holdPartitions advances the hold to confirmed, which may be nil, and takes new marks.
func (r *replicator) holdPartitions(ctx context.Context, confirmed partitionMarks) error {
	result, err := r.sendHold(ctx, r.Source, r.newHoldRequest(), confirmed)
	if err != nil {
		return err
	}
	if result.hasEnded { // A restore can bring the bucket back, and the next attempt then holds it again.
		return fmt.Errorf("%w: the source has been deleted", errNewAttempt)
	}
	r.hold.marks, r.hold.callTime, r.hold.pendingCallCount = result.marks, time.Now(), max(r.hold.pendingCallCount-1, 0)
	return nil
}

// ReleaseHold ends the hold of the named standby, which must never be promoted afterwards. It returns the standbys
// of all holds that the bucket had before. The bucket may have been deleted. After a failure, call it again.
func ReleaseHold(ctx context.Context, region *client.Client, account, bucket, standby string) ([]string, error) {
	r := &replicator{Config: Config{Account: account, Bucket: bucket}}
	result, err := r.sendHold(ctx, region, &cellindexv1.HoldGarbageRequest{Standby: standby, Release: true}, nil)
	return result.earlierHolds, err
}

// sendHold sends a copy of template to each partition, with its mark.
func (r *replicator) sendHold(
	ctx context.Context, region *client.Client, template *cellindexv1.HoldGarbageRequest, marks partitionMarks,
) (holdResult, error) {
	var mutex sync.Mutex
	result := holdResult{marks: partitionMarks{}}
	addResponse := func(key string, response *cellindexv1.HoldGarbageResponse) {
		mutex.Lock()
		defer mutex.Unlock()
		result.marks[hashKey(key)] = response.Mark
		result.earlierHolds = append(result.earlierHolds, response.EarlierHolds...)
		result.isNew = result.isNew || !slices.Contains(response.EarlierHolds, template.Standby)
		result.hasEnded = result.hasEnded || response.HasEnded
		result.hasHeldGarbage = result.hasHeldGarbage || response.HasHeldGarbage
	}
	holdRange := func(ctx context.Context, _ int, keys *cellindexv1.KeyRange) error {
		// The map can lack a split.
		for key := cmp.Or(keys.Start, firstKey); ; {
			request := template.CloneVT()
			request.Account, request.Bucket = r.Account, r.Bucket
			request.Key, request.ReplicatedMark = key, marks[hashKey(key)]
			response, err := r.callRegion(ctx, region, request)
			if err != nil {
				return err
			}
			addResponse(key, response.GetHoldGarbage())
			if key = response.GetHoldGarbage().EndKey; key == "" || !keys.Contains(key) {
				return nil
			}
		}
	}
	err := concurrent.ForEach(ctx, maxCallCount, region.ListPartitions(r.Account, r.Bucket), holdRange)
	slices.Sort(result.earlierHolds)
	result.earlierHolds = slices.Compact(result.earlierHolds)
	return result, err
}
