package replication

import (
	"context"
	"errors"
	"fmt"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
)

// Invariant: at most one of the two buckets is no standby. An attempt replaces the destination's writer ID, then the
// source's, and promotes the destination only if that still has its ID. Of two opposite cutovers one therefore fails.

func (r *replicator) checkSourceRole(ctx context.Context, source *cellindexv1.GetBucketStandbyResponse) error {
	standby := source.Standby
	switch isReversed := standby.GetSource() == r.nameDestination(); {
	case source.HasLostDemotion:
		return fmt.Errorf("%w: a recovery can have lost a demotion of %s. Replicate to it from its owner with "+
			"--overwrite, or promote it if no other bucket owns its locations", ErrRefused, r.nameSource())
	case isReversed && !decodeCheckpoint(standby).IsDemoted:
		return fmt.Errorf("%w: the source is a standby of %s, and can lack its writes. Replicate in the other "+
			"direction", ErrRefused, standby.Source)
	case isReversed && r.Mode != CutOver:
		return fmt.Errorf("%w: the source is a standby of %s. Replicate in the other direction, or finish "+
			"an interrupted cutover with --cutover", ErrRefused, standby.Source)
	case standby != nil && !isReversed && r.Mode == CutOver:
		return fmt.Errorf("%w: the source is a standby of %q, which owns its locations", ErrRefused, standby.Source)
	case isReversed:
		return r.checkSourceIsUnrecovered(ctx, standby)
	default:
		return nil
	}
}

// checkSourceIsUnrecovered refuses to finish a cutover that can have been finished, and reversed, in a lost history.
func (r *replicator) checkSourceIsUnrecovered(ctx context.Context, standby *cellindexv1.BucketStandby) error {
	historyIDs, err := r.fetchHistoryIDs(ctx, r.Source)
	if err == nil && !containsAll(decodeCheckpoint(standby).DemotedHistoryIDs, historyIDs) {
		return fmt.Errorf("%w: the source has been recovered since its demotion, and can lack the writes of %s. "+
			"Replicate in the other direction, or promote the bucket with the latest writes",
			ErrRefused, standby.Source)
	}
	return err
}

// checkRepeatedCutover refuses to finish a cutover whose destination, which can be nil, can have lost a later one.
func (r *replicator) checkRepeatedCutover(source, destination *cellindexv1.GetBucketStandbyResponse) error {
	if r.Mode != CutOver || source.Standby == nil ||
		(!destination.GetHasLostDemotion() && !destination.GetIsRoleUnconfirmed()) {
		return nil
	}
	return fmt.Errorf("%w: a recovery can have lost a cutover from %s to a third region. If no other region owns "+
		"the bucket, promote the one with the latest writes", ErrRefused, r.nameDestination())
}

// confirmCutover follows the discovery that the source is a standby of the destination, which is none.
func (r *replicator) confirmCutover(source, destination *cellindexv1.GetBucketStandbyResponse) error {
	if promotedID := decodeCheckpoint(source.Standby).SourceBucketID; promotedID != destination.BucketId {
		return fmt.Errorf("%w: the source was cut over to bucket ID %q, but %s has ID %s. "+
			"Promote the source, if no other bucket has its locations",
			ErrRefused, promotedID, r.nameDestination(), destination.BucketId)
	}
	r.recordPromotion()
	return nil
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
		r.finishCatchingUp, r.prepareDemotion, r.applyLastChanges, r.demoteSource,
		r.applyLastChanges, r.finishCatchingUp, r.compareUsage, r.releaseSourceGarbage, r.promoteDestination,
	} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	r.recordPromotion()
	return nil
}

func (r *replicator) applyLastChanges(ctx context.Context) error { return r.applyChanges(ctx, 0) }

// recordHandover precedes the demotion of the bucket in region, and does nothing for a standby.
// After it, no recovery makes the bucket an owner again.
func (r *replicator) recordHandover(
	ctx context.Context, region *client.Client, state *cellindexv1.GetBucketStandbyResponse, historyIDs []uint64,
) error {
	if state.Standby != nil {
		return nil
	}
	_, err := region.RecordHandover(ctx, &cellindexv1.RecordHandoverRequest{
		Account: r.Account, Bucket: r.Bucket, DemotionCount: state.DemotionCount + 1, HistoryIds: historyIDs,
	})
	return err
}

func (r *replicator) prepareDemotion(ctx context.Context) (err error) {
	if r.sourceHistoryIDs, err = r.fetchHistoryIDs(ctx, r.Source); err != nil {
		return err
	}
	source, err := r.fetchDemotableSource(ctx)
	if err != nil {
		return err
	}
	return r.recordHandover(ctx, r.Source, source, r.sourceHistoryIDs)
}

func (r *replicator) fetchDemotableSource(ctx context.Context) (*cellindexv1.GetBucketStandbyResponse, error) {
	source, err := r.fetchState(ctx, r.Source)
	if err != nil {
		return nil, err
	}
	destination, err := r.fetchState(ctx, r.Destination)
	if err != nil {
		return nil, err
	}
	// The next checkpoint copies the other settings.
	copied, original := destination.Configuration, source.Configuration
	if (copied.ObjectLock != nil && original.ObjectLock == nil) ||
		(copied.Versioning != original.Versioning && original.Versioning == cellindexv1.Bucket_UNVERSIONED) {
		return nil, fmt.Errorf("%w: the destination has versioning or Object Lock, which the source lacks", ErrRefused)
	}
	return source, r.checkSourceRole(ctx, source)
}

// demoteSource returns once no partition of the source accepts a write.
func (r *replicator) demoteSource(ctx context.Context) error {
	source, err := r.fetchDemotableSource(ctx)
	if err != nil {
		return err
	}
	if r.demotionTime.IsZero() {
		r.demotionTime = time.Now()
	}
	r.sourceWriterID = drawWriterID()
	return r.putSourceStandby(ctx, source.Standby.GetWriterId(), cellindexv1.BucketStandby_WITHHOLD)
}

// releaseSourceGarbage requires a destination with every change, which references none of those locations.
func (r *replicator) releaseSourceGarbage(ctx context.Context) error {
	return r.putSourceStandby(ctx, r.sourceWriterID, cellindexv1.BucketStandby_DELIVER)
}

func (r *replicator) putSourceStandby(
	ctx context.Context, ifWriterID uint64, garbage cellindexv1.BucketStandby_EarlierGarbage,
) error {
	reversed := checkpoint{SourceBucketID: r.destinationID, IsDemoted: true, DemotedHistoryIDs: r.sourceHistoryIDs}
	return r.replaceStandby(ctx, r.Source, &cellindexv1.PutBucketStandbyRequest{
		BucketId: r.checkpoint.SourceBucketID, IfWriterId: ifWriterID,
		Standby: &cellindexv1.BucketStandby{
			WriterId:       r.sourceWriterID,
			Source:         r.nameDestination(),
			Checkpoint:     reversed.encode(),
			EarlierGarbage: garbage,
		},
	})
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
	r.restartCopy(reason)
	return fmt.Errorf("%w: %s", errNewAttempt, reason)
}

func (r *replicator) promoteDestination(ctx context.Context) error {
	request := &cellindexv1.PutBucketStandbyRequest{BucketId: r.destinationID, IfWriterId: r.writerID}
	return r.replaceStandby(ctx, r.Destination, request)
}
