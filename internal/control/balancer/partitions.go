package balancer

import (
	"fmt"
	"math"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	// A split must lower the higher fraction of its two cells to maxSplitFraction of the source's.
	maxSplitFraction = 0.8
	// Partitions are merged only below maxMergedFraction of every limit. The halves of a split have
	// twice that each, and the result of a merge must grow fourfold before it is split.
	maxMergedFraction = 0.25
	// nearlyFullFraction leaves a bucket of ascending keys minutes before it reaches the default limit.
	nearlyFullFraction = 0.8
)

// Excess is a bucket or partition that alone exceeds a limit of its cell.
type Excess struct {
	Bucket   Bucket
	Resource Resource
	// CellCount is the number of cells that should share it, at least 2.
	CellCount int
}

// FindExcess returns what no move could bring within the limits of c.
//
// demand is the expected load of its leader, as a multiple of one that keeps the leader busy. Below 1, no
// amount of work is an excess, because work is only an estimate.
func (c CellLoad) FindExcess(demand float64) (_ Excess, found bool) {
	for resource := range resourceCount {
		for _, bucket := range c.Buckets {
			fraction := min(bucket.Usage[resource], c.Usage[resource]) / c.Limits[resource]
			if fraction <= 1 || (resource == Cores && demand < 1) {
				continue
			}
			// Each share keeps its leader half busy, but has at least half of the limit.
			cellCount := [...]float64{
				Cores:          min(math.Round(2*demand), 2*fraction*max(1, demand/2)),
				Records:        2,
				CallsPerSecond: math.Ceil(fraction),
			}[resource]
			return Excess{bucket, resource, int(min(cellCount, peerpb.MaxSplitCellCount))}, true
		}
	}
	return Excess{}, false
}

// IsNearlyFilledBy reports whether bucket alone is just within the limit of records of c.
func (c CellLoad) IsNearlyFilledBy(bucket Bucket) bool {
	fraction := bucket.Usage[Records] / c.Limits[Records]
	return fraction >= nearlyFullFraction && fraction <= 1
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

// PlanSplit returns the cell that should receive one of cellCount equal shares of excess, if that relieves source.
func PlanSplit(source CellLoad, excess Excess, cellCount int, destinations []CellLoad) (_ routing.CellID, found bool) {
	share := excess.Bucket
	for resource := range share.Usage {
		share.Usage[resource] /= float64(cellCount)
	}
	destination := findDestination(destinations, share, excess.Resource)
	if destination == nil || destination.getFraction(excess.Resource, share.Usage[excess.Resource]) >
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
