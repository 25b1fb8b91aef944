// Package balancer decides which buckets and spans move between cells. It
// performs no I/O, and equal arguments give equal results.
package balancer

import (
	"fmt"
	"math"

	"github.com/vokara/cellindex/internal/base/routing"
)

// Resource is something of which a cell has a limited amount.
type Resource int

// The resources, followed by their count.
const (
	CallsPerSecond Resource = iota
	Records
	resourceCount
)

func (r Resource) String() string { return [...]string{"calls/s", "records"}[r] }

// Usage is an amount of each Resource.
type Usage [resourceCount]float64

// Exceeds reports whether any amount of u is above its limit.
func (u Usage) Exceeds(limits Usage) bool {
	return u[CallsPerSecond] > limits[CallsPerSecond] || u[Records] > limits[Records]
}

const (
	// minReliefFraction of the source's usage must be gained by a move, which
	// keeps measurement noise from causing one.
	minReliefFraction = 0.05
	// moveOverheadRecords is the fixed cost of a move, as a number of copied records.
	moveOverheadRecords = 100_000
)

// Bucket is a candidate for a move.
type Bucket struct {
	Key           routing.Key
	Account, Name string
	Usage         Usage
}

// Cell is a cell that may take part in a move, with its largest and busiest buckets.
type Cell struct {
	ID      routing.CellID
	Usage   Usage
	Buckets []Bucket
}

// BucketMove is a decision to move one bucket.
type BucketMove struct {
	Bucket      Bucket
	Destination routing.CellID
	Reason      string
}

// PlanBucketMove returns the move that relieves source most per copied record,
// if source exceeds limits and any move helps.
//
// Relief is the decrease of the higher usage of the two cells. A bucket that
// would overload any cell by itself gives none, so its neighbours move instead.
// Every move lowers that maximum and keeps the other resource within its limit,
// so moves cannot cycle under a steady load.
func PlanBucketMove(source Cell, destinations []Cell, limits Usage) (best BucketMove, found bool) {
	lowestCost := math.Inf(1)
	for resource := range resourceCount {
		used, limit, other := source.Usage[resource], limits[resource], resourceCount-1-resource
		if used <= limit {
			continue
		}
		for _, bucket := range source.Buckets {
			destination := findEmptiest(destinations, resource, func(cell Cell) bool {
				return cell.ID != source.ID && cell.Usage[other]+bucket.Usage[other] <= limits[other]
			})
			if destination == nil {
				continue
			}
			moved := bucket.Usage[resource]
			relief := used - max(used-moved, destination.Usage[resource]+moved)
			cost := (bucket.Usage[Records] + moveOverheadRecords) / min(relief, used-limit)
			if relief >= minReliefFraction*used && cost < lowestCost {
				lowestCost, found = cost, true
				best = BucketMove{bucket, destination.ID, fmt.Sprintf("%s has %.0f %s, above the limit of %.0f; the bucket has %.0f and %s has %.0f",
					source.ID, used, resource, limit, moved, destination.ID, destination.Usage[resource])}
			}
		}
	}
	return best, found
}

func findEmptiest(cells []Cell, resource Resource, isEligible func(Cell) bool) (emptiest *Cell) {
	for i, cell := range cells {
		if isEligible(cell) && (emptiest == nil || cell.Usage[resource] < emptiest.Usage[resource]) {
			emptiest = &cells[i]
		}
	}
	return emptiest
}
