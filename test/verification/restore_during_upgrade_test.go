package verification

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

// startBackedUpCell returns a region whose one cell has the current protocol version, and its backup's URL.
func startBackedUpCell(t *testing.T, controlBinary string) (_ *devtest.Region, url string) {
	config := devcluster.Config{Binary: controlBinary, Layout: devcluster.Layout{NodeCount: 3, CellCount: 1}}
	region, url := devtest.Start(t, config), "file://"+t.TempDir()
	restartNodes(t, devtest.GetBinary(t), region.Nodes[:3]...)
	pool := transport.NewPool(transport.Dialer{})
	defer pool.Close()
	connection, err := pool.Get(region.Nodes[0].Address)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		report, _ := peerpb.NewNodeServiceClient(connection).GetNodeReport(t.Context(), &peerpb.GetNodeReportRequest{})
		replicas := report.GetReplicas()
		return len(replicas) == 1 && replicas[0].Status.GetCell().SupportsProtocol(peerpb.CurrentProtocol)
	}, devtest.Timeout, 100*time.Millisecond)
	region.RequireCLI("bucket", "create", "acme/photos")
	region.RequireCLI("backup", "enable", url)
	return region, url
}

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

func TestStateOfThisReleaseIsRestoredOnlyOnUpgradedNodes(t *testing.T) {
	t.Parallel()
	previous, current := getPreviousBinary(t), devtest.GetBinary(t)
	restoreArguments := []string{"cell", "restore", "cell-001", "--confirm"}
	t.Run("upgraded control nodes", func(t *testing.T) {
		t.Parallel()
		region, url := startBackedUpCell(t, current)
		restartEmptyNodes(t, previous, region.Nodes[:3]...)
		requireRefusal(t, region, "3 run an older build", restoreArguments...)
		require.Contains(t, region.RunCLI("cell", "recreate", "cell-001").Stderr, "3 run an older build")
		restartNodes(t, current, region.Nodes[:3]...)
		waitUntilAccepted(t, region, restoreArguments...)
		region.RequireCLI("object", "list", "acme/photos")

		restartEmptyNodes(t, current, region.Nodes...)
		restartNodes(t, previous, region.Nodes[2])
		require.Regexp(t, "node-3: .*a later release wrote it", region.RunCLI(newInitArguments(region, url)...).Stderr)
		restartNodes(t, current, region.Nodes[2])
		region.RequireCLI(newInitArguments(region, url)...)
	})
	t.Run("control nodes of the previous release", func(t *testing.T) {
		t.Parallel()
		region, url := startBackedUpCell(t, previous)
		restartEmptyNodes(t, previous, region.Nodes[:3]...)
		requireRefusal(t, region, "a later release wrote it", restoreArguments...)
		restartNodes(t, current, region.Nodes...)
		waitUntilAccepted(t, region, restoreArguments...)
		region.RequireCLI("object", "list", "acme/photos")

		restartEmptyNodes(t, previous, region.Nodes...)
		require.Contains(t, region.RunCLI(newInitArguments(region, url)...).Stderr, "a later release wrote it")
		restartNodes(t, current, region.Nodes...)
		region.RequireCLI(newInitArguments(region, url)...)
	})
}
