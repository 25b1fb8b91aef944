package balancer

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/routing/routingtest"
)

var testLimits = Usage{Cores: 1000, Records: 100e6, CallsPerSecond: math.Inf(1)}

func newCell(id routing.CellID, buckets ...Bucket) CellLoad {
	cell := CellLoad{ID: id, Limits: testLimits, Buckets: buckets}
	for _, bucket := range buckets {
		for resource, amount := range bucket.Usage {
			cell.Usage[resource] += amount
		}
	}
	return cell
}

func TestPlanBucketMove(t *testing.T) {
	destinations := []CellLoad{newCell(2, Bucket{Usage: Usage{300, 1e6}}), newCell(3, Bucket{Usage: Usage{100, 1e6}})}
	for name, test := range map[string]struct {
		hot, neighbor Usage
		expected      string
	}{
		"within limits":                  {Usage{600, 1e6}, Usage{400, 1e6}, ""},
		"hot bucket is cheaper":          {Usage{700, 1e6}, Usage{500, 50e6}, "hot"},
		"neighbor is cheaper":            {Usage{700, 50e6}, Usage{500, 1e6}, "neighbor"},
		"hot bucket fits nowhere":        {Usage{5000, 1e3}, Usage{10, 1e6}, ""},
		"bucket outgrows its cell":       {Usage{10, 95e6}, Usage{10, 20e6}, "neighbor"},
		"neighbor would overload others": {Usage{0, 100e6}, Usage{950, 20e6}, "hot"},
	} {
		source := newCell(1, Bucket{Name: "hot", Usage: test.hot}, Bucket{Name: "neighbor", Usage: test.neighbor})
		move, found := PlanBucketMove(source, destinations)
		require.Equal(t, test.expected, move.Bucket.Name, name)
		if found {
			require.Contains(t, move.Reason, "above the limit", name)
		}
	}
}

func TestPlanBucketMove_ChoosesByHeadroom(t *testing.T) {
	source := newCell(1, Bucket{Usage: Usage{Cores: 650}}, Bucket{Usage: Usage{Cores: 650}})
	weak, strong := newCell(2), newCell(3, Bucket{Usage: Usage{Cores: 1500}})
	weak.Limits[Cores], strong.Limits[Cores] = 250, 4000
	move, _ := PlanBucketMove(source, []CellLoad{weak, strong})
	require.Equal(t, strong.ID, move.Destination)

	strong.BucketCount = 1
	_, found := PlanBucketMove(source, []CellLoad{weak, strong})
	require.False(t, found, "a hot bucket keeps its cell to itself")
}

func TestPlanBucketMove_IgnoresALimitThatEveryCellExceeds(t *testing.T) {
	bucket := Bucket{Usage: Usage{Records: 1e6}}
	source, other := newCell(1, bucket, bucket, bucket), newCell(2, bucket)
	source.Limits[Records], other.Limits[Records] = 100, 100
	_, found := PlanBucketMove(source, []CellLoad{other})
	require.False(t, found)
}

func TestBucketMovesConverge(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cells := []CellLoad{newCell(0), newCell(1), newCell(2), newCell(3)}
		bucketCount := rapid.IntRange(1, 20).Draw(t, "bucketCount")
		for i := range bucketCount {
			cell := &cells[rapid.IntRange(0, 3).Draw(t, "cell")]
			usage := Usage{
				float64(rapid.IntRange(0, 1500).Draw(t, "rate")),
				1e6 * float64(rapid.IntRange(0, 120).Draw(t, "size")),
			}
			*cell = newCell(cell.ID, append(cell.Buckets, Bucket{Name: fmt.Sprint(i), Usage: usage})...)
		}
		for moveCount, i := 0, 0; i < len(cells); i++ {
			if move, found := PlanBucketMove(cells[i], cells); found {
				cells[i] = newCell(
					cells[i].ID,
					slices.DeleteFunc(cells[i].Buckets, func(bucket Bucket) bool { return bucket == move.Bucket })...)
				cells[move.Destination] = newCell(
					move.Destination,
					append(cells[move.Destination].Buckets, move.Bucket)...)
				moveCount, i = moveCount+1, -1
				require.LessOrEqual(t, moveCount, 3*bucketCount)
			}
		}
	})
}

func newMap(t *testing.T, filledCount, cellCount int) *routing.Map {
	hasher := routingtest.NewHasher(t, 2)
	config := routing.MapConfig{
		RegionID: "region",
		Hasher:   hasher,
		Nodes:    []routing.Node{{Name: "node", Address: "a:1"}},
		Routes:   routing.InitialRoutes(filledCount),
	}
	for id := range routing.CellID(cellCount) {
		config.Cells = append(config.Cells, routing.Cell{ID: id + 1, Nodes: []string{"node"}})
	}
	routingMap, err := routing.NewMap(config)
	require.NoError(t, err)
	return routingMap
}

// applyUntilDone applies rounds of moves for cells, and returns the final planner and the number of moves.
func applyUntilDone(
	t *testing.T,
	routingMap *routing.Map,
	cells, leavingCells []routing.CellID,
	plan func(*SpanPlanner, routing.CellID) (SpanMove, bool),
) (*SpanPlanner, int) {
	for moveCount := 0; ; {
		planner := NewSpanPlanner(routingMap, leavingCells, func(routing.CellID) bool { return true })
		var change routing.Change
		for _, id := range cells {
			if move, found := plan(planner, id); found {
				change.SetRoutes = append(change.SetRoutes, routing.Route{Span: move.Span, Cell: move.Destination})
			}
		}
		if change.IsEmpty() {
			return planner, moveCount
		}
		moveCount += len(change.SetRoutes)
		var err error
		routingMap, err = routingMap.Apply(change)
		require.NoError(t, err)
	}
}

func TestSpanPlannerFillsNewCells(t *testing.T) {
	for _, test := range []struct{ before, after, maxMoveCount int }{
		{64, 128, 64}, {128, 129, 4}, {1, 16, 20}, {3, 5, 6},
	} {
		var added []routing.CellID
		for id := test.before + 1; id <= test.after; id++ {
			added = append(added, routing.CellID(id))
		}
		planner, moveCount := applyUntilDone(t, newMap(t, test.before, test.after), added, nil, (*SpanPlanner).PlanFill)
		require.LessOrEqual(t, moveCount, test.maxMoveCount)
		for _, id := range added {
			require.True(t, planner.IsFilled(id), "%s of %+v", id, test)
		}
	}
}

func TestSpanPlannerEmptiesLeavingCells(t *testing.T) {
	leaving := []routing.CellID{2, 5}
	planner, _ := applyUntilDone(t, newMap(t, 8, 8), leaving, leaving, (*SpanPlanner).PlanEvacuation)
	require.True(t, planner.IsEmpty(2) && planner.IsEmpty(5))
	for _, share := range planner.retained {
		require.InEpsilon(t, planner.evenFraction, share.fraction, minSpanFraction)
	}
}
