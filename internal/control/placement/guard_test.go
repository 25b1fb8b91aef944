package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/vokara/cellindex/internal/base/routing"
)

func drawRegion(t *rapid.T) (nodes []Node, cells []CellPlacement, replicaCount int) {
	replicaCount = rapid.SampledFrom([]int{3, 5}).Draw(t, "replicaCount")
	nodes = newNodes(rapid.IntRange(6, 24).Draw(t, "nodeCount"), rapid.IntRange(3, 6).Draw(t, "rackCount"))
	layout := NewLayout(nodes, nil, replicaCount)
	for index := range rapid.IntRange(1, 24).Draw(t, "cellCount") {
		_, err := layout.PlaceCell(routing.CellID(index+1), 0)
		require.NoError(t, err)
	}
	return nodes, layout.Cells(), replicaCount
}

func newHealth(cells []CellPlacement, isHealthy func() bool) []CellHealth {
	health := make([]CellHealth, len(cells))
	for i, cell := range cells {
		health[i].ID = cell.ID
		for _, node := range cell.Nodes {
			health[i].Voters = append(health[i].Voters, Voter{Node: node, Healthy: isHealthy()})
		}
	}
	return health
}

func listNames(nodes []Node) (names []string) {
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	return names
}

func TestCheckStop(t *testing.T) {
	cells := []CellHealth{
		{1, []Voter{{"a", true}, {"b", true}, {"c", true}}},
		{2, []Voter{{"c", true}, {"d", true}, {"e", false}}},
		{3, []Voter{{"f", true}, {"g", false}, {"h", false}}},
	}
	require.Empty(t, CheckStop(cells, []string{"a", "e", "unused"}))
	require.Equal(t, []Violation{{1, 3, 3, 1, 2}}, CheckStop(cells, []string{"a", "b"}))
	require.Equal(t, []Violation{{2, 3, 2, 1, 2}}, CheckStop(cells, []string{"c"}))
	require.Equal(t, []Violation{{3, 3, 1, 1, 2}}, CheckStop(cells, []string{"g"}))
}

func TestGuard_PlansOnlyWhatCheckStopAccepts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes, cells, _ := drawRegion(t)
		health := newHealth(cells, func() bool { return rapid.IntRange(0, 7).Draw(t, "health") < 7 })
		names := listNames(nodes)

		subset := LargestSafeSubset(health, names)
		for _, name := range names {
			isSafe := len(CheckStop(health, append([]string{name}, subset...))) == 0
			require.Equal(t, slices.Contains(subset, name), isSafe, name)
		}

		waves, blocked := PlanWaves(health, nodes)
		require.ElementsMatch(t, names, append(slices.Concat(waves...), blocked...))
		for _, wave := range waves {
			require.Len(t, waves[0], 1)
			require.Empty(t, CheckStop(health, wave))
		}
		for _, name := range blocked {
			require.NotEmpty(t, CheckStop(health, []string{name}))
		}
	})
}

func TestPlanWaves_MergesRacksThatShareNoCell(t *testing.T) {
	nodes := newNodes(400, 12)
	cells, err := PlaceRegion(nodes, 128, 3)
	require.NoError(t, err)
	waves, _ := PlanWaves(newHealth(cells, func() bool { return true }), nodes)
	require.Len(t, waves, 1+3)
}
