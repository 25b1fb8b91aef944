package index

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// MergeHandovers returns the handovers of a restored region with those that its source has listed since. Either may
// be nil, and neither is modified. It also returns an error if the source has further unlisted ones, whose epochs
// mean nothing in another region.
func MergeHandovers(current, source *cellindexv1.Handovers) (*cellindexv1.Handovers, error) {
	if source == nil {
		return current, nil
	}
	merged := cmp.Or(current.CloneVT(), &cellindexv1.Handovers{})
	merged.Listed = append(merged.Listed, source.Listed...)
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
