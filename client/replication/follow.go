package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// followWait is how long a read waits for a change while the standby has caught up.
const followWait = time.Second

// startCursor enables the source's feed if necessary, and begins after its latest change.
func (r *replicator) startCursor(ctx context.Context) error {
	request := &cellindexv1.ReadChangesRequest{Account: r.Account, Bucket: r.Bucket, StartAtEnd: true}
	response, err := r.callRegion(ctx, r.Source, request)
	if errors.Is(err, cellindexv1.Error_INVALID_BUCKET_STATE) {
		r.Logger.Info("enabling the change feed of the source")
		_, err = r.callRegion(ctx, r.Source, &cellindexv1.PutBucketChangeFeedRequest{
			Account: r.Account, Bucket: r.Bucket, BucketId: r.checkpoint.SourceBucketID, Enabled: true,
		})
		if err == nil {
			response, err = r.callRegion(ctx, r.Source, request)
		}
	}
	r.checkpoint.Cursor, r.synchronizedTime = response.GetReadChanges().GetNextCursor(), time.Now()
	return err
}

// applyChanges returns once the copied keys have every write that was acknowledged before the call.
// It omits the changes of the other keys, which the snapshot of their chunk will include.
func (r *replicator) applyChanges(ctx context.Context, wait time.Duration) error {
	for hasMore := true; hasMore; wait = 0 {
		var changes batch
		last, synchronizedTime, err := r.readChanges(ctx, wait, &changes)
		if last != nil {
			if err := r.applyChangeBatch(ctx, &changes); err != nil {
				return err
			}
			r.checkpoint.Cursor, r.synchronizedTime, hasMore = last.NextCursor, synchronizedTime, last.HasMore
			r.isCheckpointStored = r.isCheckpointStored && changes.changeCount == 0 // The batch can have stored one.
			r.reportProgress()
		}
		if r.isOwnerDeleted(err) {
			return cmp.Or(r.endHoldOfEmptyStandby(ctx), err)
		} else if err != nil {
			return r.restartCopyIfFeedIsLost(err)
		}
		if err := r.retryLockedKeys(ctx); err != nil {
			return err
		}
		if err := r.storeCheckpointIfDue(ctx); err != nil {
			return err
		}
	}
	return nil
}

// followDeletedSource applies the last changes of an owner that was deleted between two attempts of this run.
func (r *replicator) followDeletedSource(ctx context.Context, destination *bucketState) error {
	if !r.checkpoint.IsCopied || !slices.Contains(r.ownWriterIDs, destination.GetStandby().GetWriterId()) {
		return nil
	}
	// The read fails at the end of the feed, and if a recovery has lost the source.
	request := &cellindexv1.ReadChangesRequest{Account: r.Account, Bucket: r.Bucket, Cursor: r.checkpoint.Cursor}
	if response, err := r.callRegion(ctx, r.Source, request); err != nil ||
		(len(response.GetReadChanges().Changes) == 0 && !response.GetReadChanges().HasMore) {
		return nil //nolint:nilerr // The caller reports the absent source.
	}
	err := r.replaceWriterID(ctx, destination)
	for range 2 { // The second pass finds the end.
		if err == nil {
			err = r.applyChanges(ctx, 0)
		}
	}
	return err
}

// restartCopyIfFeedIsLost takes the result of a call that needs the source's feed.
func (r *replicator) restartCopyIfFeedIsLost(err error) error {
	if errors.Is(err, cellindexv1.Error_CHANGES_LOST) || errors.Is(err, cellindexv1.Error_INVALID_BUCKET_STATE) {
		r.restartCopy(err.Error())
		return fmt.Errorf("%w: %w", errNewAttempt, err)
	}
	return err
}

func (r *replicator) applyChangeBatch(ctx context.Context, changes *batch) error {
	if len(changes.writes) > 0 {
		if _, err := r.fetchValidSource(ctx); err != nil && !r.isOwnerDeleted(err) {
			return err
		}
	}
	err := r.applyBatch(ctx, changes)
	if err == nil && changes.changeCount > 0 { // An idle feed must not postpone the timeout of a cutover.
		r.progressTime, r.hold.pendingCallCount = time.Now(), 2
	}
	return err
}

// readChanges fills changes with the pages up to last, also if a further read fails.
// With them, the standby has the changes before about synchronizedTime.
func (r *replicator) readChanges(ctx context.Context, wait time.Duration, changes *batch) (
	last *cellindexv1.ReadChangesResponse, synchronizedTime time.Time, err error,
) {
	request := &cellindexv1.ReadChangesRequest{
		Account: r.Account, Bucket: r.Bucket, Cursor: r.checkpoint.Cursor, WaitMs: int32(wait.Milliseconds()),
	}
	synchronizedTime = r.synchronizedTime
	for pageCount := 0; pageCount < maxBatchPageCount && !changes.isFull() && err == nil; pageCount++ {
		var response *cellindexv1.Response
		if response, err = r.callRegion(ctx, r.Source, request); err != nil {
			break
		}
		page := response.GetReadChanges()
		for _, change := range page.Changes {
			if change.BucketId != r.checkpoint.SourceBucketID {
				err = errSourceReplaced // The next attempt starts a new cursor.
				continue
			}
			r.addChange(changes, change)
		}
		last, request.Cursor, request.WaitMs = page, page.NextCursor, 0
		if !page.HasMore {
			return last, time.Now(), err
		}
		if len(page.Changes) > 0 {
			synchronizedTime = time.UnixMilli(page.Changes[0].CommitTimeMs)
		}
	}
	return last, synchronizedTime, err
}

func (r *replicator) addChange(changes *batch, change *cellindexv1.Change) {
	changes.changeCount++
	switch {
	case change.Kind == cellindexv1.Change_BUCKET_CONFIGURED:
		changes.hasNewSettings = true
	case change.Key == "" || !r.checkpoint.isKeyCopied(change.Key) || change.PartsCollected:
	case change.Kind == cellindexv1.Change_DELETE:
		changes.add(write{key: change.Key, versionID: change.VersionId})
	default:
		isNewest := change.Cause == cellindexv1.Change_PUT_OBJECT || change.Cause == cellindexv1.Change_DELETE_OBJECT ||
			change.Cause == cellindexv1.Change_COMPLETE_MULTIPART_UPLOAD
		changes.add(write{
			key: change.Key, versionID: change.VersionId, version: change.Version, wasNewest: isNewest, isChange: true,
		})
	}
}
