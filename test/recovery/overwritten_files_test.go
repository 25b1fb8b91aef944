package recovery_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

func copyDirectoryContent(t *testing.T, source, destination string) {
	output, err := exec.CommandContext(t.Context(), "cp", "-a", source+"/.", destination).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// The files keep their inode numbers and creation times, and no witness has seen a later generation.
func TestReplicaWhoseFilesWereOverwrittenWaitsForASilentReplica(t *testing.T) {
	t.Parallel()
	layout := devcluster.Layout{CellCount: 1, GarbageGracePeriod: time.Hour}
	region := devtest.Start(t, devcluster.Config{Layout: layout})
	region.RequireCLI("bucket", "create", "acme/photos")
	voters := region.WaitForCell(1).Voters
	overwritten, intact, silent := region.FindNode(voters[0]), region.FindNode(voters[1]), region.FindNode(voters[2])
	devcluster.KillAll(region.Nodes...)
	copyPath := filepath.Join(t.TempDir(), "copy")
	copyDirectoryContent(t, overwritten.DataDirectory, copyPath)
	copyDirectoryContent(t, copyPath, overwritten.DataDirectory)

	for _, node := range region.Nodes {
		if node != silent {
			require.NoError(t, node.Start())
		}
	}
	isWaiting := func(node *devcluster.Process) bool {
		log, err := os.ReadFile(node.LogFile)
		require.NoError(t, err)
		return strings.Contains(string(log), "its files may be an old copy")
	}
	status := region.WaitUntil(func(status *cellindexv1.RegionStatus) bool {
		return status.Cells[0].Serving || isWaiting(overwritten)
	})
	require.False(t, status.Cells[0].Serving)
	require.False(t, isWaiting(intact))

	require.NoError(t, silent.Start())
	region.WaitUntil(devcluster.IsFullyReplicated)
	require.Contains(t, region.RequireCLI("bucket", "list", "acme"), "photos")
}
