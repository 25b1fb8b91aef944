package recovery_test

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

// wipeNodes restarts nodes with empty data directories, and waits until they have a routing map.
func wipeNodes(t *testing.T, region *devtest.Region, nodes ...*devcluster.Process) {
	ctx, cancel := context.WithTimeout(t.Context(), devtest.Timeout)
	defer cancel()
	require.NoError(t, region.WipeNodes(ctx, nodes...))
}

// getPrintedCommand runs a recovery without --discard, and returns the arguments of the command in its plan,
// followed by the flag for unverified or freed locations if the plan asks for one.
func getPrintedCommand(t *testing.T, region *devtest.Region, arguments ...string) []string {
	plan := region.RunCLI(arguments...)
	require.Equal(t, 3, plan.ExitCode, plan.Stderr)
	_, command, found := strings.Cut(plan.Stdout, "  cellindex ")
	require.True(t, found, plan.Stderr)
	command, decisions, _ := strings.Cut(command, "\n")
	require.NotContains(t, command, "--accept")
	return append(strings.Fields(command), regexp.MustCompile(`--accept-\w+-locations`).FindAllString(decisions, 1)...)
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
