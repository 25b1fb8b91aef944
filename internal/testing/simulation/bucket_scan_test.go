package simulation

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/concurrent"
)

// scanRevisions repeats a failed page. count includes repeated buckets.
func scanRevisions(ctx context.Context, scanner *client.Client) (revisions map[string]uint64, count int) {
	revisions = map[string]uint64{}
	for request := (&cellindexv1.ScanBucketsRequest{MaxBuckets: 2}); concurrent.Sleep(ctx, 20*time.Millisecond); {
		page, err := scanner.ScanBuckets(ctx, request)
		if err != nil {
			continue
		}
		for _, scanned := range page.Buckets {
			revisions[scanned.Account+"/"+scanned.Name], count = scanned.ConfigurationRevision, count+1
		}
		if request.Cursor = page.NextCursor; len(request.Cursor) == 0 {
			return revisions, count
		}
	}
	return nil, 0
}

func TestScansReturnEachBucketOnceWithItsRevisionUnderRandomFaults(t *testing.T) {
	Run(t, Config{NodeCount: 4, CellCount: 2, Seed: *firstSeed}, func(t *testing.T, region *Region) {
		connected, buckets := region.NewClient(ClientHosts[0]), []string{account + "/" + bucket}
		for i := range 6 {
			buckets = append(buckets, fmt.Sprintf("account-%d/%s", i, bucket))
		}
		for _, address := range buckets {
			owner := address[:len(address)-len(bucket)-1]
			_, err := connected.CreateBucket(t.Context(),
				&cellindexv1.CreateBucketRequest{Account: owner, Bucket: bucket})
			require.NoError(t, err)
		}
		i := newInjector(region, buckets[:1])
		i.omitFaultKinds("write burst")
		ctx, cancel := context.WithCancel(t.Context())
		var scans sync.WaitGroup
		defer scans.Wait()
		defer cancel()
		scanCount := 0
		scans.Go(func() {
			for writeNumber := 0; ctx.Err() == nil; writeNumber++ {
				written, err := connected.PutBucketConfiguration(ctx, &cellindexv1.PutBucketConfigurationRequest{
					Account: account, Bucket: bucket, Name: "policy", Value: fmt.Append(nil, writeNumber),
				})
				if revisions, count := scanRevisions(ctx, connected); revisions != nil {
					scanCount++
					assert.Len(t, revisions, count)
					assert.Len(t, revisions, len(buckets)+1) // The injector has one too.
					assert.GreaterOrEqual(t, revisions[buckets[0]], written.GetRevision(), err)
				}
			}
		})
		stopMoves := i.moveBucket(nil)
		stopSplits := i.repartitionBuckets(map[string]keyChooser{buckets[0]: chooseLockKey})
		i.injectFaults(stepCount / 2)
		stopMoves()
		stopSplits()
		i.waitForOperations()
		cancel()
		scans.Wait()
		require.Positive(t, scanCount)
	})
}
