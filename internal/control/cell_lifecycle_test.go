package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

func TestPartlyCreatedCellKeepsItsIDOnlyForTheSameProcesses(t *testing.T) {
	l, pending := newMoveLeader(t), &cellindexv1.RoutingCell{Id: 4, Nodes: []string{"node-1", "node-2", "node-3"}}
	require.True(t, l.resizer.canCreate(pending))
	l.reports["node-1"].Replicas = []*peerpb.ReplicaReport{{CellId: pending.Id}}
	require.False(t, l.resizer.canCreate(pending), "an earlier leader has begun")

	l.resizer.failedCreation = creationAttempt{4, l.listBootIDs(pending.Nodes)}
	require.True(t, l.resizer.canCreate(pending))
	l.reports["node-2"].Process = &peerpb.ProcessReport{BootId: 7}
	require.False(t, l.resizer.canCreate(pending), "node-2 can have lost its replica")

	for _, node := range pending.Nodes {
		l.reports[node].Replicas = l.reports["node-1"].Replicas
	}
	require.True(t, l.resizer.canCreate(pending), "no replica remains to be created")
}
