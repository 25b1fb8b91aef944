package balancer

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/routing"
)

func newCellWithRecords(id routing.CellID, recordCount float64) CellLoad {
	cell := CellLoad{Usage: Usage{Records: recordCount}, Limits: Usage{1, 100, math.Inf(1)}}
	cell.ID, cell.Buckets = id, []Bucket{{Usage: cell.Usage}}
	return cell
}

func TestOnlyABucketThatAloneExceedsALimitIsSplit(t *testing.T) {
	source := newCellWithRecords(1, 150)
	excess, found := source.FindExcess(0)
	require.True(t, found)
	destination, found := PlanSplit(source, excess, 2, []CellLoad{newCellWithRecords(2, 90), newCellWithRecords(3, 10)})
	require.True(t, found)
	require.EqualValues(t, 3, destination)
	_, found = PlanSplit(source, excess, 2, []CellLoad{newCellWithRecords(2, 90)})
	require.False(t, found, "the destination would be as full as the source")

	source.Buckets[0].Usage[Records] = 90
	_, found = source.FindExcess(0)
	require.False(t, found)
}

func TestPartitionsAreMergedOnlyFarBelowEveryLimit(t *testing.T) {
	small, lower, upper := Usage{Records: 12}, newCellWithRecords(1, 50), newCellWithRecords(2, 50)
	require.True(t, CanMerge(small, small, lower, upper))
	require.False(t, CanMerge(small, Usage{Records: 14}, lower, upper))
	require.False(t, CanMerge(small, Usage{Cores: 0.3}, lower, upper))
	require.False(t, CanMerge(small, small, lower, newCellWithRecords(2, 95)))
}

func TestBusyBucketGetsAsManyCellsAsItsDemandNeeds(t *testing.T) {
	for _, test := range []struct {
		work, demand  float64
		expectedCount int
	}{{10, 0.9, 0}, {0.9, 4, 0}, {10, 1, 2}, {10, 2, 4}, {10, 4, 8}, {1.1, 2, 2}, {1.1, 4, 4}} {
		cell := newCellWithRecords(1, 0)
		cell.Usage[Cores], cell.Buckets[0].Usage[Cores] = test.work, test.work
		excess, _ := cell.FindExcess(test.demand)
		require.Equal(t, test.expectedCount, excess.CellCount, "%+v", test)
	}
}
