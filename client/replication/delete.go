package replication

import (
	"context"
	"fmt"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
)

// DeleteStandby deletes a standby with all its versions, and frees none of their locations. A running
// replicator can create it again. After a failure, call it again.
func DeleteStandby(ctx context.Context, region *client.Client, account, bucket string) error {
	r := &replicator{Config: Config{Destination: region, Account: account, Bucket: bucket}, writerID: drawWriterID()}
	state, err := r.fetchState(ctx, region)
	if err != nil {
		return err
	}
	if state.Standby == nil {
		return fmt.Errorf("%w: %s is no standby", ErrRefused, r.nameDestination())
	}
	// Without its cursor, a later replication compares all keys.
	incomplete := checkpoint{SourceBucketID: decodeCheckpoint(state.Standby).SourceBucketID, HistoryIDs: []uint64{0}}
	r.destinationID = state.BucketId
	err = r.replaceStandby(ctx, region, &cellindexv1.PutBucketStandbyRequest{
		BucketId: state.BucketId, IfWriterId: state.Standby.WriterId,
		Standby: &cellindexv1.BucketStandby{
			WriterId: r.writerID, Source: state.Standby.Source, Checkpoint: incomplete.encode(),
		},
	})
	if err != nil {
		return err
	}
	request := &cellindexv1.ExportBucketRequest{Account: account, Bucket: bucket}
	err = region.ExportBucket(ctx, request, func(page *cellindexv1.ExportBucketResponse) error {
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
	_, err = region.DeleteBucket(ctx,
		&cellindexv1.DeleteBucketRequest{Account: account, Bucket: bucket, BucketId: state.BucketId})
	return err
}
