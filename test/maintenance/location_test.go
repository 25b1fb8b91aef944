package maintenance

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

func TestRestartInAnotherRackIsAppliedOrStopsTheRollout(t *testing.T) {
	t.Parallel()
	region := devtest.Start(t, devcluster.Config{Layout: devcluster.Layout{ZoneCount: 3}})
	restartWith := func(name string, arguments ...string) {
		node := region.FindNode(name)
		node.Stop()
		node.Command = append(node.Command, arguments...)
		require.NoError(t, node.Start())
	}
	region.RequireCLI("maintenance", "begin", "--zone", "zone-1", "--id", "first")
	restartWith("node-1", "--rack", "rack-new")
	region.RequireCLI("maintenance", "end", "--zone", "zone-1", "--id", "first")
	require.Regexp(t, `node-1 +zone-1 +rack-new`, region.RequireCLI("status"))

	region.RequireCLI("maintenance", "begin", "node-2", "--id", "second")
	restartWith("node-2", "--zone", "zone-3")
	region.WaitUntil(func(status *cellindexv1.RegionStatus) bool {
		return len(status.Problems) == 1 && status.Problems[0].Code == "node_location_refused"
	})
	result := region.RunCLI("maintenance", "end", "node-2", "--id", "second", "--wait-timeout", "6s")
	require.NotZero(t, result.ExitCode)
	require.Contains(t, result.Stderr,
		"is configured for rack rack-2 of zone zone-3, but remains in rack rack-2 of zone zone-2")
}
