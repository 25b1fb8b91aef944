package cell

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/index"
)

// maxAffectedBucketCount keeps the list of names at about 6 MB.
const maxAffectedBucketCount = 30_000

// contentKeyspaces hold the keys that DescribeContent needs.
var contentKeyspaces = []byte{headKeyspace, index.BucketRecordRange().Start[0]}

// DescribeContent returns the buckets that a replica stores in span, and the time of its last entry.
// It returns nil for a store without a head: the control cell's, or one that awaits its first snapshot.
func DescribeContent(reader kv.Reader, span routing.Span) (*cellindexv1.AffectedBuckets, error) {
	if _, hasHead, err := reader.Get(headKey); !hasHead {
		return nil, err
	}
	latest, err := readHead(reader)
	if err != nil {
		return nil, err
	}
	affected := &cellindexv1.AffectedBuckets{}
	if !latest.wallTime.IsZero() {
		affected.Since = timestamppb.New(latest.wallTime)
	}
	bucketsByAccount := map[string][]string{}
	var previousKey *routing.Key // The partitions of a bucket are adjacent.
	err = index.ScanBuckets(reader, span, func(bucket index.BucketSummary) {
		if !bucket.Exists || (previousKey != nil && *previousKey == bucket.Key) {
			return
		}
		previousKey = &bucket.Key
		names := bucketsByAccount[string(bucket.Account)]
		if affected.BucketCount < maxAffectedBucketCount {
			names = append(names, string(bucket.Name))
		}
		bucketsByAccount[string(bucket.Account)] = names
		affected.BucketCount++
	})
	affected.AccountCount = uint64(len(bucketsByAccount))
	for _, account := range slices.Sorted(maps.Keys(bucketsByAccount)) {
		if names := bucketsByAccount[account]; names != nil {
			slices.Sort(names)
			listed := &cellindexv1.AffectedBuckets_Account{Name: account, Buckets: names}
			affected.Accounts = append(affected.Accounts, listed)
		}
	}
	return affected, err
}
