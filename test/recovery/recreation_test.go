package recovery_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

func TestOperatorRecreatesEveryCellAfterAMove(t *testing.T) {
	t.Parallel()
	region := devtest.Start(t, devcluster.Config{TLS: true})
	region.RequireCLI("bucket", "create", "acme/photos")
	region.RequireCLI("bucket", "move", "acme/photos")
	refusal := region.RunCLI("cell", "recreate", "cell-001", "--discard", "node-1,node-2,node-3")
	require.Equal(t, 3, refusal.ExitCode)
	require.Contains(t, refusal.Stderr, "cell-001 has a readable replica")

	for _, node := range region.Nodes[:3] {
		node.Kill()
	}
	refusal = region.RunCLI("cell", "recreate", "cell-001", "--discard", "node-1,node-2,node-3")
	require.Contains(t, refusal.Stderr, "3 of 6 nodes are reachable")
	require.Equal(t, 3, refusal.ExitCode)
	require.NoError(t, os.RemoveAll(region.Nodes[0].DataDirectory))
	require.NoError(t, region.Nodes[0].Start())
	region.WaitUntil(func(*cellindexv1.RegionStatus) bool {
		refusal = region.RunCLI("cell", "recreate", "cell-001", "--discard", "node-1,node-2,node-3")
		return !strings.Contains(refusal.Stderr, "3 of 6")
	})
	require.Contains(t, refusal.Stderr, "cell-002 has no reachable replica")
	require.Equal(t, 3, refusal.ExitCode)
	require.Contains(t, refusal.Stderr, "first start node-1, node-2, node-3, with empty data directories")

	wipeNodes(t, region, region.Nodes[:3]...)
	require.Contains(t,
		region.RunCLI("cell", "recreate", "cell-001", "--discard", "node-1").Stderr,
		"discards those on [node-1 node-2 node-3]",
	)
	for _, cell := range []string{"cell-001", "cell-002"} {
		require.Contains(t,
			region.RequireCLI(getPrintedCommand(t, region, "cell", "recreate", cell)...),
			"every bucket",
		)
	}

	region.WaitUntil(devcluster.IsFullyReplicated)
	require.NotContains(t, region.RequireCLI("bucket", "list", "acme"), "photos")
	region.RequireCLI("bucket", "create", "acme/photos")
	recreated, err := region.NewClient().NewDeadline(t.Context(), "acme", "photos", time.Second)
	require.NoError(t, err)
	require.NotZero(t, recreated.HistoryID)
	region.RequireCLI("cell", "remove", "cell-001")
	require.Contains(t, region.RequireCLI("bucket", "list", "acme"), "photos")
	require.Contains(t, readAuditLogs(t, region), "RecreateCell")
}

func TestReplicasThatReturnAfterARecreationNeverAnswer(t *testing.T) {
	t.Parallel()
	region := devtest.Start(t, devcluster.Config{Layout: devcluster.Layout{NodeCount: 6, CellCount: 1}})
	oldClient := region.NewClient()
	_, err := oldClient.CreateBucket(t.Context(), &cellindexv1.CreateBucketRequest{Account: "acme", Bucket: "lost"})
	require.NoError(t, err)
	region.RequireCLI("object", "put", "acme/lost/key", "--etag", "etag")
	region.RequireCLI("automation", "pause")
	var oldNodes []*devcluster.Process
	for _, name := range region.WaitForCell(1).Voters {
		oldNodes = append(oldNodes, region.FindNode(name))
		require.NoError(t, region.FindNode(name).Signal(syscall.SIGSTOP))
	}
	refusal := region.RunCLI("cell", "recreate", "cell-001", "--dry-run")
	require.Equal(t, 3, refusal.ExitCode)
	require.Contains(t, refusal.Stderr, "it is paused and not destroyed")
	for _, node := range oldNodes {
		node.Kill()
	}

	command := getPrintedCommand(t, region, "cell", "recreate", "cell-001")
	refusal = region.RunCLI(command...)
	require.Equal(t, 3, refusal.ExitCode)
	require.Contains(t, refusal.Stderr, "--confirm-stopped")
	for _, node := range oldNodes {
		command = append(command, "--confirm-stopped", node.Name)
	}
	region.RequireCLI(command...)
	region.RequireCLI("bucket", "create", "acme/new")
	for _, node := range oldNodes {
		require.NoError(t, node.Start())
	}
	region.WaitUntil(func(*cellindexv1.RegionStatus) bool {
		_, err := oldClient.GetBucket(t.Context(), &cellindexv1.GetBucketRequest{Account: "acme", Bucket: "lost"})
		require.Equal(t, cellindexv1.Error_NO_SUCH_BUCKET, cellindexv1.AsError(err).GetReason())
		return !slices.ContainsFunc(oldNodes, func(node *devcluster.Process) bool {
			_, err := os.Stat(filepath.Join(node.DataDirectory, "archive", "cell-001.1"))
			return err != nil
		})
	})
	require.Contains(t, region.RequireCLI("bucket", "list", "acme"), "new")

	// The plan changes once, when the control cell records the first release limit of the new incarnation.
	var plan []string
	region.WaitUntil(func(*cellindexv1.RegionStatus) bool {
		plan = getPrintedCommand(t, region, "cell", "recover", "cell-001", "--from-archive")
		return slices.Contains(plan, "--accept-unverified-locations")
	})
	source := region.FindNode(plan[slices.Index(plan, "--from")+1])
	archive := filepath.Join(source.DataDirectory, "archive", "cell-001.1")
	exported := filepath.Join(t.TempDir(), "lost")
	region.RequireCLI("cell", "export-archive", archive, "acme/lost", exported, "--keep-uncommitted")
	region.RequireCLI("bucket", "import", "acme/imported", exported, "--accept-unverified-locations")
	region.RequireCLI("object", "get", "acme/imported/key")

	require.Contains(t, region.RequireCLI(append(plan, "--keep-uncommitted")...), "Affected buckets: 1.")
	region.RequireCLI("automation", "resume")
	region.WaitUntil(devcluster.IsFullyReplicated)
	region.RequireCLI("object", "get", "acme/lost/key")
}
