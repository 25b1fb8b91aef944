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

// scanBuckets repeats a failed page. count includes repeated buckets.
func scanBuckets(
	ctx context.Context, scanner *client.Client,
) (buckets map[string]*cellindexv1.ScannedBucket, count int) {
	buckets = map[string]*cellindexv1.ScannedBucket{}
	for request := (&cellindexv1.ScanBucketsRequest{MaxBuckets: 2}); concurrent.Sleep(ctx, 20*time.Millisecond); {
		page, err := scanner.ScanBuckets(ctx, request)
		if err != nil {
			continue
		}
		for _, scanned := range page.Buckets {
			buckets[scanned.Account+"/"+scanned.Name], count = scanned, count+1
		}
		if request.Cursor = page.NextCursor; len(request.Cursor) == 0 {
			return buckets, count
		}
	}
	return nil, 0
}

// putObjectsInClasses writes keys on both sides of each boundary that chooseLockKey returns.
func putObjectsInClasses(t *testing.T, writer *client.Client) (expected *cellindexv1.GetBucketUsageResponse) {
	expected = &cellindexv1.GetBucketUsageResponse{ObjectCount: 4, ObjectBytes: 20}
	for _, class := range []string{"COLD", "STANDARD"} {
		for _, key := range []string{"!" + class, "~" + class} {
			_, err := writer.PutObject(t.Context(), &cellindexv1.PutObjectRequest{
				Account: account, Bucket: bucket, Key: key, Size: 5,
				SystemMetadata: &cellindexv1.SystemMetadata{StorageClass: class},
			})
			require.NoError(t, err)
		}
		expected.StorageClasses = append(expected.StorageClasses,
			&cellindexv1.StorageClassUsage{StorageClass: class, ObjectCount: 2, ObjectBytes: 10})
	}
	return expected
}

func TestScansReturnEachBucketOnceWithItsRevisionAndUsageUnderRandomFaults(t *testing.T) {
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
		expectedUsage := putObjectsInClasses(t, connected)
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
				if scanned, count := scanBuckets(ctx, connected); scanned != nil {
					scanCount++
					assert.Len(t, scanned, count)
					assert.Len(t, scanned, len(buckets)+1) // The injector has one too.
					assert.GreaterOrEqual(t, scanned[buckets[0]].GetConfigurationRevision(), written.GetRevision(), err)
					actualUsage := scanned[buckets[0]].GetUsage()
					assert.True(t, expectedUsage.EqualVT(actualUsage), "usage is %v", actualUsage)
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
