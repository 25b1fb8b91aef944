// Package balancer decides which buckets and spans move between cells. It
// performs no I/O, and equal arguments give equal results.
package balancer

import (
	"fmt"
	"math"

	"github.com/dustin/go-humanize"

	"github.com/vokara/cellindex/internal/base/routing"
)

// Resource is something of which a cell has a limited amount.
type Resource int

// The resources, followed by their count.
const (
	// Cores is the CPU demand on the leader, in reference cores.
	Cores Resource = iota
	Records
	CallsPerSecond
	resourceCount
)

func (r Resource) formatAmount(amount float64) string {
	return humanize.CommafWithDigits(amount, 2) + [...]string{" cores", " records", " calls/s"}[r]
}

// Usage is an amount of each Resource.
type Usage [resourceCount]float64

// minReductionFractions are the shares of its source's usage that a move must gain. They
// exceed the measurement noise, and for Cores also what the move itself takes from the source.
var minReductionFractions = Usage{Cores: 0.2, Records: 0.05, CallsPerSecond: 0.05}

const (
	// moveOverheadRecords is the fixed cost of a move, as a number of copied records.
	moveOverheadRecords = 100_000
	// A bucket with hotFraction of a cell's limit of load would overload most other
	// cells too. It keeps a cell to itself until it has less than half of that.
	hotFraction = 0.7
)

// Bucket is a candidate for a move.
type Bucket struct {
	// Start is the first position of the bucket, or of one of its partitions.
	Start         routing.Position
	Account, Name string
	Usage         Usage
}

// CellLoad is a cell that may take part in a move.
type CellLoad struct {
	ID routing.CellID
	// Each of Limits is positive, and can be +Inf.
	Usage, Limits Usage
	BucketCount   int64
	// Buckets are the largest and the busiest.
	Buckets []Bucket
}

// IsOverloaded reports whether any resource is above its limit.
func (c CellLoad) IsOverloaded() bool {
	for resource, used := range c.Usage {
		if used > c.Limits[resource] {
			return true
		}
	}
	return false
}

// SumFractions adds up the used fraction of each limit.
func (c CellLoad) SumFractions() (sum float64) {
	for resource := range resourceCount {
		sum += c.getFraction(resource, 0)
	}
	return sum
}

func (c CellLoad) getFraction(resource Resource, added float64) float64 {
	return (c.Usage[resource] + added) / c.Limits[resource]
}

// FindHotBucket returns a bucket that needs a cell of its own and does not have one.
func (c CellLoad) FindHotBucket() (hot Bucket, found bool) {
	for _, bucket := range c.Buckets {
		dedicatedCell := CellLoad{Usage: bucket.Usage, Limits: c.Limits}
		if c.BucketCount > 1 &&
			max(dedicatedCell.getFraction(Cores, 0), dedicatedCell.getFraction(CallsPerSecond, 0)) >= hotFraction {
			return bucket, true
		}
	}
	return Bucket{}, false
}

// canReceive lets only a cell that is within its limits exceed one, that of resource.
// A limit that every cell exceeds therefore causes no moves.
func (c CellLoad) canReceive(bucket Bucket, resource Resource) bool {
	isDedicated := c.BucketCount == 1 && c.getFraction(Cores, 0) >= hotFraction/2
	for other, added := range bucket.Usage {
		if Resource(other) != resource {
			c.Usage[other] += added
		}
	}
	return !isDedicated && !c.IsOverloaded()
}

// BucketMove is a decision to move one bucket.
type BucketMove struct {
	Bucket      Bucket
	Destination routing.CellID
	Reason      string
}

// PlanBucketMove returns the move that reduces the usage of source most per copied
// record, if source exceeds a limit and any move helps.
//
// The reduction is that of the higher fraction of the two cells' limits. A bucket that
// would overload any cell by itself gives none, so its neighbours move instead.
// Every move lowers that maximum and keeps the other resources within their limits,
// so moves cannot cycle under a steady load.
func PlanBucketMove(source CellLoad, destinations []CellLoad) (best BucketMove, found bool) {
	lowestCost := math.Inf(1)
	for resource := range resourceCount {
		before := source.getFraction(resource, 0)
		if before <= 1 {
			continue
		}
		for _, bucket := range source.Buckets {
			destination, moved := findDestination(destinations, bucket, resource), bucket.Usage[resource]
			if destination == nil {
				continue
			}
			reduction := before - max(source.getFraction(resource, -moved), destination.getFraction(resource, moved))
			cost := (bucket.Usage[Records] + moveOverheadRecords) / min(reduction, before-1)
			if reduction < minReductionFractions[resource]*before || cost >= lowestCost {
				continue
			}
			format := resource.formatAmount
			reason := fmt.Sprintf("%s has %s, above the limit of %s; the bucket has %s and %s has %s",
				source.ID, format(source.Usage[resource]), format(source.Limits[resource]),
				format(moved), destination.ID, format(destination.Usage[resource]))
			best, lowestCost, found = BucketMove{bucket, destination.ID, reason}, cost, true
		}
	}
	return best, found
}

// findDestination returns the cell that would use the least of its limit of resource, or nil.
func findDestination(cells []CellLoad, bucket Bucket, resource Resource) (best *CellLoad) {
	lowestFraction := math.Inf(1)
	for i, cell := range cells {
		fraction := cell.getFraction(resource, bucket.Usage[resource])
		if fraction < lowestFraction && cell.canReceive(bucket, resource) {
			best, lowestFraction = &cells[i], fraction
		}
	}
	return best
}
