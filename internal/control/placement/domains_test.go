package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// newZonedNodes returns zones of zoneSizes nodes, with four racks each.
func newZonedNodes(zoneSizes ...int) (nodes []Node) {
	for zone, size := range zoneSizes {
		for index := range size {
			nodes = append(nodes, Node{
				Name: fmt.Sprint("node-", len(nodes)), Rack: fmt.Sprint("rack-", 4*zone+index%4),
				Zone: fmt.Sprint("zone-", zone), Accepting: true,
			})
		}
	}
	return nodes
}

func removeZones(nodes []Node) []Node {
	nodes = slices.Clone(nodes)
	for i := range nodes {
		nodes[i].Zone = ""
	}
	return nodes
}

// requireZoneRule also requires the rack rule.
func requireZoneRule(t require.TestingT, nodes []Node, cells []CellPlacement, replicaCount int) {
	requireRackRule(t, nodes, cells, replicaCount)
	nodes = slices.Clone(nodes)
	for i := range nodes {
		nodes[i].Rack = nodes[i].Zone
	}
	requireRackRule(t, nodes, cells, replicaCount)
}

func rebalanceFully(layout *Layout) (moveCount int) {
	for _, found := layout.FindRebalance(); found; _, found = layout.FindRebalance() {
		moveCount++
	}
	return moveCount
}

func TestPlaceRegion_SpreadsOverZones(t *testing.T) {
	for _, test := range []struct {
		zoneSizes                                []int
		cellCount, replicaCount, expectedOverlap int
	}{
		{[]int{12, 12, 12}, 128, 3, 1},
		{[]int{40, 20, 8}, 128, 3, 1},
		{[]int{30, 10, 10, 2}, 100, 3, 1},
		{[]int{16, 16, 16}, 128, 5, 2},
		{[]int{30, 20, 4}, 64, 5, 2},
		{[]int{2, 2, 1}, 4, 5, 5},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			nodes := newZonedNodes(test.zoneSizes...)
			cells, err := PlaceRegion(nodes, test.cellCount, test.replicaCount)
			require.NoError(t, err)
			requireZoneRule(t, nodes, cells, test.replicaCount)
			require.Equal(t, test.expectedOverlap, FindMaxOverlap(cells))
		})
	}
}

func TestPlaceRegion_UsesBothOfTwoZones(t *testing.T) {
	nodes := newZonedNodes(12, 12)
	layout := NewLayout(nodes, nil, 3)
	cells, err := PlaceRegion(nodes, 24, 3)
	require.NoError(t, err)
	requireRackRule(t, nodes, cells, 3)
	for _, cell := range cells {
		isInFirstZone := func(name string) bool { return layout.nodesByName[name].Zone == "zone-0" }
		require.Contains(t, []int{1, 2}, len(slices.DeleteFunc(cell.Nodes, isInFirstZone)))
	}
}

func TestLayout_CapacityIsThatOfTheSmallestZoneWithoutARack(t *testing.T) {
	for expected, zoneSizes := range map[int][]int{30: {40, 40, 4}, 10: {40, 40, 1}, 60: {40, 40, 4, 3}} {
		nodes := newZonedNodes(zoneSizes...)
		for i := range nodes {
			nodes[i].MaxReplicaCount = 10
		}
		require.NoError(t, NewLayout(nodes, nil, 3).CheckCapacity(expected))
		require.ErrorContains(t, NewLayout(nodes, nil, 3).CheckCapacity(expected+1), "in the smallest zone")
	}
}

func TestLayout_FindRebalanceSpreadsARegionThatGetsZones(t *testing.T) {
	for _, test := range []struct{ zoneSize, cellCount, replicaCount int }{{12, 100, 3}, {16, 128, 3}, {16, 128, 5}} {
		nodes := newZonedNodes(test.zoneSize, test.zoneSize, test.zoneSize)
		cells, err := PlaceRegion(removeZones(nodes), test.cellCount, test.replicaCount)
		require.NoError(t, err)
		layout := NewLayout(nodes, cells, test.replicaCount)
		require.Less(t, rebalanceFully(layout), 3*test.cellCount/2)
		requireZoneRule(t, nodes, layout.Cells(), test.replicaCount)
		require.Equal(t, GetMinoritySize(test.replicaCount), FindMaxOverlap(layout.Cells()), test)
	}
}

func TestLayout_KeepsZoneRuleThroughRandomDrains(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes := newZonedNodes(rapid.SliceOfN(rapid.IntRange(2, 9), 3, 5).Draw(t, "zoneSizes")...)
		replicaCount := rapid.SampledFrom([]int{3, 5}).Draw(t, "replicaCount")
		cells, err := PlaceRegion(nodes, rapid.IntRange(1, 6).Draw(t, "cellCount"), replicaCount)
		require.NoError(t, err)
		for i := range nodes {
			nodes[i].Accepting = rapid.Bool().Draw(t, "accepting")
			nodes[i].IsUnreachable = !nodes[i].Accepting
		}
		layout := NewLayout(nodes, cells, replicaCount)
		for _, cell := range cells {
			for _, node := range cell.Nodes {
				if _, err := layout.Replace(cell.ID, node); err != nil {
					require.ErrorIs(t, err, ErrNoCapacity)
				}
			}
		}
		if _, err := layout.PlaceCell(100, 0); err != nil {
			require.ErrorIs(t, err, ErrNoCapacity)
		}
		rebalanceFully(layout)
		requireZoneRule(t, nodes, layout.Cells(), replicaCount)
	})
}

func TestLayout_WhileAZoneIsDown(t *testing.T) {
	nodes := newZonedNodes(3, 1, 1)
	nodes[4].Accepting, nodes[4].IsUnreachable = false, true
	layout := NewLayout(nodes, []CellPlacement{
		{ID: 1, Nodes: []string{"node-0", "node-3", "node-4"}},
		{ID: 2, Nodes: []string{"node-0", "node-1", "node-3"}},
	}, 3)

	_, err := layout.Replace(1, "node-4")
	require.ErrorContains(t, err, "2 are in a zone that has its limit of 1 of the cell's 3 replicas")
	_, err = layout.PlaceCell(3, 0)
	require.ErrorIs(t, err, ErrNoCapacity)
	actual, err := layout.Replace(2, "node-0")
	require.NoError(t, err, "a majority that cannot leave its zone is repaired within it")
	require.Equal(t, "node-2", actual)
	restored, err := layout.PlaceRestoredCell(4, 0)
	require.NoError(t, err, "a lost cell does not wait for the zone")
	require.NotContains(t, restored, "node-4")
}

func TestLayout_RestoredCellWaitsForAZoneThatRuns(t *testing.T) {
	nodes := newZonedNodes(3, 1, 1)
	nodes[4].Accepting = false
	_, err := NewLayout(nodes, nil, 3).PlaceRestoredCell(1, 0)
	require.ErrorIs(t, err, ErrNoCapacity)
}

func TestPlanWaves_StopsOneRackAndAtMostHalfOfAZone(t *testing.T) {
	nodes := newZonedNodes(12, 12, 12)
	for i := range nodes[:12] {
		nodes[i].Rack = "rack-0"
	}
	cells, err := PlaceRegion(nodes, 64, 3)
	require.NoError(t, err)
	waves, _ := PlanWaves(newHealth(cells, func() bool { return true }), nodes)
	require.ElementsMatch(t, listNames(nodes), slices.Concat(waves...))
	require.Len(t, waves, 1+2+4+4)
	nodesByName := NewLayout(nodes, nil, 3).nodesByName
	var zones []string
	for _, wave := range waves[1:] {
		require.LessOrEqual(t, len(wave), 6)
		for _, name := range wave {
			require.Equal(t, nodesByName[wave[0]].Rack, nodesByName[name].Rack)
		}
		zones = append(zones, nodesByName[wave[0]].Zone)
	}
	require.Len(t, slices.Compact(zones), 3)
}

func BenchmarkFullRegionWithZones(b *testing.B) {
	for _, zoneSizes := range [][]int{{334, 333, 333}, {500, 350, 150}} {
		nodes := newZonedNodes(zoneSizes...)
		cells, err := PlaceRegion(nodes, 8192, 3)
		require.NoError(b, err)
		require.Equal(b, 1, FindMaxOverlap(cells))
		cellsWithoutZones, err := PlaceRegion(removeZones(nodes), len(cells), 3)
		require.NoError(b, err)
		runBenchmark := func(name string, run func()) {
			b.Run(fmt.Sprint(name, zoneSizes), func(b *testing.B) {
				for b.Loop() {
					run()
				}
				require.NoError(b, err)
			})
		}
		runBenchmark("PlaceRegion", func() { _, err = PlaceRegion(nodes, len(cells), 3) })
		runBenchmark("FindRebalance", func() { NewLayout(nodes, cells, 3).FindRebalance() })
		runBenchmark("SpreadOverZones", func() { rebalanceFully(NewLayout(nodes, cellsWithoutZones, 3)) })
	}
}
