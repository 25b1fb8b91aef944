package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

// runWithSplitBucket runs test once with a map that has the partitions, and once with a map that lacks them.
func runWithSplitBucket(
	t *testing.T, boundaries, objectKeys []string, test func(*testing.T, *Client, *fakeSplitBucket),
) {
	for _, isMapped := range []bool{true, false} {
		t.Run(fmt.Sprint("mapped=", isMapped), func(t *testing.T) {
			runWithRegion(t, func(t *testing.T, region *fakeRegion) {
				bucket := region.splitBucketAt(boundaries, append([]string{}, objectKeys...)...)
				if isMapped {
					bucket.publishRoutes()
				}
				test(t, region.connectClient(Config{}), bucket)
			})
		})
	}
}

func listSplitBucket(t *testing.T, c *Client, startAfter string) (*cellindexv1.ListObjectsResponse, error) {
	request := &cellindexv1.ListObjectsRequest{Account: splitAccount, Bucket: splitBucket, StartAfter: startAfter}
	return c.ListObjects(t.Context(), request)
}

func newSplitDeletion(keys ...string) *cellindexv1.DeleteObjectsRequest {
	request := &cellindexv1.DeleteObjectsRequest{Account: splitAccount, Bucket: splitBucket}
	for _, key := range keys {
		request.Objects = append(request.Objects, &cellindexv1.ObjectIdentifier{Key: key})
	}
	return request
}

func describeDeletions(response *cellindexv1.DeleteObjectsResponse) (results []string) {
	for _, result := range response.Results {
		if result.Error == nil {
			results = append(results, result.Key)
		} else {
			results = append(results, fmt.Sprint(result.Key, " ", result.Error.Reason))
		}
	}
	return results
}

func TestPartitions_EachKeyHasItsOwnRouteAndClock(t *testing.T) {
	runWithSplitBucket(t, []string{"g", "p"}, nil, func(t *testing.T, c *Client, bucket *fakeSplitBucket) {
		var redirectCount uint64
		for range 2 {
			redirectCount = c.Stats().Redirects
			for index, key := range []string{"a", "g", "z"} {
				deadline, err := c.NewKeyDeadline(t.Context(), splitAccount, splitBucket, key, time.Second)
				require.NoError(t, err)
				spanTime := time.Since(bucket.region.spanTimeOrigin) + time.Duration(index)*time.Hour
				require.Equal(t, Deadline{int64(spanTime + time.Second), uint64(index + 1)}, deadline)
				require.Equal(t, bucket.partitions[index].Cell, c.LocateKey(splitAccount, splitBucket, key))
			}
		}
		require.Equal(t, redirectCount, c.Stats().Redirects)
	})
}

func TestPartitions_ListingPassesOverEmptyPartitions(t *testing.T) {
	boundaries, keys := []string{"b", "c", "d", "e", "f", "g", "h"}, []string{"b1", "b2", "f"}
	runWithSplitBucket(t, boundaries, keys, func(t *testing.T, c *Client, _ *fakeSplitBucket) {
		var listed []string
		for page := (&cellindexv1.ListObjectsResponse{IsTruncated: true}); page.IsTruncated; {
			var err error
			page, err = listSplitBucket(t, c, page.NextMarker)
			require.NoError(t, err)
			require.Empty(t, page.NextPartitionKey)
			require.True(t, len(page.Objects) > 0 || !page.IsTruncated)
			for _, object := range page.Objects {
				listed = append(listed, object.Key)
			}
		}
		require.Equal(t, keys, listed)

		pages := make(chan *cellindexv1.Response)
		request := &cellindexv1.ListObjectsRequest{Account: splitAccount, Bucket: splitBucket}
		c.Start(request.Envelope(), 0, func(response *cellindexv1.Response, _ error) { pages <- response })
		require.Len(t, (<-pages).GetListObjects().Objects, 2)
		require.Empty(t, request.PartitionKey, "the caller's request")
	})
}

func TestPartitions_FirstPageBehindManyEmptyPartitionsTakesFewRoundTrips(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		var boundaries []string
		for i := range 200 {
			boundaries = append(boundaries, fmt.Sprintf("%03d", i))
		}
		region.splitBucketAt(boundaries, "099", "100", "150").publishRoutes()
		c := region.connectClient(Config{})
		c.ConnectAll(t.Context())
		region.updateState(func() {
			for _, node := range append(region.cells[1].nodes, region.cells[2].nodes...) {
				node.replyDelay = testRoundTrip
			}
		})
		startTime := time.Now()
		page, err := listSplitBucket(t, c, "")
		require.NoError(t, err)
		require.Equal(t, "099", page.NextMarker)
		require.Equal(t, 5*testRoundTrip, time.Since(startTime))
	})
}

func TestPartitions_LostCellFailsOnlyTheCallsThatReachIt(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		bucket := region.splitBucketAt([]string{"b", "c", "d", "e", "f"}, "c", "e", "f")
		for i := range bucket.partitions {
			bucket.partitions[i].Cell = 1
		}
		bucket.partitions[4].Cell = 2
		bucket.publishRoutes()
		region.silenceCell(2)
		c := region.connectClient(Config{})

		startTime := time.Now()
		page, err := listSplitBucket(t, c, "")
		require.NoError(t, err)
		require.Equal(t, "c", page.NextMarker)
		require.Zero(t, time.Since(startTime), "the probe of the lost cell must not delay the page")
		region.updateState(func() { bucket.objectKeys = []string{"e", "f"} })
		_, err = listSplitBucket(t, c, "")
		require.ErrorIs(t, err, cellindexv1.Error_UNAVAILABLE)
		_, err = c.GetBucketUsage(t.Context(),
			&cellindexv1.GetBucketUsageRequest{Account: splitAccount, Bucket: splitBucket})
		require.ErrorIs(t, err, cellindexv1.Error_UNAVAILABLE)

		_, err = c.DeleteObjects(t.Context(), newSplitDeletion("e"))
		requireFailure(t, err, cellindexv1.Error_UNAVAILABLE, cellindexv1.Error_NOT_APPLIED)
		response, err := c.DeleteObjects(t.Context(), newSplitDeletion("e", "f"))
		require.NoError(t, err)
		require.Equal(t, []string{"e UNAVAILABLE", "f"}, describeDeletions(response))
	})
}

func TestPartitions_UsageCountsEachKeyOnceAcrossAMerge(t *testing.T) {
	keys := []string{"a", "g", "h", "p", "z"}
	runWithSplitBucket(t, []string{"g", "p"}, keys, func(t *testing.T, c *Client, bucket *fakeSplitBucket) {
		for _, isMerged := range []bool{false, true} {
			bucket.region.updateState(func() {
				bucket.observe = func(received *callpb.Call) {
					if isMerged && received.Request.RoutedKey() != "" {
						bucket.setBoundaries("p")
					}
				}
			})
			usage, err := c.GetBucketUsage(t.Context(),
				&cellindexv1.GetBucketUsageRequest{Account: splitAccount, Bucket: splitBucket})
			require.NoError(t, err)
			expected := &cellindexv1.GetBucketUsageResponse{ObjectCount: 5, GarbageBytes: 10}
			require.True(t, expected.EqualVT(usage), "actual: %v", usage)
		}
	})
}

func TestPartitions_ScanAddsUpTheUsage(t *testing.T) {
	runWithSplitBucket(t, []string{"g"}, []string{"a", "h"}, func(t *testing.T, c *Client, bucket *fakeSplitBucket) {
		expected := bucket.scanBuckets()
		expected.Buckets[0].NeedsUsageSum = false
		expected.Buckets[0].Usage = &cellindexv1.GetBucketUsageResponse{ObjectCount: 2, GarbageBytes: 4}
		actual, err := c.ScanBuckets(t.Context(), &cellindexv1.ScanBucketsRequest{})
		require.NoError(t, err)
		require.True(t, expected.EqualVT(actual), "actual: %v", actual)

		scanWithFailure := func(reason cellindexv1.Error_Reason) (*cellindexv1.ScanBucketsResponse, error) {
			bucket.region.updateState(func() { bucket.usageFailure = cellindexv1.NewError(reason, "refused") })
			return c.ScanBuckets(t.Context(), &cellindexv1.ScanBucketsRequest{})
		}
		_, err = scanWithFailure(cellindexv1.Error_UNAVAILABLE)
		require.ErrorIs(t, err, cellindexv1.Error_UNAVAILABLE)
		actual, err = scanWithFailure(cellindexv1.Error_NO_SUCH_BUCKET)
		require.NoError(t, err)
		expected.Buckets = expected.Buckets[1:]
		require.True(t, expected.EqualVT(actual), "actual: %v", actual)
	})
}

func TestPartitions_DeletionAppliesEachEntryOnceAndKeepsTheOrder(t *testing.T) {
	keys := []string{"a", "b", "g", "h", "p", "z"}
	runWithSplitBucket(t, []string{"g", "p"}, keys, func(t *testing.T, c *Client, bucket *fakeSplitBucket) {
		request := newSplitDeletion("z", "a", "x", "g", "a")
		request.RequestId = NewRequestID()
		for range 2 {
			response, err := c.DeleteObjects(t.Context(), request)
			require.NoError(t, err)
			require.Nil(t, response.Covered)
			require.Equal(t, []string{"z", "a", "x NO_SUCH_KEY", "g", "a NO_SUCH_KEY"}, describeDeletions(response))
		}

		// A merge follows the first part. The later ones must have its request ID.
		bucket.region.updateState(func() {
			bucket.observe = func(*callpb.Call) {
				if len(bucket.deletions) > 1 {
					bucket.setBoundaries()
				}
			}
		})
		request = newSplitDeletion("h", "y", "b", "c", "p")
		request.Quiet = true
		response, err := c.DeleteObjects(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, []string{"y NO_SUCH_KEY", "c NO_SUCH_KEY"}, describeDeletions(response))
		bucket.region.updateState(func() {
			require.Empty(t, bucket.objectKeys)
			require.Len(t, bucket.deletions, 2)
		})
	})
}

func TestPartitions_QuietDeletionKeepsTheOrderOfARepeatedEntry(t *testing.T) {
	runWithSplitBucket(t, []string{"g"}, []string{"a"}, func(t *testing.T, c *Client, _ *fakeSplitBucket) {
		request := newSplitDeletion("a", "x", "a")
		request.Quiet = true
		response, err := c.DeleteObjects(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, []string{"x NO_SUCH_KEY", "a NO_SUCH_KEY"}, describeDeletions(response))
		require.Zero(t, response.Results[1].EntryNumber)
	})
}

func TestPartitions_EachPartOfADeletionNamesItsKeys(t *testing.T) {
	runWithSplitBucket(t, []string{"g", "p"}, nil, func(t *testing.T, c *Client, bucket *fakeSplitBucket) {
		entries := []string{"a", "h", "z"}
		bucket.region.updateState(func() {
			bucket.observe = func(received *callpb.Call) {
				// Only the call that precedes every result may apply the first entry.
				if received.Request.RoutedKey() != entries[0] {
					assert.False(t, received.DeletionKeys.Contains(entries[0]))
				}
			}
		})
		response, err := c.DeleteObjects(t.Context(), newSplitDeletion(entries...))
		require.NoError(t, err)
		require.Len(t, response.Results, len(entries))
	})
}

func TestPartitions_DividedDeletionKeepsTheDeadlineOfAnUnansweredAttempt(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		bucket, c := region.splitBucketAt([]string{"m"}), region.connectClient(Config{})
		_, err := c.DeleteObjects(t.Context(), newSplitDeletion("a"))
		require.NoError(t, err)
		deadlines := map[int64]bool{}
		region.updateState(func() {
			bucket.observe = func(received *callpb.Call) {
				if received.Request.GetDeleteObjects() != nil {
					deadlines[received.CommitDeadline] = true
				}
			}
			for _, node := range region.cells[1].nodes {
				node.replyDelay = time.Minute
			}
		})
		bucket.publishRoutes()
		// The deadline has passed in the upper partition, whose time is an hour ahead.
		_, err = c.DeleteObjects(t.Context(), newSplitDeletion("a", "z"))
		requireFailure(t, err, cellindexv1.Error_OUTCOME_UNKNOWN, cellindexv1.Error_UNKNOWN)

		region.updateState(func() { require.Len(t, deadlines, 1) })
	})
}

func TestPartitions_FailedDeletionHasTheLeastFinalOutcomeOfItsParts(t *testing.T) {
	deletion := &splitDeletion{}
	for _, reason := range []cellindexv1.Error_Reason{
		cellindexv1.Error_NO_SUCH_BUCKET, cellindexv1.Error_UNAVAILABLE, cellindexv1.Error_OUTCOME_UNKNOWN,
	} {
		deletion.finishedParts = append(deletion.finishedParts, deletionPart{err: cellindexv1.NewError(reason, "")})
		_, err := deletion.mergeResults()
		require.ErrorIs(t, err, reason)
	}
}
