package verification

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

func restartNodes(t *testing.T, binary string, nodes ...*devcluster.Process) {
	devcluster.KillAll(nodes...)
	for _, node := range nodes {
		node.Command[0] = binary
	}
	require.NoError(t, devcluster.StartAll(nodes...))
}

func restartEmptyNodes(t *testing.T, binary string, nodes ...*devcluster.Process) {
	devcluster.KillAll(nodes...)
	for _, node := range nodes {
		require.NoError(t, os.RemoveAll(node.DataDirectory))
	}
	restartNodes(t, binary, nodes...)
}

// requireRefusal repeats a command until it fails with expectedError. It must not succeed.
func requireRefusal(t *testing.T, region *devtest.Region, expectedError string, arguments ...string) {
	for deadline := time.Now().Add(devtest.Timeout); ; time.Sleep(100 * time.Millisecond) {
		result := region.RunCLI(arguments...)
		require.NotZero(t, result.ExitCode)
		if strings.Contains(result.Stderr, expectedError) {
			return
		}
		require.True(t, time.Now().Before(deadline), result.Stderr)
	}
}

func waitUntilAccepted(t *testing.T, region *devtest.Region, arguments ...string) {
	require.Eventually(t, func() bool { return region.RunCLI(arguments...).ExitCode == 0 },
		devtest.Timeout, 100*time.Millisecond)
}

func newInitArguments(region *devtest.Region, url string) []string {
	var addresses []string
	for _, node := range region.Nodes {
		addresses = append(addresses, node.Address)
	}
	return []string{"init", "--from-backup", url, "--endpoints", strings.Join(addresses, ",")}
}

// startPreviousCell returns a region of the previous release with one cell on its first three nodes, and
// its backup's URL. Its commands run this release.
func startPreviousCell(t *testing.T) (_ *devtest.Region, url string) {
	link := filepath.Join(t.TempDir(), "cellindex")
	require.NoError(t, os.Symlink(getPreviousBinary(t), link))
	config := devcluster.Config{Binary: link, Layout: devcluster.Layout{NodeCount: 3, CellCount: 1}}
	region, url := devtest.Start(t, config), "file://"+t.TempDir()
	require.NoError(t, errors.Join(os.Remove(link), os.Symlink(devtest.GetBinary(t), link)))
	region.RequireCLI("bucket", "create", "acme/photos")
	region.RequireCLI("backup", "enable", url)
	return region, url
}

// requireUpgradedBucket checks that the cell serves its bucket with the current protocol version.
func requireUpgradedBucket(t *testing.T, region *devtest.Region) {
	region.RequireCLI("object", "list", "acme/photos")
	pool := transport.NewPool(transport.Dialer{})
	defer pool.Close()
	connection, err := pool.Get(region.Nodes[0].Address)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		report, _ := peerpb.NewNodeServiceClient(connection).GetNodeReport(t.Context(), &peerpb.GetNodeReportRequest{})
		replicas := report.GetReplicas()
		return len(replicas) == 1 && replicas[0].Status.GetCell().SupportsProtocol(peerpb.CurrentProtocol)
	}, devtest.Timeout, 100*time.Millisecond)
}

func TestCellIsRecoveredOnlyByUpgradedNodes(t *testing.T) {
	t.Parallel()
	previous, current := getPreviousBinary(t), devtest.GetBinary(t)
	region, _ := startPreviousCell(t)
	restartEmptyNodes(t, previous, region.Nodes[1:3]...)
	coordinator := region.Nodes[3]
	arguments := []string{
		"cell", "recover", "cell-001", "--discard", "node-2,node-3", "--keep-uncommitted", "--accept-freed-locations",
		"--endpoints", coordinator.Address,
	}
	requireRefusal(t, region, "a node of an earlier release has planned it", arguments...)
	restartNodes(t, current, coordinator)
	requireRefusal(t, region, "restart node-1, node-2, node-3 with this release", arguments...)
	restartNodes(t, current, region.Nodes[:2]...)
	requireRefusal(t, region, "restart node-3 with this release", arguments...)
	restartNodes(t, current, region.Nodes[2])
	waitUntilAccepted(t, region, arguments...)
	requireUpgradedBucket(t, region)
}

func TestBackupIsRestoredOnlyByUpgradedNodes(t *testing.T) {
	t.Parallel()
	previous, current := getPreviousBinary(t), devtest.GetBinary(t)
	region, url := startPreviousCell(t)
	arguments := []string{"cell", "restore", "cell-001", "--confirm", "--accept-freed-locations"}
	restartEmptyNodes(t, previous, region.Nodes[:3]...)
	requireRefusal(t, region, "a node of an earlier release has planned it", arguments...)
	restartNodes(t, current, region.Nodes[3:]...)
	requireRefusal(t, region, "3 run an older build", arguments...)
	requireRefusal(t, region, "3 run an older build", "cell", "recreate", "cell-001")
	restartNodes(t, current, region.Nodes[:3]...)
	waitUntilAccepted(t, region, arguments...)
	requireUpgradedBucket(t, region)

	arguments = append(newInitArguments(region, url), "--accept-freed-locations")
	restartEmptyNodes(t, current, region.Nodes...)
	restartEmptyNodes(t, previous, region.Nodes[2])
	requireRefusal(t, region, "node-3 has protocol version 5, expected 6", arguments...)
	restartNodes(t, current, region.Nodes[2])
	region.RequireCLI(arguments...)
	requireUpgradedBucket(t, region)
}
