package bulk

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/bulkcall"
	"github.com/vokara/cellindex/internal/storage/faultfs"
)

func TestExportLeavesAStalledDiskWithinSeconds(t *testing.T) {
	const largeVersionCount = 30_000
	for name, test := range map[string]struct {
		startStall            func(*faultfs.FS) (resume func())
		stalledPage           int
		expectedSnapshotCount int
	}{
		"writes before the first page": {(*faultfs.FS).Stall, 0, 1},
		"writes after the first page":  {(*faultfs.FS).Stall, 1, 1},
		"reads before the first page":  {(*faultfs.FS).StallWithReads, 0, 1},
		"reads after the first page":   {(*faultfs.FS).StallWithReads, 1, 2},
	} {
		t.Run(name, func(t *testing.T) {
			runInRegion(t, func(t *testing.T, r *region) {
				r.client.BatchSize = bulkcall.MaxBatchSize / 2
				_, err := r.importBucket(largeVersionCount, continueImport)
				require.NoError(t, err)
				pageCount, snapshotCount, count := 0, 0, 0
				stallIfDue := func() {
					if pageCount == test.stalledPage {
						t.Cleanup(sync.OnceFunc(test.startStall(r.WaitForLeader().Disk())))
					}
				}
				ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
				defer cancel()
				stallIfDue()
				err = r.client.Export(
					ctx,
					newExportRequest(bucket),
					func(page *cellindexv1.ExportBucketResponse) error {
						pageCount, count = pageCount+1, count+len(page.Versions)
						if page.Snapshot != nil {
							snapshotCount++
						}
						stallIfDue()
						return nil
					},
				)
				require.NoError(t, ctx.Err())
				require.Equal(t, test.expectedSnapshotCount, snapshotCount)
				require.NoError(t, err)
				require.Equal(t, largeVersionCount, count)
			})
		})
	}
}

func TestExportWaitsForASlowCallerAfterTheLeadership(t *testing.T) {
	const largeVersionCount = 300_000 // Exceeds the flow control window.
	runInRegion(t, func(t *testing.T, r *region) {
		r.client.BatchSize = bulkcall.MaxBatchSize / 2
		_, err := r.importBucket(largeVersionCount, continueImport)
		require.NoError(t, err)
		r.requireVersions(bucket, largeVersionCount, sync.OnceFunc(func() {
			defer r.WaitForLeader().Disk().Stall()()
			time.Sleep(15 * time.Second)
		}))
	})
}
