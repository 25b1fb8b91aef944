package cell_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/cell"
)

// newDeletionParts returns the calls of one DeleteObjects for the keys "a" and "z", divided at "m".
func (f *fixture) newDeletionParts() (lower, upper cell.Call) {
	lower = f.newKeyedCall(&cellindexv1.DeleteObjectsRequest{
		Account: account, Bucket: bucket, Objects: []*cellindexv1.ObjectIdentifier{{Key: "a"}, {Key: "z"}},
	})
	upper = lower
	upper.Request = lower.Request.CloneVT()
	upper.Request.GetDeleteObjects().PartitionKey = "z"
	lower.DeletionKeys, upper.DeletionKeys = &cellindexv1.KeyRange{End: "m"}, &cellindexv1.KeyRange{Start: "m"}
	return lower, upper
}

func TestMergeDoesNotWidenAPartOfDeleteObjects(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		f.splitAt("m")
		lower, upper := f.newDeletionParts()
		lower.Request.SetCommitDeadline(int64(f.readSpanTime(bucketKey) + time.Second))
		f.requireSuccess(lower)
		f.mergeAt("m")
		time.Sleep(5 * time.Second) // The result of lower expires.
		require.Len(t, f.requireSuccess(upper).GetDeleteObjects().Results, 1)
		require.Equal(t, 2, f.countVersions())
	})
}

func TestRejectionOfDeleteObjectsCoversOnlyItsPartition(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		f.splitAt("m")
		lower, upper := f.newDeletionParts()
		lower.DeletionKeys, upper.DeletionKeys = nil, nil
		f.requireSuccess(f.newKeyedCall(&cellindexv1.DeleteBucketRequest{Account: account, Bucket: bucket}))
		rejection := f.Do(lower).Error
		require.Equal(t, cellindexv1.Error_NO_SUCH_BUCKET, rejection.GetReason())
		require.Equal(t, "m", rejection.GetCovered().GetEnd())

		f.createBucket(bucketKey)
		f.mergeAt("m")
		require.True(t, rejection.EqualVT(f.Do(lower).Error))
		require.Len(t, f.requireSuccess(upper).GetDeleteObjects().Results, 1)
		require.Equal(t, 1, f.countVersions())
	})
}

func TestDeletionKeysMustContainTheRoutedKey(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		lower, upper := f.newDeletionParts()
		lower.DeletionKeys = upper.DeletionKeys
		f.requireFailure(lower, cellindexv1.Error_INVALID_ARGUMENT)
		require.Zero(t, f.countVersions())
	})
}
