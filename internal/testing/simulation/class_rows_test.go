package simulation

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestLeadersCountManyStorageClassesAfterASplitAndAMerge(t *testing.T) {
	t.Parallel()
	Run(t, Config{CellCount: 2}, func(t *testing.T, region *Region) {
		const classCount = 70
		b := newSplitBucket(region)
		for index := range classCount {
			_, err := b.writer.client.PutObject(t.Context(), &cellindexv1.PutObjectRequest{
				Account: bulkName, Bucket: bulkName, Key: fmt.Sprintf("%02d", index), Size: int64(index),
				SystemMetadata: &cellindexv1.SystemMetadata{StorageClass: fmt.Sprintf("class-%02d", index)},
			})
			require.NoError(t, err)
		}
		requireAllClasses := func() {
			var usage *cellindexv1.GetBucketUsageResponse
			region.WaitUntil("the classes are counted", func(*cellindexv1.RegionStatus) bool {
				var err error
				usage, err = b.writer.client.GetBucketUsage(t.Context(),
					&cellindexv1.GetBucketUsageRequest{Account: bulkName, Bucket: bulkName})
				return err == nil && !usage.LacksStorageClasses()
			})
			require.Len(t, usage.StorageClasses, classCount)
			for index, class := range usage.StorageClasses {
				require.Equal(t, [2]int64{1, int64(index)}, [2]int64{class.ObjectCount, class.ObjectBytes})
			}
		}
		requireAllClasses()
		b.runOperation(cellindexv1.Operation_SPLIT_BUCKET, "35")
		requireAllClasses()
		b.runOperation(cellindexv1.Operation_MERGE_BUCKET, "35")
		requireAllClasses()
	})
}
