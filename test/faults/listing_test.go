package faults

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

// Each page comes from a new leader, and the key at which its token points is gone.
func TestContinuationTokenSurvivesFailoverAndDeletion(t *testing.T) {
	t.Parallel()
	region := devtest.Start(t, devcluster.Config{Layout: devcluster.Layout{CellCount: 1}})
	bucket := createBucket(t, region.NewClient(), faultedCell, "photos")
	for _, key := range []string{"a", "b/", "b/1", "c"} {
		require.NoError(t, bucket.putObject(t.Context(), key))
	}

	var actual []string
	request := &cellindexv1.ListObjectsRequest{
		Account: bucket.account, Bucket: bucket.name, Delimiter: "/", MaxKeys: new(int32(1)),
	}
	for {
		page, err := bucket.client.ListObjects(t.Context(), request)
		require.NoError(t, err)
		for _, object := range page.Objects {
			actual = append(actual, object.Key)
		}
		actual = append(actual, page.CommonPrefixes...)
		if !page.IsTruncated {
			break
		}
		request.ContinuationToken = page.NextContinuationToken
		require.NoError(t, bucket.deleteObject(t.Context(), page.NextMarker))
		leader := findVoters(region, faultedCell)[0]
		leader.Kill()
		region.WaitForCell(faultedCell)
		require.NoError(t, leader.Start())
		region.WaitUntil(devcluster.IsFullyReplicated)
	}
	require.Equal(t, []string{"a", "b/", "c"}, actual)
}

// BenchmarkListingAfterDeletes lists the one key that follows a million deleted ones,
// at once and after the store has had time to compact.
func BenchmarkListingAfterDeletes(b *testing.B) {
	region := devtest.Start(b, devcluster.Config{Layout: devcluster.Layout{CellCount: 1}})
	bucket := createBucket(b, region.NewClient(), faultedCell, "photos")
	keys := make([]string, 1_000_000)
	for i := range keys {
		keys[i] = fmt.Sprintf("deleted/%07d", i)
	}
	visitKeys := func(visit func(key string) error) {
		var calls errgroup.Group
		for chunk := range slices.Chunk(keys, 1000) {
			calls.Go(func() (err error) {
				for i := 0; err == nil && i < len(chunk); i++ {
					err = visit(chunk[i])
				}
				return err
			})
		}
		require.NoError(b, calls.Wait())
	}
	require.NoError(b, bucket.putObject(b.Context(), "live"))
	visitKeys(func(key string) error { return bucket.putObject(b.Context(), key) })
	visitKeys(func(key string) error { return bucket.deleteObject(b.Context(), key) })

	b.ReportMetric(0, "ns/op")
	for _, delay := range []time.Duration{0, 10 * time.Second} {
		time.Sleep(delay)
		start := time.Now()
		page, err := bucket.client.ListObjects(b.Context(), &cellindexv1.ListObjectsRequest{
			Account: bucket.account, Bucket: bucket.name,
		})
		b.ReportMetric(time.Since(start).Seconds()*1000, fmt.Sprintf("list-after-%v-ms", delay))
		require.NoError(b, err)
		require.Len(b, page.Objects, 1)
	}
}
