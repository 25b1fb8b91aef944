package celltest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/routing/routingtest"
)

// NewRoutingMap returns a map in which the nodes of a ReplicatedCell host cells 0 to 2, and cell 1 owns every key.
func NewRoutingMap(t testing.TB) *routing.Map {
	hasher := routingtest.NewHasher(t, 1)
	config := routing.MapConfig{
		RegionID: "test",
		Version:  routing.Version{ControlEpoch: 1, Sequence: 1},
		Hasher:   hasher,
		Routes:   routing.InitialRoutes(1),
	}
	nodeNames := []string{"node-1", "node-2", "node-3"}
	for id, name := range nodeNames {
		config.Nodes = append(config.Nodes, routing.Node{Name: name, Rack: name, Address: name + ":1"})
		config.Cells = append(config.Cells, routing.Cell{ID: routing.CellID(id), Nodes: nodeNames})
	}
	routingMap, err := routing.NewMap(config)
	require.NoError(t, err)
	return routingMap
}
