package bootstrap

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// newZonedNodes returns nodes in racks of their own, whose zones are the letters of zones. Capitals are control-only.
func newZonedNodes(zones string) []*peerpb.NodeReport {
	nodes := newSmallNodes(len(zones), len(zones))
	for i, zone := range zones {
		nodes[i].Zone, nodes[i].ControlOnly = string(zone), zone < 'a'
	}
	return nodes
}

func TestPlaceCellsSpreadsTheControlCellOverZones(t *testing.T) {
	for _, zones := range []string{"ABCaaaabbc", "AAAaaabbbccc", "AABaaaabbc"} {
		nodes := newZonedNodes(zones)
		cells, err := placeCells(nodes, 4, 3)
		require.NoError(t, err, zones)
		for _, cell := range cells {
			var actual []byte
			for _, name := range cell.Nodes {
				index := slices.IndexFunc(nodes, func(node *peerpb.NodeReport) bool { return node.Name == name })
				actual = append(actual, zones[index]|0x20)
			}
			require.ElementsMatch(t, []byte("abc"), actual, "%v in %s", cell.ID, zones)
		}
	}
}

func TestPlaceCellsRefusesInconsistentZones(t *testing.T) {
	nodes := newZonedNodes("ABCabc")
	nodes[5].Zone = ""
	_, err := placeCells(nodes, 1, 3)
	require.ErrorContains(t, err, "node-5 has no zone, but 5 other nodes have one")
	nodes[5].Zone, nodes[5].Rack = "c", nodes[0].Rack
	_, err = placeCells(nodes, 1, 3)
	require.ErrorContains(t, err, "rack 0 would have node-0 in zone A and node-5 in zone c")
}

func TestPlaceCellsRefusesARegionThatWouldRestartWithoutWitnesses(t *testing.T) {
	for _, test := range []struct {
		nodeCount, rackCount, controlOnlyCount int
		isRefused                              bool
	}{
		{6, 3, 0, true}, {8, 4, 0, true}, {6, 6, 0, true},
		{3, 3, 0, false}, {9, 3, 0, false}, {9, 3, 3, false}, {33, 4, 0, false},
	} {
		nodes := newSmallNodes(test.nodeCount, test.rackCount)
		for _, node := range nodes[:test.controlOnlyCount] {
			node.ControlOnly = true
		}
		if _, err := placeCells(nodes, 16, 3); test.isRefused {
			require.ErrorContains(t, err, "would wait for witnesses", fmt.Sprint(test))
		} else {
			require.NoError(t, err, test)
		}
	}
}
