package bulk

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/storage/faultfs"
)

func TestExportEndsWithinSecondsIfItsDiskStalls(t *testing.T) {
	const largeVersionCount = 30_000
	for name, test := range map[string]struct {
		startStall    func(*faultfs.FS) (resume func())
		stalledPage   int
		expectedError string
	}{
		"writes before the first page": {(*faultfs.FS).Stall, 0, ""},
		"writes after the first page":  {(*faultfs.FS).Stall, 1, ""},
		"reads before the first page":  {(*faultfs.FS).StallWithReads, 0, ""},
		"reads after the first page":   {(*faultfs.FS).StallWithReads, 1, "its disk may have stalled"},
	} {
		t.Run(name, func(t *testing.T) {
			runInRegion(t, func(t *testing.T, r *region) {
				r.client.BatchSize = maxBatchSize / 2
				_, err := r.importBucket(largeVersionCount, continueImport)
				require.NoError(t, err)
				pageCount, count := 0, 0
				stallIfDue := func() {
					if pageCount == test.stalledPage {
						t.Cleanup(sync.OnceFunc(test.startStall(r.WaitForLeader().Disk())))
					}
				}
				ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
				defer cancel()
				stallIfDue()
				err = r.client.Export(ctx, account, bucket, func(page *cellindexv1.ExportBucketResponse) error {
					pageCount, count = pageCount+1, count+len(page.Versions)
					stallIfDue()
					return nil
				})
				require.NoError(t, ctx.Err())
				if test.expectedError != "" {
					require.ErrorContains(t, err, test.expectedError)
					r.requireVersions(bucket, largeVersionCount)
					return
				}
				require.NoError(t, err)
				require.Equal(t, largeVersionCount, count)
			})
		})
	}
}

func TestExportWaitsForASlowCallerAfterTheLeadership(t *testing.T) {
	const largeVersionCount = 300_000 // Exceeds the flow control window.
	runInRegion(t, func(t *testing.T, r *region) {
		r.client.BatchSize = maxBatchSize / 2
		_, err := r.importBucket(largeVersionCount, continueImport)
		require.NoError(t, err)
		r.requireVersions(bucket, largeVersionCount, sync.OnceFunc(func() {
			defer r.WaitForLeader().Disk().Stall()()
			time.Sleep(15 * time.Second)
		}))
	})
}
