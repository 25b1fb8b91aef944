package recovery_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

// wipeNodes restarts nodes with empty data directories, and waits until they have a routing map.
func wipeNodes(t *testing.T, region *devtest.Region, nodes ...*devcluster.Process) {
	for _, node := range nodes {
		node.Kill()
	}
	for _, node := range nodes {
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		require.NoError(t, node.Start())
	}
	region.WaitUntil(func(status *cellindexv1.RegionStatus) bool {
		return !slices.ContainsFunc(status.Nodes, func(node *cellindexv1.NodeStatus) bool {
			return node.RoutingMapVersion == ""
		})
	})
}

// getPrintedCommand runs a recovery without --discard, and returns the arguments that confirm it.
func getPrintedCommand(t *testing.T, region *devtest.Region, arguments ...string) []string {
	plan := region.RunCLI(arguments...)
	require.Equal(t, 3, plan.ExitCode, plan.Stderr)
	_, command, found := strings.Cut(plan.Stdout, "  cellindex ")
	require.True(t, found, plan.Stderr)
	return strings.Fields(command)
}

func readAuditLogs(t *testing.T, region *devtest.Region) string {
	var auditLogs []byte
	for _, node := range region.Nodes {
		content, err := os.ReadFile(filepath.Join(node.DataDirectory, "audit.log"))
		require.NoError(t, err)
		auditLogs = append(auditLogs, content...)
	}
	return string(auditLogs)
}
