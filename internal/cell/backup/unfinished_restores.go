package backup

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/cell/index"
)

// DescribeRestore returns the request that repeats restore. Its dry_run means that the restore is only reserved.
func DescribeRestore(restore index.UnfinishedRestore) *cellindexv1.RestoreBucketRequest {
	return &cellindexv1.RestoreBucketRequest{
		Account: restore.Account, Bucket: restore.Bucket, Time: timestamppb.New(restore.TargetTime),
		DryRun: restore.IsReserved,
	}
}

// listOwnAndInheritedRestores returns the unfinished restores of a cell with settings.
func listOwnAndInheritedRestores(
	ctx context.Context, reader kv.Reader, settings *cellindexv1.RetentionSettings,
) ([]index.UnfinishedRestore, error) {
	restores, err := index.ListUnfinishedRestores(ctx, reader, time.Time{})
	return slices.DeleteFunc(restores, func(restore index.UnfinishedRestore) bool {
		return IsRestoreObsolete(restore, settings)
	}), err
}

// IsRestoreObsolete reports whether restore has left no mix, and withholds no garbage in a cell with settings.
func IsRestoreObsolete(restore index.UnfinishedRestore, settings *cellindexv1.RetentionSettings) bool {
	return (restore.IsBucketDeleted || restore.IsReserved) &&
		(settings.GetBackupUrl() == "" || restore.TargetTime.Before(settings.GetBackupEnableTime().AsTime()))
}
