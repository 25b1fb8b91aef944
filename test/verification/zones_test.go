package verification

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
	"github.com/vokara/cellindex/internal/testing/verify/verifytest"
)

func TestZoneFaults(t *testing.T) {
	t.Parallel()
	faultNames := []string{"zone-kill", "zone-pause", "zone-partition", "zone-power-loss"}
	requireNoViolation(t, faultNames, "--duration=0", "--nodes=6", "--cells=4", "--rate=500")
}

func TestRegionOfThePreviousReleaseGetsZonesByARollingRestart(t *testing.T) {
	t.Parallel()
	region := devtest.Start(t, devcluster.Config{
		Binary: getPreviousBinary(t), Layout: devcluster.Layout{NodeCount: 6, RackCount: 6, CellCount: 6},
	})
	load := verifytest.StartLoad(t, region)
	// The first two racks share a zone, and hold the majority of the control cell. Its nodes
	// restart last, so that a leader of the previous release meets nodes that have zones.
	for _, node := range region.Nodes {
		require.Zero(t, region.WaitUntil(devcluster.IsFullyReplicated).ZoneCount)
		node.Zone = fmt.Sprint("zone-", strings.Index("123456", node.Rack[len("rack-"):])/2+1)
		node.Stop()
		node.Command = slices.Concat([]string{devtest.GetBinary(t)}, node.Command[1:], []string{"--zone", node.Zone})
		require.NoError(t, node.Start())
	}
	status := region.WaitUntil(func(status *cellindexv1.RegionStatus) bool {
		return status.ZoneCount == 3 && status.Health == cellindexv1.Health_HEALTH_HEALTHY &&
			!slices.ContainsFunc(append(status.Cells, status.Control), func(cell *cellindexv1.CellStatus) bool {
				return len(cell.Replicas) != 3
			})
	})
	require.Empty(t, status.WorstZoneFailure.Cells)

	devcluster.KillAll(slices.DeleteFunc(slices.Clone(region.Nodes), func(node *devcluster.Process) bool {
		return node.Zone != "zone-1"
	})...)
	load.RequireProgress()
	region.WaitUntil(func(status *cellindexv1.RegionStatus) bool { return status.Control.Serving })
	total := load.RequireValidHistory().Total
	require.Zero(t, total.FailedCallCount, total.FirstFailure)
}
