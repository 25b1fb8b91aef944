package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestPrintedCommandLeavesTheDecisionsToTheOperator(t *testing.T) {
	plan := &cellindexv1.CellRecoveryPlan{
		Cell: "cell-001", Source: &cellindexv1.CellRecoveryPlan_Replica{Node: "node-1"},
		DiscardedNodes: []string{"node-2", "node-3"}, UnreachableNodes: []*cellindexv1.RoutingNode{{Name: "node-3"}},
		UnverifiedLocationRisk: "the control cell did not answer",
		UncommittedWrites: &cellindexv1.UncommittedWrites{KeyCount: 1, Keys: []*cellindexv1.UncommittedWrites_Key{
			{Account: "acme", Bucket: "photos", Key: "two\nlines"},
		}},
	}
	var output strings.Builder
	require.NoError(t, printRecoveryPlan(&output, plan))
	before, after, found := strings.Cut(output.String(),
		"  cellindex cell recover cell-001 --from node-1 --accept-unverified-locations --discard=node-2,node-3\n")
	require.True(t, found, output.String())
	require.Regexp(t, `acme +photos +"two\\nlines"`, before)
	require.Contains(t, before, plan.UnverifiedLocationRisk)
	require.Regexp(t, `(?s)Unreachable: node-3\..*--confirm-stopped.*--keep-uncommitted.*--discard-uncommitted`, after)
}
