package interfaces

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

func (r *region) listAllBuckets(
	t *testing.T,
	timeout time.Duration,
	request *cellindexv1.ListBucketsRequest,
) (names []string, isPartial bool, err error) {
	for {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		page, err := r.client.ListBuckets(ctx, request)
		cancel()
		for _, bucket := range page.GetBuckets() {
			names = append(names, bucket.Name)
		}
		request.ContinuationToken = page.GetNextContinuationToken()
		if request.ContinuationToken == "" {
			return names, page.GetPartial(), err
		}
	}
}

func (r *region) createBuckets(owner string, count int) (names []string) {
	r.load(count, func(i int) request {
		names = append(names, fmt.Sprintf("bucket-%06d", i))
		return &cellindexv1.CreateBucketRequest{Account: owner, Bucket: names[i]}
	})
	return names
}

func TestListBucketsMergesCellsAndNeverOmitsSilently(t *testing.T) {
	r := startRegion(t)
	// Each of the account's two shards needs more than one call.
	created := r.createBuckets("large", 36_000)
	actual, _, err := r.listAllBuckets(t, devtest.Timeout, &cellindexv1.ListBucketsRequest{Account: "large"})
	require.NoError(t, err)
	require.Equal(t, created, actual)

	// These changes fall into several of the runs that the listing has cached.
	deleted, expected := created[:200], append(created[200:], "new")
	r.executeRequest(&cellindexv1.CreateBucketRequest{Account: "large", Bucket: "new"})
	r.load(len(deleted), func(i int) request {
		return &cellindexv1.DeleteBucketRequest{Account: "large", Bucket: deleted[i]}
	})
	actual, _, err = r.listAllBuckets(t, devtest.Timeout, &cellindexv1.ListBucketsRequest{Account: "large"})
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	expected = r.createBuckets("small", 9)
	r.RequireCLI("bucket", "move", "small/"+expected[4])
	actual, _, err = r.listAllBuckets(t, devtest.Timeout, &cellindexv1.ListBucketsRequest{
		Account:    "small",
		MaxBuckets: 3,
	})
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	for _, node := range r.Nodes {
		node.Kill()
	}
	_, _, err = r.listAllBuckets(t, time.Second, &cellindexv1.ListBucketsRequest{Account: "small"})
	require.ErrorIs(t, err, cellindexv1.Error_UNAVAILABLE)
	_, isPartial, err := r.listAllBuckets(t, time.Second, &cellindexv1.ListBucketsRequest{
		Account:      "small",
		AllowPartial: true,
	})
	require.NoError(t, err)
	require.True(t, isPartial)
}
