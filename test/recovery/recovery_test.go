// Package recovery_test runs the procedures of docs/operating/recovery.md on real processes.
package recovery_test

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
	"github.com/vokara/cellindex/internal/testing/verify/verifytest"
)

func TestMain(m *testing.M) { devtest.Main(m) }

func TestOperatorRecoversACellWithThePrintedCommand(t *testing.T) {
	t.Parallel()
	layout := devcluster.Layout{CellCount: 1, GarbageGracePeriod: time.Hour}
	region := devtest.Start(t, devcluster.Config{Layout: layout, TLS: true})
	// A new cell stores its protocol version with its first proposal, which only the next entry shows as committed.
	region.RequireCLI("cell", "scrub", "cell-001")
	region.RequireCLI("bucket", "create", "acme/photos")
	region.RequireCLI("cell", "scrub", "cell-001")
	refusal := region.RunCLI("cell", "recover", "cell-001", "--discard", "node-2,node-3")
	require.Equal(t, 3, refusal.ExitCode)
	require.Contains(t, refusal.Stderr, "cell-001 needs no recovery")

	wipeNodes(t, region, region.Nodes[1:3]...)
	require.Contains(t, region.RequireCLI("status"), "UNAVAILABLE: 0 of 1 cells serve")

	command := getPrintedCommand(t, region, "cell", "recover", "cell-001")
	require.Regexp(t, `^cell recover cell-001 --from node-1 --discard=node-2,node-3 --region-id \S+$`,
		strings.Join(command, " "))
	region.RequireCLI(command...)

	region.WaitUntil(func(status *cellindexv1.RegionStatus) bool { return status.Cells[0].HealthyVoterCount == 3 })
	require.Contains(t, region.RequireCLI("bucket", "list", "acme"), "photos")
	require.Contains(t, readAuditLogs(t, region), "discardedNodes")
}

func TestLeaderReturnsOnAnotherAddressWithoutAFailedCall(t *testing.T) {
	t.Parallel()
	region := devtest.Start(t, devcluster.Config{})
	load := verifytest.StartLoad(t, region)
	node := region.FindNode(region.WaitForCell(1).Leader)

	duplicate := region.RunCLI(node.Command[1:]...)
	require.Equal(t, 1, duplicate.ExitCode)
	require.Contains(t, duplicate.Stderr, "which another process may be using")

	node.Stop()
	node.Command = append(node.Command, "--listen", "127.0.0.1:0")
	predecessorLock, err := vfs.Default.Lock(filepath.Join(node.DataDirectory, "LOCK"))
	require.NoError(t, err)
	require.NoError(t, node.Start())
	time.Sleep(200 * time.Millisecond)
	require.NoError(t, predecessorLock.Close())
	region.WaitUntil(devcluster.IsFullyReplicated)

	load.RequireProgress()
	require.Zero(t, load.RequireValidHistory().Total.FailedCallCount)
}
