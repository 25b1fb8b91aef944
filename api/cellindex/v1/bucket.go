package cellindexv1

import "strings"

// MaxBucketPageSize is the default and the maximum of ListBucketsRequest.MaxBuckets.
const MaxBucketPageSize = 10_000

// PageSize returns the number of buckets in a full page of the response.
func (m *ListBucketsRequest) PageSize() int {
	if m.GetMaxBuckets() <= 0 {
		return MaxBucketPageSize
	}
	return min(int(m.GetMaxBuckets()), MaxBucketPageSize)
}

// CompareBuckets orders buckets as ListBuckets does.
func CompareBuckets(a, b *Bucket) int { return strings.Compare(a.GetName(), b.GetName()) }
