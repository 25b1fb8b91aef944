package balancer

import (
	"fmt"

	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	// A split must lower the higher fraction of its two cells to maxSplitFraction of the source's.
	maxSplitFraction = 0.8
	// Partitions are merged only below maxMergedFraction of every limit. The halves of a split have
	// twice that each, and the result of a merge must grow fourfold before it is split.
	maxMergedFraction = 0.25
)

// Excess is a bucket or partition that alone exceeds a limit of its cell.
type Excess struct {
	Bucket   Bucket
	Resource Resource
}

// FindExcess returns what no move could bring within the limits of c.
func (c CellLoad) FindExcess() (_ Excess, found bool) {
	for resource := range resourceCount {
		for _, bucket := range c.Buckets {
			if min(bucket.Usage[resource], c.Usage[resource]) > c.Limits[resource] {
				return Excess{bucket, resource}, true
			}
		}
	}
	return Excess{}, false
}

// Describe names the exceeded limit, without a value that changes from one report to the next.
func (e Excess) Describe() string {
	subject := "the bucket"
	if key := e.Bucket.Start.ObjectKey; key != "" {
		subject = fmt.Sprintf("the partition from %.64q", key)
	}
	limit := [...]string{"work", "records", "calls per second"}[e.Resource]
	return fmt.Sprintf("%s exceeds a cell's limit of %s", subject, limit)
}

// PlanSplit returns the cell that should receive half of excess, if that relieves source.
func PlanSplit(source CellLoad, excess Excess, destinations []CellLoad) (_ routing.CellID, found bool) {
	half := excess.Bucket
	for resource := range half.Usage {
		half.Usage[resource] /= 2
	}
	destination := findDestination(destinations, half, excess.Resource)
	if destination == nil || destination.getFraction(excess.Resource, half.Usage[excess.Resource]) >
		maxSplitFraction*source.getFraction(excess.Resource, 0) {
		return 0, false
	}
	return destination.ID, true
}

// CanMerge reports whether two adjacent partitions, in the cells lowerCell and upperCell, are small and cold enough.
// Either of them can be the one that moves.
func CanMerge(lower, upper Usage, lowerCell, upperCell CellLoad) bool {
	for resource := range resourceCount {
		limit := min(lowerCell.Limits[resource], upperCell.Limits[resource])
		if lower[resource]+upper[resource] > maxMergedFraction*limit {
			return false
		}
		mergedFraction := max(
			lowerCell.getFraction(resource, upper[resource]), upperCell.getFraction(resource, lower[resource]))
		if lowerCell.ID != upperCell.ID && mergedFraction > 1 {
			return false
		}
	}
	return true
}
