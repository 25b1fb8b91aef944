package index

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

// addReceivedBucket is AddHandover for a request with is_received. One that cannot be listed is dropped, which
// leaves the bucket subject to the handovers of the region's source.
func addReceivedBucket(
	current *cellindexv1.Handovers, key routing.Key, request *cellindexv1.RecordHandoverRequest,
) *cellindexv1.Handovers {
	position, isFound := searchHandover(current.GetListed(), key)
	next := cmp.Or(current.CloneVT(), &cellindexv1.Handovers{})
	if !isFound {
		next.Listed = slices.Insert(next.Listed, position, &cellindexv1.Handover{BucketHash: getBucketHash(key)})
	}
	// A recovery to a time before the bucket became a standby must still stop it.
	received := next.Listed[position]
	if received.IsReceived = true; received.DemotionCount < request.DemotionCount {
		received.DemotionCount, received.HistoryIds = request.DemotionCount, nil
	}
	if request.IsUnlisted || next.EqualVT(current) ||
		(&cellindexv1.Handovers{Listed: next.Listed}).SizeVT() > maxHandoversSize {
		return current
	}
	return next
}

// ForgetReceivedBuckets modifies the handovers of a newly restored region. It accepts nil.
func ForgetReceivedBuckets(handovers *cellindexv1.Handovers) {
	for _, handover := range handovers.GetListed() {
		handover.IsReceived = false
	}
}

// MergeHandovers returns the handovers of a restored region with those that its source has listed since. Either may
// be nil, and neither is modified. It also returns an error if the source has further unlisted ones, whose epochs
// mean nothing in another region.
func MergeHandovers(current, source *cellindexv1.Handovers) (*cellindexv1.Handovers, error) {
	if source == nil {
		return current, nil
	}
	merged := cmp.Or(current.CloneVT(), &cellindexv1.Handovers{})
	for _, later := range source.Listed {
		isReceived := slices.ContainsFunc(current.GetListed(), func(own *cellindexv1.Handover) bool {
			return own.BucketHash == later.BucketHash && own.IsReceived
		})
		if !isReceived {
			adopted := later.CloneVT()
			adopted.IsReceived = false
			merged.Listed = append(merged.Listed, adopted)
		}
	}
	slices.SortStableFunc(merged.Listed, func(a, b *cellindexv1.Handover) int {
		return cmp.Or(cmp.Compare(a.BucketHash, b.BucketHash), cmp.Compare(b.DemotionCount, a.DemotionCount))
	})
	merged.Listed = slices.CompactFunc(merged.Listed,
		func(a, b *cellindexv1.Handover) bool { return a.BucketHash == b.BucketHash })
	for _, unlisted := range source.Unlisted {
		if findUnlistedEpoch(current, unlisted.Account) == 0 {
			return merged, fmt.Errorf("it has recorded only the account of a handover, %q", unlisted.Account)
		}
	}
	if source.OtherAccountsEpoch != 0 && merged.OtherAccountsEpoch == 0 {
		return merged, errors.New("it has recorded a handover without its account")
	}
	return merged, nil
}
