package cli

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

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
	require.NoError(t, printRecoveryPlan(&output, testRegionID, plan))
	before, after, found := strings.Cut(output.String(),
		"  cellindex cell recover cell-001 --from node-1 --discard=node-2,node-3 --region-id east\n")
	require.True(t, found, output.String())
	require.Regexp(t, `acme +photos +"two\\nlines"`, before)
	require.Contains(t, before, plan.UnverifiedLocationRisk)
	require.Regexp(t, `(?s)Unreachable: node-3\..*--confirm-stopped.*--keep-uncommitted.*--discard-uncommitted`, after)
}

func TestPrintedCommandAcceptsNoLocationRisk(t *testing.T) {
	plansByCommand := map[string]*cellindexv1.CellRecoveryPlan{
		"recover":  {Source: &cellindexv1.CellRecoveryPlan_Replica{Node: "node-1"}},
		"restore":  {BackupTime: timestamppb.Now()},
		"recreate": {},
	}
	for command, plan := range plansByCommand {
		requireFlagAfterCommand := func(expectedFlags ...string) {
			var output strings.Builder
			require.NoError(t, printRecoveryPlan(&output, testRegionID, plan))
			_, remainder, found := strings.Cut(output.String(), "  cellindex cell "+command)
			require.True(t, found, output.String())
			arguments, decisions, _ := strings.Cut(remainder, "\n")
			require.NotContains(t, arguments, "--accept")
			require.Equal(t, expectedFlags, regexp.MustCompile(`--accept\S+`).FindAllString(decisions, -1))
		}
		requireFlagAfterCommand()
		plan.UnverifiedLocationRisk = "the control cell did not answer"
		requireFlagAfterCommand("--accept-unverified-locations")
		plan.FreedLocationRisk = "garbage has been released"
		requireFlagAfterCommand("--accept-freed-locations")
	}
}
