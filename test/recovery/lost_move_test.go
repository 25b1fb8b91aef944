package recovery_test

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

func hasEqualReplicas(status *cellindexv1.RegionStatus) bool {
	for _, cell := range status.Cells {
		if slices.ContainsFunc(cell.Replicas, func(replica *cellindexv1.CellReplicaStatus) bool {
			return !replica.Healthy || replica.AppliedIndex != cell.Replicas[0].AppliedIndex
		}) {
			return false
		}
	}
	return true
}

func TestRegionIsRecoveredFromOneNodeThatMissedAMove(t *testing.T) {
	t.Parallel()
	region := devtest.Start(t, devcluster.Config{})
	region.RequireCLI("bucket", "create", "acme/photos")
	region.WaitUntil(hasEqualReplicas)
	survivor := region.Nodes[0]
	survivor.Kill()
	// A move waits for every voter, so the survivor misses it by returning with an old copy.
	oldCopy := t.TempDir()
	require.NoError(t, os.CopyFS(oldCopy, os.DirFS(survivor.DataDirectory)))
	require.NoError(t, survivor.Start())
	region.RequireCLI("automation", "pause")
	region.WaitUntil(devcluster.IsServing)
	region.RequireCLI("bucket", "move", "acme/photos")

	// One control node keeps its disk, and with it the newest routing map.
	destroyed := region.Nodes[1 : len(region.Nodes)-1]
	for _, node := range destroyed {
		node.Kill()
	}
	survivor.Kill()
	require.NoError(t, os.RemoveAll(survivor.DataDirectory))
	require.NoError(t, os.CopyFS(survivor.DataDirectory, os.DirFS(oldCopy)))
	require.NoError(t, survivor.Start())
	wipeNodes(t, region, destroyed...)
	region.WaitUntil(func(status *cellindexv1.RegionStatus) bool {
		return !slices.ContainsFunc(status.Problems, func(problem *cellindexv1.Problem) bool {
			return problem.Code == "replica_starting"
		})
	})
	for _, cell := range []string{"cell-001", "cell-002"} {
		command := append(getPrintedCommand(t, region, "cell", "recover", cell), "--keep-uncommitted")
		require.Contains(t, region.RequireCLI(command...), "AWAITS")
	}
	require.Contains(t, region.RequireCLI("control", "recover"), "Automation is paused")

	region.WaitUntil(func(status *cellindexv1.RegionStatus) bool { return len(status.Problems) == 0 })
	require.Contains(t, region.RequireCLI("bucket", "list", "acme"), "photos")
	region.RequireCLI("automation", "resume")
	region.RequireCLI("cell", "remove", "cell-001")
	require.Contains(t, region.RequireCLI("bucket", "list", "acme"), "photos")
}
