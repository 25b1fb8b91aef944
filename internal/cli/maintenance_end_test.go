package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestMaintenanceEndWaitsForTheLeadersOfItsOwnNodesUntilATimeout(t *testing.T) {
	wave, start := &releasedWave{nodes: []string{"node-1", "node-2"}}, time.Now()
	region := &cellindexv1.RegionStatus{Nodes: []*cellindexv1.NodeStatus{
		{Name: "node-1", LacksLeaders: true}, {Name: "node-2"}, {Name: "node-3", LacksLeaders: true},
	}}
	require.Equal(t, 1, wave.countNodesAwaitingLeaders(region, start))
	require.Equal(t, 1, wave.countNodesAwaitingLeaders(region, start.Add(leaderReturnTimeout-time.Second)))
	require.Zero(t, wave.countNodesAwaitingLeaders(region, start.Add(leaderReturnTimeout)))
}
