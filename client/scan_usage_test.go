package client

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

func newUsageWithClasses(prefix string, count int) *cellindexv1.GetBucketUsageResponse {
	usage := &cellindexv1.GetBucketUsageResponse{ObjectCount: int64(count)}
	for index := range count {
		usage.StorageClasses = append(usage.StorageClasses, &cellindexv1.StorageClassUsage{
			StorageClass: fmt.Sprintf("%s%04d%s", prefix, index, strings.Repeat("x", 2000)), ObjectCount: 1,
		})
	}
	return usage
}

func TestScanPageOfSplitBucketsWithManyClassesStaysBounded(t *testing.T) {
	sum := newUsageWithClasses("a", 500)
	sum.AddPartition(newUsageWithClasses("b", 500))
	require.Len(t, sum.StorageClasses, cellindexv1.MaxStorageClassCount)

	hasher, err := routing.NewHasher(make([]byte, 16), 1)
	require.NoError(t, err)
	page := &cellindexv1.ScanBucketsResponse{Buckets: []*cellindexv1.ScannedBucket{
		{Account: "acme", Name: "first", Usage: sum}, {Account: "acme", Name: "second", Usage: sum},
	}}
	limitScanPage(page, hasher)
	require.Len(t, page.Buckets, 1)
	require.Equal(t, hasher.Key("acme", "second"), routing.Key(page.NextCursor))

	sum.AddPartition(newUsageWithClasses("c", 1))
	sum.AddPartition(newUsageWithClasses("a", 1))
	require.True(t, sum.LacksStorageClasses())
}
