package replication

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// Invariant: at most one of the two buckets is no standby. An attempt replaces the destination's writer ID, then the
// source's, and promotes the destination only if that still has its ID. Of two opposite cutovers one therefore fails.
// The source is promoted again only with a revision from before such a replacement of the destination's ID.

// isDestinationPromoted requires a source that is a standby of the destination. A recovery to a time before the
// destination's demotion also leaves an owner, but with a lower count. A node of protocol version 5 reports none.
func (p bucketPair) isDestinationPromoted() bool {
	return p.destination != nil && p.destination.Standby == nil && (p.destination.Revision == nil ||
		p.destination.DemotionCount >= decodeCheckpoint(p.source.Standby).SourceDemotionCount)
}

// confirmCutover requires isDestinationPromoted.
func (r *replicator) confirmCutover(ctx context.Context, pair bucketPair) error {
	if err := r.checkDestinationID(pair); err != nil {
		return err
	}
	if pair.source.Standby.EarlierGarbage == cellindexv1.BucketStandby_WITHHOLD {
		return fmt.Errorf("%w: %s was promoted before the cutover had copied the last writes, which only the source "+
			"can have. A replication in the other direction deletes them", ErrRefused, r.nameDestination())
	}
	historyIDs, err := r.fetchHistoryIDs(ctx, r.Destination)
	if err != nil {
		return err
	}
	if !containsAll(decodeCheckpoint(pair.source.Standby).SourceHistoryIDs, historyIDs) {
		return fmt.Errorf("%w: %s owns the bucket, but a recovery can have lost versions that the source still has. "+
			"A replication in the other direction names the first", ErrRefused, r.nameDestination())
	}
	r.recordPromotion()
	return nil
}

func (r *replicator) checkDestinationID(pair bucketPair) error {
	promotedID := decodeCheckpoint(pair.source.Standby).SourceBucketID
	if promotedID != pair.destination.GetBucketId() {
		return fmt.Errorf("%w: the source was cut over to bucket ID %q, which %s no longer has. Promote the source "+
			"only if no other bucket has or has freed its locations", ErrRefused, promotedID, r.nameDestination())
	}
	return nil
}

// checkRepeatedCutover refuses to end the write pause of a demoted source, if another bucket can have later writes.
func (r *replicator) checkRepeatedCutover(pair bucketPair) error {
	if !r.isReversed(pair.source) {
		return nil
	}
	demoted := decodeCheckpoint(pair.source.Standby)
	isRecoveredSince := !containsAll(demoted.SourceHistoryIDs, pair.destinationHistoryIDs)
	switch destination := pair.destination; {
	case !containsAll(demoted.DemotedHistoryIDs, pair.sourceHistoryIDs):
		return fmt.Errorf("%w: the source has been recovered since its demotion, and can lack the writes of %s. "+
			"Replicate in the other direction, or promote the bucket with the latest writes",
			ErrRefused, r.nameDestination())
	case destination.GetHasLostDemotion() || (destination.GetIsRoleUnconfirmed() && isRecoveredSince):
		return fmt.Errorf("%w: a recovery can have lost a cutover from %s to a third region. If no other region owns "+
			"the bucket, promote the one with the latest writes", ErrRefused, r.nameDestination())
	case destination.GetStandby() != nil && destination.Standby.Source != r.nameSource():
		return fmt.Errorf("%w: the source is a standby of %s, which has become one of %q. Replicate from the owner",
			ErrRefused, r.nameDestination(), destination.Standby.Source)
	default:
		return r.checkDestinationID(pair)
	}
}

func (r *replicator) recordPromotion() {
	if r.progress.Lag, r.progress.IsCopying = 0, false; !r.demotionTime.IsZero() {
		r.progress.WritePause = time.Since(r.demotionTime)
	}
}

// cutOver requires a standby that has just caught up.
func (r *replicator) cutOver(ctx context.Context) error {
	// Whatever can refuse the cutover or take long comes before the demotion.
	if err := errors.Join(r.Source.RefreshMap(ctx), r.Destination.RefreshMap(ctx)); err != nil {
		return fmt.Errorf("%w: %w", errNewAttempt, err)
	}
	for _, step := range []func(context.Context) error{
		r.finishCatchingUp, r.passHolds, r.recordReception, r.prepareDemotion, r.applyLastChanges,
		r.demoteSource, r.applyLastChanges, r.finishCatchingUp, r.passHolds, r.compareUsage,
		r.holdForOnwardStandbys, r.releaseSourceGarbage, r.promoteDestination,
	} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	r.recordPromotion()
	r.releaseOnwardHolds(ctx)
	return nil
}

// recordReception keeps a destination in a restored copy of a region from adopting the handovers of its original.
func (r *replicator) recordReception(ctx context.Context) error {
	if !r.hasDestinationRevision || r.destinationDemotionCount == 0 {
		return nil
	}
	_, err := r.Destination.RecordHandover(ctx, &cellindexv1.RecordHandoverRequest{
		Account: r.Account, Bucket: r.Bucket, DemotionCount: r.destinationDemotionCount,
		HistoryIds: r.checkpoint.HistoryIDs, IsReceived: true,
	})
	// During an upgrade, a node can lack the method. Such a region adopts no handover.
	if errors.Is(err, cellindexv1.Error_NOT_IMPLEMENTED) || status.Code(err) == codes.Unimplemented {
		return nil
	}
	return err
}

func (r *replicator) applyLastChanges(ctx context.Context) error { return r.applyChanges(ctx, 0) }

func (r *replicator) prepareDemotion(ctx context.Context) error {
	source, err := r.fetchValidSource(ctx)
	if err != nil {
		return err
	}
	if err := r.checkSourceHistories(ctx); err != nil {
		return err
	}
	r.demotedState = source
	return r.recordHandover(ctx, r.Source, source, r.checkpoint.SourceHistoryIDs)
}

// demoteSource returns once no partition of the source accepts a write.
func (r *replicator) demoteSource(ctx context.Context) error {
	// After a takeover, the source can already have been cut over, and back.
	destination, err := r.fetchState(ctx, r.Destination)
	if err != nil {
		return err
	}
	if destination.Standby.GetWriterId() != r.writerID {
		return fmt.Errorf("%w: the standby has another writer", errNewAttempt)
	}
	r.sourceWriterID = drawWriterID()
	startTime := time.Now()
	err = r.putSourceStandby(ctx, newRoleChange(r.demotedState), cellindexv1.BucketStandby_WITHHOLD)
	if mayHaveApplied(err) && r.demotionTime.IsZero() {
		r.demotionTime, r.endsWritePause = startTime, true
	}
	return err
}

// releaseSourceGarbage requires a destination with every change, which references none of those locations.
func (r *replicator) releaseSourceGarbage(ctx context.Context) error {
	request := &cellindexv1.PutBucketStandbyRequest{BucketId: r.checkpoint.SourceBucketID, IfWriterId: r.sourceWriterID}
	return r.putSourceStandby(ctx, request, cellindexv1.BucketStandby_DELIVER)
}

// putSourceStandby completes request, which has the conditions.
func (r *replicator) putSourceStandby(
	ctx context.Context, request *cellindexv1.PutBucketStandbyRequest, garbage cellindexv1.BucketStandby_EarlierGarbage,
) error {
	reversed := checkpoint{
		SourceBucketID: r.destinationID, SourceHistoryIDs: r.checkpoint.HistoryIDs,
		SourceDemotionCount: r.destinationDemotionCount,
		IsDemoted:           true, DemotedHistoryIDs: r.checkpoint.SourceHistoryIDs,
	}
	request.Standby = &cellindexv1.BucketStandby{
		WriterId: r.sourceWriterID, Source: r.nameDestination(), Checkpoint: reversed.encode(), EarlierGarbage: garbage,
	}
	return r.replaceStandby(ctx, r.Source, request)
}

// compareUsage is an independent check of the copy, while neither bucket changes.
func (r *replicator) compareUsage(ctx context.Context) error {
	summarize := func(usage *cellindexv1.GetBucketUsageResponse) [5]int64 {
		return [...]int64{
			usage.GetObjectCount(), usage.GetObjectBytes(), usage.GetNoncurrentVersionCount(),
			usage.GetNoncurrentVersionBytes(), usage.GetDeleteMarkerCount(),
		}
	}
	original, err := r.fetchUsage(ctx, r.Source)
	if err != nil {
		return err
	}
	copied, err := r.fetchUsage(ctx, r.Destination)
	if err != nil || summarize(copied) == summarize(original) {
		return err
	}
	reason := fmt.Sprintf("the standby's counts and sizes are %v, expected %v", summarize(copied), summarize(original))
	if r.hasUsageDiffered {
		return errors.New(reason + ", also after a second copy")
	}
	r.hasUsageDiffered = true
	r.restartCopy(reason)
	return fmt.Errorf("%w: %s", errNewAttempt, reason)
}

// promoteSource requires a state that was read before the destination got its present writer ID.
func (r *replicator) promoteSource(ctx context.Context, source *bucketState) error {
	if err := r.replaceStandby(ctx, r.Source, newRoleChange(source)); err != nil {
		return err
	}
	r.Logger.Warn("the source accepts writes again")
	r.demotionTime, r.endsWritePause, r.isSourceStandby = time.Time{}, false, false
	return nil
}

// returnSourceOfDeletedDestination promotes a demoted source if the destination of its cutover has been deleted
// without ever being promoted. That bucket has then freed no location, and its ID accepts no delayed promotion.
func (r *replicator) returnSourceOfDeletedDestination(ctx context.Context, pair bucketPair) (isReturned bool, _ error) {
	demoted := decodeCheckpoint(pair.source.Standby)
	if r.Mode != CutOver || !r.isReversed(pair.source) || r.checkSourceRole(pair.source) != nil ||
		demoted.SourceBucketID == pair.destination.GetBucketId() {
		return false, nil
	}
	response, err := r.callRegion(ctx, r.Destination, &cellindexv1.GetBucketStandbyRequest{
		Account: r.Account, Bucket: r.Bucket, DeletedBucketId: demoted.SourceBucketID,
	})
	if errors.Is(err, cellindexv1.Error_NO_SUCH_BUCKET) || errors.Is(err, cellindexv1.Error_NOT_IMPLEMENTED) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	// A recovery of either bucket can have lost a promotion.
	deleted := response.GetGetBucketStandby()
	historyIDs, err := r.fetchHistoryIDs(ctx, r.Source)
	if err != nil || deleted.DemotionCount != demoted.SourceDemotionCount ||
		!slices.Contains(demoted.SourceHistoryIDs, deleted.HistoryId) ||
		!containsAll(demoted.DemotedHistoryIDs, historyIDs) {
		return false, err
	}
	return true, r.promoteSource(ctx, pair.source)
}

// cancelCutover follows a permanent failure. It fails unless the source is an owner afterwards.
func (r *replicator) cancelCutover(ctx context.Context) error {
	pair, err := r.fetchPair(ctx)
	if err != nil {
		return err
	}
	if pair.source.Standby == nil {
		return nil
	}
	if isReturned, err := r.returnSourceOfDeletedDestination(ctx, pair); isReturned || err != nil {
		return err
	}
	if err := r.addHistoryIDs(ctx, &pair); err != nil {
		return err
	}
	if err := errors.Join(r.checkSourceRole(pair.source), r.checkRepeatedCutover(pair)); err != nil {
		return err
	}
	if pair.destination.Standby == nil {
		return fmt.Errorf("%s has been promoted", r.nameDestination())
	}
	// No delayed promotion can follow the new writer ID.
	fence := newRoleChange(pair.destination)
	fence.Standby = pair.destination.Standby
	fence.Standby.WriterId = drawWriterID()
	if err := r.replaceStandby(ctx, r.Destination, fence); err != nil {
		return err
	}
	return r.promoteSource(ctx, pair.source)
}
