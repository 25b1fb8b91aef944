package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func newNodes(nodeCount, rackCount int) []Node {
	nodes := make([]Node, nodeCount)
	for i := range nodes {
		nodes[i] = Node{Name: fmt.Sprintf("node-%d", i), Rack: fmt.Sprintf("rack-%d", i%rackCount), Accepting: true}
	}
	return nodes
}

func requireRackRule(t require.TestingT, nodes []Node, cells []CellPlacement, replicaCount int) {
	racks := make(map[string]string)
	for _, node := range nodes {
		racks[node.Name] = node.Rack
	}
	for _, cell := range cells {
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(cell.Nodes))), replicaCount)
		rackCounts := make(map[string]int)
		for _, node := range cell.Nodes {
			rackCounts[racks[node]]++
			require.Less(t, rackCounts[racks[node]], CountMajority(replicaCount), "%v is on %v", cell.ID, cell.Nodes)
		}
	}
}

// measureSpread returns the range of how often nodes occur among the first memberCount of each cell.
func measureSpread(nodes []Node, cells []CellPlacement, memberCount int) int {
	counts := make(map[string]int)
	for _, node := range nodes {
		counts[node.Name] = 0
	}
	for _, cell := range cells {
		for _, node := range cell.Nodes[:memberCount] {
			counts[node]++
		}
	}
	sorted := slices.Sorted(maps.Values(counts))
	return sorted[len(sorted)-1] - sorted[0]
}

func TestPlaceRegion(t *testing.T) {
	for _, test := range []struct{ nodeCount, rackCount, cellCount, replicaCount, expectedOverlap int }{
		{3, 3, 8, 3, 3},
		{6, 6, 16, 3, 2},
		{9, 3, 8, 3, 1},
		{36, 3, 128, 3, 1},
		{36, 6, 128, 3, 1},
		{48, 8, 128, 3, 1},
		{48, 8, 128, 5, 2},
		{400, 12, 128, 3, 0},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			nodes := newNodes(test.nodeCount, test.rackCount)
			cells, err := PlaceRegion(nodes, test.cellCount, test.replicaCount)
			require.NoError(t, err)
			requireRackRule(t, nodes, cells, test.replicaCount)
			require.Equal(t, test.expectedOverlap, FindMaxOverlap(cells))
			require.LessOrEqual(t, measureSpread(nodes, cells, test.replicaCount), 2, "replicas per node")
			require.LessOrEqual(t, measureSpread(nodes, cells, 1), 1, "leaders per node")
		})
	}
}

func TestPlaceRegion_ExplainsMissingRacks(t *testing.T) {
	_, err := PlaceRegion(newNodes(6, 2), 1, 3)
	require.ErrorIs(t, err, ErrNoCapacity)
	require.ErrorContains(t, err, "4 are in a rack that has its limit of 1 of the cell's 3 replicas")
}

func TestLayout_ReplaceCountsPlannedReplicasAgainstFreeSpace(t *testing.T) {
	nodes := newNodes(4, 3)
	nodes[3].FreeBytes = 150
	members := []string{"node-0", "node-1", "node-2"}
	layout := NewLayout(
		nodes, []CellPlacement{{ID: 1, Nodes: members, SizeBytes: 100}, {ID: 2, Nodes: members, SizeBytes: 100}}, 3,
	)

	actual, err := layout.Replace(1, "node-0")
	require.NoError(t, err)
	require.Equal(t, "node-3", actual)
	_, err = layout.Replace(2, "node-0")
	require.ErrorContains(t, err, "1 have less than 100 bytes free")
	require.Equal(t, members, layout.Cells()[1].Nodes)
}

func TestLayout_FindRebalanceFillsNewNodesWithinOverlapLimit(t *testing.T) {
	nodes := newNodes(48, 6)
	cells, err := PlaceRegion(nodes[:36], 128, 3)
	require.NoError(t, err)
	layout := NewLayout(nodes, cells, 3)
	for found := true; found; {
		_, found = layout.FindRebalance()
		require.Equal(t, 1, FindMaxOverlap(layout.Cells()))
	}
	require.LessOrEqual(t, measureSpread(nodes, layout.Cells(), 3), 2)
}

func TestLayout_KeepsRulesThroughRandomDrains(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes, cells, replicaCount := drawRegion(t)
		isDraining := make(map[string]bool)
		for i := range nodes {
			nodes[i].Accepting = rapid.IntRange(0, 3).Draw(t, "accepting") > 0
			isDraining[nodes[i].Name] = !nodes[i].Accepting
		}
		layout := NewLayout(nodes, cells, replicaCount)
		for _, cell := range cells {
			for _, node := range cell.Nodes {
				if !isDraining[node] {
					continue
				}
				if target, err := layout.Replace(cell.ID, node); err != nil {
					require.ErrorIs(t, err, ErrNoCapacity)
				} else {
					require.False(t, isDraining[target])
				}
			}
		}
		for found := true; found; {
			var move ReplicaMove
			move, found = layout.FindRebalance()
			require.False(t, isDraining[move.To])
		}
		requireRackRule(t, nodes, layout.Cells(), replicaCount)
	})
}

func BenchmarkFullRegion(b *testing.B) {
	nodes := newNodes(1000, 40)
	cells, err := PlaceRegion(nodes, 8192, 3)
	require.NoError(b, err)
	health := newHealth(cells, func() bool { return true })
	draining, drainingNames := slices.Clone(nodes), listNames(nodes[:300])
	for i := range drainingNames {
		draining[i].Accepting = false
	}
	for _, benchmark := range []struct {
		name string
		run  func()
	}{
		{"PlaceRegion", func() { _, err = PlaceRegion(nodes, len(cells), 3) }},
		{"Drain30Percent", func() {
			layout := NewLayout(draining, cells, 3)
			for _, cell := range cells {
				for _, node := range cell.Nodes {
					if !layout.nodesByName[node].Accepting && err == nil {
						_, err = layout.Replace(cell.ID, node)
					}
				}
			}
		}},
		{"FindRebalance", func() { NewLayout(nodes, cells, 3).FindRebalance() }},
		{"CheckStop", func() { CheckStop(health, drainingNames) }},
		{"LargestSafeSubset", func() { LargestSafeSubset(health, drainingNames) }},
		{"PlanWaves", func() { PlanWaves(health, nodes) }},
	} {
		b.Run(benchmark.name, func(b *testing.B) {
			for b.Loop() {
				benchmark.run()
			}
			require.NoError(b, err)
		})
	}
}

func TestSpellingsOfOneRackAreOneFailureDomain(t *testing.T) {
	nodes := newNodes(4, 4)
	nodes[1].Rack = "Rack_00"
	_, err := PlaceRegion(nodes[:3], 1, 3)
	require.ErrorIs(t, err, ErrNoCapacity)

	layout := NewLayout(nodes, []CellPlacement{{ID: 1, Nodes: []string{"node-0", "node-1", "node-2"}}}, 3)
	move, _ := layout.FindRebalance()
	require.Equal(t, ReplicaMove{1, "node-0", "node-3"}, move)
	_, found := layout.FindRebalance()
	require.False(t, found)
}

func TestPlaceRegion_WeightsNodesByCores(t *testing.T) {
	for name, test := range map[string]struct {
		nodeCount, cellCount int
		expectedRatio        float64
	}{
		"square root":                  {120, 400, 2},
		"bounded by the overlap limit": {51, 224, 1.3},
	} {
		nodes := newNodes(test.nodeCount, 12)
		nodes[0].CoreCount, nodes[1].CoreCount, nodes[2].CoreCount = 4, 4, 4
		cells, err := PlaceRegion(nodes, test.cellCount, 3)
		require.NoError(t, err)
		requireRackRule(t, nodes, cells, 3)
		require.Equal(t, 1, FindMaxOverlap(cells), name)

		layout := NewLayout(nodes, cells, 3)
		largeCount := float64(len(layout.nodes[0].cells))
		smallCount := 3 * (float64(test.cellCount) - largeCount) / float64(test.nodeCount-3)
		require.InEpsilon(t, test.expectedRatio, largeCount/smallCount, 0.1, name)
		_, found := layout.FindRebalance()
		require.False(t, found, name)
	}
}

func TestLayout_FindRebalanceKeepsSpaceOnALargeNode(t *testing.T) {
	for freeBytes, expected := range map[int64]bool{150: false, 1000: true} {
		nodes := newNodes(4, 3)
		nodes[0].FreeBytes, nodes[3].FreeBytes, nodes[3].CoreCount = 500, freeBytes, 16
		members := []string{"node-0", "node-1", "node-2"}
		cells := []CellPlacement{{ID: 1, Nodes: members, SizeBytes: 100}, {ID: 2, Nodes: members[:1], Pinned: true}}
		_, found := NewLayout(nodes, cells, 3).FindRebalance()
		require.Equal(t, expected, found)
	}
}
