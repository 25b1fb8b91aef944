package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// An attempt reads both buckets, makes every check that can refuse it, and then claims the destination with a new
// writer ID.
//
// Invariant: the claim fails unless the destination still has the revision that those checks have read.

func drawWriterID() uint64 { return max(rand.Uint64(), 1) }

// bucketPair is what an attempt has read before its claim.
type bucketPair struct {
	// destination is nil if that bucket is absent.
	source, destination                     *bucketState
	sourceHistoryIDs, destinationHistoryIDs []uint64
}

// fetchPair leaves the history IDs to addHistoryIDs.
func (r *replicator) fetchPair(ctx context.Context) (pair bucketPair, err error) {
	// A cutover changes the source first, so only a later read of the source explains the destination's role.
	pair.destination, err = r.fetchState(ctx, r.Destination)
	if err != nil && !errors.Is(err, cellindexv1.Error_NO_SUCH_BUCKET) {
		return pair, err
	}
	pair.source, err = r.fetchState(ctx, r.Source)
	if err == nil || (errors.Is(err, cellindexv1.Error_NO_SUCH_BUCKET) && r.Mode != Follow) {
		r.hasSeenSource = err == nil
	}
	return pair, err
}

func (r *replicator) addHistoryIDs(ctx context.Context, pair *bucketPair) (err error) {
	if pair.sourceHistoryIDs, err = r.fetchHistoryIDs(ctx, r.Source); err == nil && pair.destination != nil {
		pair.destinationHistoryIDs, err = r.fetchHistoryIDs(ctx, r.Destination)
	}
	return err
}

// beginAttempt returns isComplete if an earlier one has finished the cutover.
func (r *replicator) beginAttempt(ctx context.Context) (isComplete bool, _ error) {
	pair, err := r.fetchPair(ctx)
	if r.Mode == Follow && r.isOwnerDeleted(err) {
		return false, cmp.Or(r.followDeletedSource(ctx, pair.destination), err)
	} else if err != nil {
		return false, err
	}
	if isReturned, err := r.returnSourceOfDeletedDestination(ctx, pair); err != nil {
		return false, err
	} else if isReturned {
		return r.beginAttempt(ctx)
	}
	if r.Mode == CutOver && r.isReversed(pair.source) && pair.isDestinationPromoted() {
		return true, r.confirmCutover(ctx, pair)
	}
	if err := r.checkSourceRole(pair.source); err != nil {
		return false, err
	}
	if err := r.addHistoryIDs(ctx, &pair); err != nil {
		return false, err
	}
	if err := r.checkRepeatedCutover(pair); err != nil {
		return false, err
	}
	if pair.destination == nil {
		if err := r.createDestination(ctx); err != nil {
			return false, err
		}
		return r.beginAttempt(ctx)
	}
	if err := r.loadCheckpoint(ctx, pair); err != nil {
		return false, err
	}
	hasExtraSettings := hasExtraSettings(pair.destination.Configuration, pair.source.Configuration)
	if hasExtraSettings {
		if err := r.checkDestinationIsReplaceable(ctx, pair.destination); err != nil {
			return false, err
		}
		r.restartCopy("the standby has versioning or Object Lock, which the source lacks")
	}
	if err := r.claimDestination(ctx, pair); err != nil {
		return false, err
	}
	if hasExtraSettings {
		if err := r.deleteDestination(ctx, pair.destination); err != nil {
			return false, fmt.Errorf("replace the standby, whose versioning or Object Lock the source lacks: %w", err)
		}
		return r.beginAttempt(ctx)
	}
	// The operator has accepted the loss of what the destination had until now.
	r.Overwrite = false
	if r.isReversed(pair.source) && !r.checkpoint.IsCopied { // The source's writes must not wait for a whole copy.
		return false, r.promoteSource(ctx, pair.source)
	}
	return false, nil
}

func (r *replicator) createDestination(ctx context.Context) error {
	response, err := r.callRegion(ctx, r.Destination,
		&cellindexv1.CreateBucketRequest{Account: r.Account, Bucket: r.Bucket})
	if errors.Is(err, cellindexv1.Error_BUCKET_ALREADY_OWNED_BY_YOU) {
		return nil
	}
	r.createdBucketID = response.GetCreateBucket().GetBucketId()
	return err
}

// loadCheckpoint keeps the one in memory, which is newer, while the standby is as this run has left it.
func (r *replicator) loadCheckpoint(ctx context.Context, pair bucketPair) error {
	standby := pair.destination.Standby
	isUnrecovered := r.claimedBucketID == pair.destination.BucketId &&
		containsAll(r.claimedHistoryIDs, pair.destinationHistoryIDs)
	switch {
	case isUnrecovered && slices.Contains(r.ownWriterIDs, standby.GetWriterId()):
	case isUnrecovered && standby == nil:
		return fmt.Errorf("%w: %s has been promoted", ErrRefused, r.nameDestination())
	case isUnrecovered && !r.isReversed(pair.source): // Only a cutover ends a write pause.
		return fmt.Errorf("another replicator has taken over %s", r.nameDestination())
	default:
		r.checkpoint = decodeCheckpoint(standby)
		r.checkpoint.IsDemoted, r.checkpoint.DemotedHistoryIDs = false, nil
	}
	r.destinationID, r.destinationHolds = pair.destination.BucketId, nil
	if err := r.adoptSource(ctx, pair); err != nil {
		return err
	}
	if !r.checkpoint.hasHistories(pair.destinationHistoryIDs) {
		r.restartCopy("a recovery can have lost writes of the standby")
		r.checkpoint.IsHeld = r.checkpoint.IsHeld && len(r.checkpoint.HistoryIDs) == 0 // A new one has no history.
		r.checkpoint.HistoryIDs = pair.destinationHistoryIDs
	}
	return nil
}

// adoptSource gives the checkpoint the source's bucket ID and histories, unless that can lose the only copy of a write.
func (r *replicator) adoptSource(ctx context.Context, pair bucketPair) error {
	standby := pair.destination.Standby
	isCopy := standby.GetSource() == r.nameSource() && r.checkpoint.SourceBucketID == pair.source.BucketId
	switch {
	case isCopy && containsAll(r.checkpoint.SourceHistoryIDs, pair.sourceHistoryIDs):
	case isCopy && r.isCursorValid(ctx): // The checkpoint is from protocol version 5.
	case isCopy:
		if !r.Overwrite {
			if err := r.restoreHold(ctx); err != nil {
				return err
			}
			if err := r.checkSourceHasEveryCopy(ctx); err != nil {
				return err
			}
		}
		r.restartCopy("a cell of the source has been recovered")
	default:
		if !r.Overwrite {
			if err := r.checkDestinationIsEmpty(ctx); err != nil {
				return err
			}
		}
		r.checkpoint = checkpoint{
			SourceBucketID: pair.source.BucketId, MustBeEmpty: !r.Overwrite && standby == nil, IsHeld: !r.Overwrite,
		}
	}
	r.checkpoint.SourceHistoryIDs, r.isSourceStandby = pair.sourceHistoryIDs, pair.source.Standby != nil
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

// hasExtraSettings reports whether copied has a setting that no call removes. original must have been read later.
func hasExtraSettings(copied, original *cellindexv1.BucketConfiguration) bool {
	return (copied.ObjectLock != nil && original.ObjectLock == nil) ||
		(copied.Versioning != original.Versioning && original.Versioning == cellindexv1.Bucket_UNVERSIONED)
}

// checkDestinationIsReplaceable permits the deletion of a destination for which hasExtraSettings is true.
func (r *replicator) checkDestinationIsReplaceable(ctx context.Context, destination *bucketState) error {
	if r.Overwrite {
		return nil
	}
	usage, err := r.fetchUsage(ctx, r.Destination)
	if err == nil && (destination.Standby == nil || countVersions(usage) > 0) {
		return fmt.Errorf("%w: %s has versioning or Object Lock, which the source lacks. Pass --overwrite to delete "+
			"it and create it again", ErrRefused, r.nameDestination())
	}
	return err
}

func (r *replicator) replaceWriterID(ctx context.Context, destination *bucketState) error {
	r.writerID, r.isCheckpointStored = drawWriterID(), false
	r.ownWriterIDs = append(r.ownWriterIDs, r.writerID)
	if err := r.putCheckpoint(ctx, newRoleChange(destination)); err != nil {
		return err
	}
	r.ownWriterIDs = []uint64{r.writerID}
	return nil
}

// claimDestination also copies the source's settings.
func (r *replicator) claimDestination(ctx context.Context, pair bucketPair) error {
	destination := pair.destination
	if r.Overwrite && destination.BucketId != r.createdBucketID { // It can have the source's locations.
		if err := r.recordHandover(ctx, r.Destination, destination, pair.destinationHistoryIDs); err != nil {
			return err
		}
	}
	if err := r.abortOwnedUploads(ctx, destination); err != nil {
		return err
	}
	if err := r.replaceWriterID(ctx, destination); err != nil {
		return err
	}
	r.claimedBucketID, r.createdBucketID = destination.BucketId, ""
	r.claimedHistoryIDs, r.destinationDemotionCount = r.checkpoint.HistoryIDs, destination.DemotionCount
	if r.hasDestinationRevision = destination.Revision != nil; destination.Standby == nil {
		r.destinationDemotionCount++
	}
	r.endsWritePause = r.endsWritePause || r.isReversed(pair.source)
	if r.checkpoint.MustBeEmpty {
		// A bucket that was written just before its demotion returns to its users.
		if err := r.checkDestinationIsEmpty(ctx); errors.Is(err, ErrRefused) {
			return cmp.Or(r.promoteDestination(ctx), err)
		} else if err != nil {
			return err
		}
		r.checkpoint.MustBeEmpty, r.isCheckpointStored = false, false
	}
	source, err := r.fetchValidSource(ctx)
	if destination.Standby == nil && errors.Is(err, ErrRefused) && r.isReversed(source) {
		// An opposite command has demoted the source.
		return cmp.Or(r.promoteDestination(ctx), err)
	} else if err != nil {
		return err
	}
	return r.putCheckpoint(ctx,
		&cellindexv1.PutBucketStandbyRequest{IfWriterId: r.writerID, Configuration: source.Configuration})
}

func (r *replicator) promoteDestination(ctx context.Context) error {
	request := &cellindexv1.PutBucketStandbyRequest{BucketId: r.destinationID, IfWriterId: r.writerID}
	return r.replaceStandby(ctx, r.Destination, request)
}
