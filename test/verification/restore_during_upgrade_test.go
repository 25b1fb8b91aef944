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
	"github.com/vokara/cellindex/internal/testing/knownissue"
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

// restoreCell returns false once all three data nodes answer and are refused for their protocol version.
func restoreCell(t *testing.T, region *devtest.Region) (isRestored bool) {
	for deadline := time.Now().Add(devtest.Timeout); ; time.Sleep(100 * time.Millisecond) {
		result := region.RunCLI("cell", "restore", "cell-001", "--confirm")
		if result.ExitCode == 0 || strings.Contains(result.Stderr, "3 run an older build") {
			return result.ExitCode == 0
		}
		require.True(t, time.Now().Before(deadline), result.Stderr)
	}
}

func TestStateOfThisReleaseIsRestoredOnlyOnUpgradedNodes(t *testing.T) {
	t.Parallel()
	previous, current := getPreviousBinary(t), devtest.GetBinary(t)
	t.Run("upgraded control nodes", func(t *testing.T) {
		t.Parallel()
		region, url := startBackedUpCell(t, current)
		restartEmptyNodes(t, previous, region.Nodes[:3]...)
		require.False(t, restoreCell(t, region))
		restartNodes(t, current, region.Nodes[:3]...)
		require.Eventually(t, func() bool {
			return region.RunCLI("cell", "restore", "cell-001", "--confirm").ExitCode == 0
		}, devtest.Timeout, 100*time.Millisecond)
		region.RequireCLI("object", "list", "acme/photos")

		restartEmptyNodes(t, current, region.Nodes...)
		restartNodes(t, previous, region.Nodes[2])
		var addresses []string
		for _, node := range region.Nodes {
			addresses = append(addresses, node.Address)
		}
		initArguments := []string{"init", "--from-backup", url, "--endpoints", strings.Join(addresses, ",")}
		require.Contains(t, region.RunCLI(initArguments...).Stderr, "upgrade node-3")
		restartNodes(t, current, region.Nodes[2])
		region.RequireCLI(initArguments...)
	})
	t.Run("control nodes of the previous release", func(t *testing.T) {
		t.Parallel()
		region, _ := startBackedUpCell(t, previous)
		restartEmptyNodes(t, previous, region.Nodes[:3]...)
		knownissue.ExpectFailure(t, "restore-by-previous-release", restoreCell(t, region))
	})
}
