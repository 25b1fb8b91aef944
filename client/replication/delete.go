package replication

import (
	"context"
	"errors"
	"fmt"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/concurrent"
)

// DeleteStandby deletes a standby with all its versions, and frees none of their locations. A running
// replicator can create it again. After a failure, call it again. After ErrRefused, nothing has changed.
func DeleteStandby(ctx context.Context, region *client.Client, account, bucket string) error {
	r := &replicator{Config: Config{Destination: region, Account: account, Bucket: bucket}, writerID: drawWriterID()}
	state, err := r.fetchState(ctx, region)
	switch {
	case err != nil:
		return err
	case state.Standby == nil:
		return fmt.Errorf("%w: %s is no standby", ErrRefused, r.nameDestination())
	case state.HasLostDemotion:
		return fmt.Errorf("%w: a recovery can have lost a change of the role of %s, so it can have the only copy of "+
			"a write. Replicate to it from its owner with --overwrite first", ErrRefused, r.nameDestination())
	case state.Standby.EarlierGarbage == cellindexv1.BucketStandby_WITHHOLD:
		return fmt.Errorf("%w: a cutover from %s has not copied its last writes. Finish it with --cutover, or "+
			"replicate to this bucket from its owner first", ErrRefused, r.nameDestination())
	}
	r.destinationID = state.BucketId
	if err := r.abortOwnedUploads(ctx, state); err != nil {
		return err
	}
	// Without its cursor, a later replication compares all keys. Meanwhile the standby is no source.
	stored := decodeCheckpoint(state.Standby)
	incomplete := checkpoint{
		SourceBucketID: stored.SourceBucketID, SourceHistoryIDs: stored.SourceHistoryIDs,
		SourceDemotionCount: stored.SourceDemotionCount, HistoryIDs: []uint64{0},
	}
	// A demotion takes a new writer ID, whereas the revision changes with each checkpoint of a running replicator.
	err = r.replaceStandby(ctx, region, &cellindexv1.PutBucketStandbyRequest{
		BucketId: state.BucketId, IfWriterId: state.Standby.WriterId,
		Standby: &cellindexv1.BucketStandby{
			WriterId: r.writerID, Source: state.Standby.Source, Checkpoint: incomplete.encode(),
		},
	})
	if err != nil {
		return err
	}
	return r.deleteDestination(ctx, state)
}

// deleteDestination requires a stored checkpoint with an incomplete copy. state precedes it.
func (r *replicator) deleteDestination(ctx context.Context, state *bucketState) error {
	writerID := r.writerID
	if state.Revision == nil { // Such a node rejects the field in these two calls.
		writerID = 0
	}
	// A reader must not take the removals for those of an owner.
	_, err := r.callRegion(ctx, r.Destination, &cellindexv1.PutBucketChangeFeedRequest{
		Account: r.Account, Bucket: r.Bucket, BucketId: r.destinationID, StandbyWriterId: writerID,
	})
	if err != nil {
		return err
	}
	request := &cellindexv1.ExportBucketRequest{Account: r.Account, Bucket: r.Bucket}
	err = r.Destination.ExportBucket(ctx, request, func(page *cellindexv1.ExportBucketResponse) error {
		removals := make([]write, len(page.Versions))
		for i, version := range page.Versions {
			removals[i] = write{key: version.Key, versionID: version.VersionId}
		}
		lockedKeys, err := r.applyConcurrently(ctx, removals)
		if err == nil && len(lockedKeys) > 0 {
			err = fmt.Errorf("a compliance retention protects a version of key %q", lockedKeys[0])
		}
		return err
	})
	if err != nil {
		return err
	}
	_, err = r.callRegion(ctx, r.Destination, &cellindexv1.DeleteBucketRequest{
		Account: r.Account, Bucket: r.Bucket, BucketId: r.destinationID, StandbyWriterId: writerID,
	})
	return err
}

// abortOwnedUploads precedes the first write to the former source of a cutover, which has state. Until then its
// versions show which parts the new owner has received, so it can free the others.
func (r *replicator) abortOwnedUploads(ctx context.Context, state *bucketState) error {
	abortUpload := func(ctx context.Context, _ int, upload *cellindexv1.MultipartUpload) error {
		_, err := r.callRegion(ctx, r.Destination, &cellindexv1.AbortMultipartUploadRequest{
			Account: r.Account, Bucket: r.Bucket, BucketId: state.BucketId, Key: upload.Key, UploadId: upload.UploadId,
		})
		if errors.Is(err, cellindexv1.Error_NO_SUCH_UPLOAD) {
			return nil
		}
		return err
	}
	request := &cellindexv1.ListMultipartUploadsRequest{Account: r.Account, Bucket: r.Bucket}
	for hasMore := state.Standby.GetEarlierGarbage() == cellindexv1.BucketStandby_DELIVER; hasMore; {
		response, err := r.callRegion(ctx, r.Destination, request)
		page := response.GetListMultipartUploads()
		if err != nil || (len(page.Uploads) == 0 && !page.IsTruncated) {
			return err
		}
		hasMore = page.IsTruncated
		request.KeyMarker, request.UploadIdMarker = page.NextKeyMarker, page.NextUploadIdMarker
		// After a promotion, the page can have the uploads of an owner.
		if current, err := r.fetchState(ctx, r.Destination); err != nil {
			return err
		} else if current.Standby.GetWriterId() != state.Standby.WriterId {
			return fmt.Errorf("%w: %s has another writer", errNewAttempt, r.nameDestination())
		}
		if err := concurrent.ForEach(ctx, maxCallCount, page.Uploads, abortUpload); err != nil {
			return err
		}
		r.recordProgress()
	}
	return nil
}
