package bulk

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/bulkcall"
)

func (r *region) createBucket(name string) {
	require.Nil(r.t, r.callCell(&cellindexv1.CreateBucketRequest{Account: account, Bucket: name}).Error)
}

func TestRetryAfterALostResponseDoesNotUndoDeletions(t *testing.T) {
	for _, expectedReason := range []cellindexv1.Error_Reason{
		cellindexv1.Error_NO_SUCH_KEY, cellindexv1.Error_NO_SUCH_BUCKET,
	} {
		t.Run(expectedReason.String(), func(t *testing.T) {
			runInRegion(t, func(t *testing.T, r *region) {
				r.beforeLostResponse.Store(new(func() {
					r.callCell(&cellindexv1.DeleteObjectRequest{Account: account, Bucket: bucket, Key: formatKey(0)})
					if expectedReason == cellindexv1.Error_NO_SUCH_BUCKET {
						r.callCell(&cellindexv1.DeleteBucketRequest{Account: account, Bucket: bucket})
					}
				}))
				var actual *cellindexv1.ImportResult
				sources := slices.Values([]bulkcall.Source{newSource(bucket, 1)})
				require.NoError(t, r.client.Import(t.Context(), sources, func(result *cellindexv1.ImportResult) error {
					actual = result
					return nil
				}))
				require.Equal(t, expectedReason, r.getObject(0).Error.GetReason())
				require.True(t, actual.CompletedByRequest)
				require.EqualValues(t, 1, actual.VersionCount)

				_, err := r.importBucket(1, continueImport)
				require.NoError(t, err)
				r.requireVersions(bucket, 1)
			})
		})
	}
}

func TestRefusedFirstBatchDoesNotHideTheBucket(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		r.createBucket(bucket)
		source := newSource(bucket, 1)
		source.Options = newOptions(2)
		ignoreResult := func(*cellindexv1.ImportResult) error { return nil }
		err := r.client.Import(t.Context(), slices.Values([]bulkcall.Source{source}), ignoreResult)
		require.ErrorIs(t, err, cellindexv1.Error_INVALID_ARGUMENT)
		require.ErrorIs(t, r.getObject(0).Error, cellindexv1.Error_NO_SUCH_KEY)
	})
}

func TestCancellationSelectsAnImportByItsID(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		_, err := r.importBucket(versionCount, interruptImport)
		require.ErrorIs(t, err, errInterrupted)
		for _, importID := range []string{"other", "input"} {
			isCanceled, err := r.cancelImport(importID)
			require.NoError(t, err)
			require.Equal(t, importID == "input", isCanceled)
		}
	})
}

func TestBucketIsListedAfterACanceledImport(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		const otherBucketCount = 300 // The leader caches the listing of such an account.
		for i := range otherBucketCount {
			r.createBucket(fmt.Sprint("other-", i))
		}
		r.createBucket(bucket)
		countBuckets := func() int {
			result := r.callCell(&cellindexv1.ListBucketsRequest{Account: account})
			require.Nil(t, result.Error)
			return len(result.Response.GetListBuckets().Buckets)
		}
		_, err := r.importBucket(versionCount, interruptImport)
		require.ErrorIs(t, err, errInterrupted)
		require.Equal(t, otherBucketCount, countBuckets())
		_, err = r.cancelImport("")
		require.NoError(t, err)
		require.Equal(t, otherBucketCount+1, countBuckets())
	})
}

func TestImportLeavesALeaderWhoseDiskStalls(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *region) {
		var resumeDisk func()
		startTime := time.Now()
		_, err := r.importBucket(versionCount, func() error {
			if resumeDisk == nil {
				resumeDisk = sync.OnceFunc(r.WaitForLeader().Disk().Stall())
				t.Cleanup(resumeDisk)
			}
			return nil
		})
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), 10*time.Second)
		resumeDisk()
		time.Sleep(time.Second)
		r.requireVersions(bucket, versionCount)
	})
}
