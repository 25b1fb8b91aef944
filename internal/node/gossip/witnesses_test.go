package gossip

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/routing/routingtest"
	"github.com/vokara/cellindex/internal/rpc/mapstore"
)

func TestRevertedProcessDoesNotCountPastTheEvidence(t *testing.T) {
	runInRegion(t, func(t *testing.T, region testRegion) {
		witnessDisk := vfs.NewMem()
		informed, node := region.startNode(witnessDisk, "informed"), region.startNode(vfs.NewMem(), "a", "informed")
		time.Sleep(3*roundInterval + roundInterval/2)
		forgotten := node.ledger.Claim()
		forgotten.Generation += 10
		_, err := informed.ledger.Witness(forgotten)
		require.NoError(t, errors.Join(err, informed.ledger.Advance()))
		informed.stop()
		time.Sleep(time.Minute)

		region.startNode(witnessDisk, "informed")
		time.Sleep(3 * roundInterval)
		require.True(t, node.isSuspect.Load())
	})
}

// newAgentInRegion returns an agent with 20 peers, in a region whose nodes have 24 replicas each.
func newAgentInRegion(t testing.TB, nodeCount int) *Agent {
	const rackCount, cellsPerNode = 25, 8
	config := routing.MapConfig{
		RegionID: "east", Version: routing.Version{ControlEpoch: 1, Sequence: 1},
		Hasher: routingtest.NewHasher(t, 1), Routes: routing.InitialRoutes(cellsPerNode * nodeCount),
	}
	formatName := func(index int) string { return fmt.Sprintf("node-%04d", index%nodeCount) }
	for i := range nodeCount {
		node := routing.Node{Name: formatName(i), Rack: fmt.Sprint("rack-", i%rackCount), Address: formatName(i)}
		config.Nodes = append(config.Nodes, node)
	}
	for i := range cellsPerNode*nodeCount + 1 {
		nodes := []string{formatName(i), formatName(i + 1), formatName(i + 2)}
		config.Cells = append(config.Cells, routing.Cell{ID: routing.CellID(i), Nodes: nodes})
	}
	routingMap, err := routing.NewMap(config)
	require.NoError(t, err)
	maps := mapstore.Open(mapstore.Config{})
	require.NoError(t, maps.Set(routingMap))
	return &Agent{config: Config{Self: config.Nodes[0], Maps: maps, Host: &testNode{peers: config.Nodes[1:21]}}}
}

func TestRoundAllocatesTheSameInARegionOfAnySize(t *testing.T) {
	countAllocations := func(agent *Agent) float64 { return testing.AllocsPerRun(10, func() { agent.listWitnesses() }) }
	large := newAgentInRegion(t, 1024)
	require.Equal(t, countAllocations(newAgentInRegion(t, 32)), countAllocations(large))

	host := large.config.Host.(*testNode)
	host.peers = large.config.Maps.Current().Nodes()[500:520]
	witnesses, _ := large.listWitnesses()
	require.Subset(t, witnesses, host.peers)
}

// The manifest of node-1 predates the drain of rack-4, and rack-3 is down.
func TestPeersThatHaveLeftDoNotCountAsSilentWitnesses(t *testing.T) {
	for name, isRemoved := range map[string]bool{"drained": false, "removed": true} {
		var nodes []routing.Node
		for i := range 4 {
			name := fmt.Sprint("node-", i+1)
			nodes = append(nodes, routing.Node{Name: name, Rack: fmt.Sprint("rack-", i+1), Address: name})
		}
		settings := &peerpb.ControlState{ExcludedNodes: []string{"node-4"}, ControlOnlyNodes: &peerpb.NodeSet{}}
		config := routing.MapConfig{
			RegionID: "east", Version: routing.Version{ControlEpoch: 1, Sequence: 1},
			Hasher: routingtest.NewHasher(t, 1), Routes: routing.InitialRoutes(1), Nodes: nodes,
		}
		if isRemoved {
			settings.ExcludedNodes, settings.RemovedNodes, config.Nodes = nil, settings.ExcludedNodes, nodes[:3]
		}
		for id := range routing.CellID(2) {
			config.Cells = append(config.Cells, routing.Cell{ID: id, Nodes: []string{"node-1", "node-2", "node-3"}})
		}
		var err error
		config.ControlBackup, err = settings.MarshalVT()
		require.NoError(t, err)
		routingMap, err := routing.NewMap(config)
		require.NoError(t, err)

		witnesses, rule := computeWitnesses(nodes[0], routingMap, nodes[1:])
		isSecond := func(node routing.Node) bool { return node == nodes[1] }
		require.True(t, rule.HasQuorum("node-1", witnesses, isSecond), name)
		require.False(t, rule.HasQuorum("node-1", witnesses, func(routing.Node) bool { return false }), name)
	}
}
