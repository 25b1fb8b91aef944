package replication

import (
	"context"
	"errors"
	"fmt"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// Invariant: between the read of a batch and its first write, the source has passed checkSourceRole with its bucket
// ID and histories. So the standby never copies the deletion of a standby, or the loss of a cell.

var errSourceReplaced = fmt.Errorf("%w: the source has been deleted and created again", errNewAttempt)

func (r *replicator) isReversed(source *bucketState) bool {
	return source.Standby.GetSource() == r.nameDestination()
}

// checkSourceRole refuses a source that can lack acknowledged writes, or may not pass its locations on.
func (r *replicator) checkSourceRole(source *bucketState) error {
	standby := source.Standby
	switch isReversed := r.isReversed(source); {
	case source.HasLostDemotion:
		return fmt.Errorf("%w: a recovery can have lost a demotion of %s. Replicate to it from its owner with "+
			"--overwrite, or promote it if no other bucket owns its locations", ErrRefused, r.nameSource())
	case isReversed && !decodeCheckpoint(standby).IsDemoted:
		return fmt.Errorf("%w: the source is a standby of %s, and can lack its writes. Replicate in the other "+
			"direction, or promote the destination if that is a standby too", ErrRefused, standby.Source)
	case isReversed && r.Mode != CutOver:
		return fmt.Errorf("%w: the source is a standby of %s. Replicate in the other direction, or finish "+
			"an interrupted cutover with --cutover", ErrRefused, standby.Source)
	case standby != nil && !isReversed && r.Mode == CutOver:
		return fmt.Errorf("%w: the source is a standby of %q, which owns its locations", ErrRefused, standby.Source)
	case IsCopyIncomplete(standby):
		kind := ErrRefused
		if r.Mode == Follow {
			kind = errNewAttempt
		}
		return fmt.Errorf("%w: the source is a standby of %q, and is being copied or deleted. Replicate from its owner",
			kind, standby.Source)
	default:
		return nil
	}
}

// fetchValidSource follows a read of the source, and precedes the writes that depend on it.
func (r *replicator) fetchValidSource(ctx context.Context) (*bucketState, error) {
	source, err := r.fetchState(ctx, r.Source)
	if err != nil {
		return nil, err
	}
	if source.BucketId != r.checkpoint.SourceBucketID {
		return nil, errSourceReplaced
	}
	r.isSourceStandby, r.hasSourceRevision = source.Standby != nil, source.Revision != nil
	stored := decodeCheckpoint(source.Standby)
	r.sourceHolds = source.Holds
	r.isSourceHeld = source.Standby == nil || stored.isHeldIn(r.checkpoint.SourceHistoryIDs)
	return source, r.checkSourceRole(source)
}

// isOwnerDeleted takes the error of fetchValidSource. The feed of a deleted owner can still have its last removals.
// That of a standby has none, because DeleteStandby disables it.
func (r *replicator) isOwnerDeleted(err error) bool {
	return !r.isSourceStandby && (errors.Is(err, cellindexv1.Error_NO_SUCH_BUCKET) || errors.Is(err, errSourceReplaced))
}

// checkExportedSource is fetchValidSource after an export, which continues in another history, unlike the feed.
func (r *replicator) checkExportedSource(ctx context.Context) error {
	if _, err := r.fetchValidSource(ctx); err != nil {
		return err
	}
	return r.checkSourceHistories(ctx)
}

func (r *replicator) checkSourceHistories(ctx context.Context) error {
	historyIDs, err := r.fetchHistoryIDs(ctx, r.Source)
	if err == nil && !containsAll(r.checkpoint.SourceHistoryIDs, historyIDs) {
		return fmt.Errorf("%w: a cell of the source has been recovered", errNewAttempt)
	}
	return err
}

// checkSourceHasEveryCopy refuses to follow a recovered source that lacks a version of the standby, or has changed one.
func (r *replicator) checkSourceHasEveryCopy(ctx context.Context) error {
	var comparedCount int
	for step, err := range r.compareKeys(ctx, nil) {
		if err != nil {
			return err
		}
		if step.isCopied && !step.isEqual {
			return fmt.Errorf("%w: a recovery can have lost writes of the source, and %s can have the only copy of "+
				"version %q of key %q. Export what the source has lost, and then pass --overwrite",
				ErrRefused, r.nameDestination(), step.versionID, step.key)
		}
		if comparedCount++; comparedCount%maxWindowVersionCount == 0 {
			r.recordProgress()
		}
	}
	return nil
}

// isCursorValid reports whether every partition of the source has answered for the cursor, which proves its history.
func (r *replicator) isCursorValid(ctx context.Context) bool {
	request := &cellindexv1.ReadChangesRequest{Account: r.Account, Bucket: r.Bucket, Cursor: r.checkpoint.Cursor}
	for len(request.Cursor) > 0 {
		response, err := r.callRegion(ctx, r.Source, request)
		if page := response.GetReadChanges(); err != nil || !page.HasMore {
			return err == nil
		}
		request.Cursor = response.GetReadChanges().NextCursor
	}
	return false
}
