package peerpb

import (
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// MaxReportedBucketCount limits the lists of largest and of busiest buckets.
const MaxReportedBucketCount = 8

// MaxSplitCellCount limits the cells between which one split divides a partition.
const MaxSplitCellCount = 8

// CoversRoutes reports whether c counts exactly the buckets in routes. It is false for nil.
func (c *CellContents) CoversRoutes(routes []*cellindexv1.Route) bool {
	return c != nil && slices.EqualFunc(c.Routes, routes, (*cellindexv1.Route).EqualVT)
}
