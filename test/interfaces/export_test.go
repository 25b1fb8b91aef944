package interfaces

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

// exportedVersionCount makes an export exceed what gRPC and the pipe buffer.
const exportedVersionCount = 60_000

// pausedExport is an export whose output has been read only to its first byte.
type pausedExport struct {
	region       *devtest.Region
	directory    string
	cell, leader string
	command      *exec.Cmd
	output       io.Reader
	stderr       strings.Builder
}

func startPausedExport(t *testing.T) *pausedExport {
	e, path := &pausedExport{directory: t.TempDir()}, filepath.Join(t.TempDir(), "input.jsonl")
	e.region = devtest.Start(t, devcluster.Config{DataDirectory: e.directory, Layout: devcluster.Layout{
		NodeCount: 6, RackCount: 3, CellCount: 2, GarbageGracePeriod: time.Hour,
	}})
	var lines []byte
	for i := range exportedVersionCount {
		lines = fmt.Appendf(lines, "{\"key\":\"%01000d\"}\n", i)
	}
	require.NoError(t, os.WriteFile(path, lines, 0o600))
	e.region.RequireCLI("bucket", "import", "acme/photos", path, "--confirm-count=60000")

	e.command = e.region.NewCommand(t.Context(), "bucket", "export", "acme/photos", "-")
	e.command.Stderr = &e.stderr
	var err error
	e.output, err = e.command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, e.command.Start())
	_, err = e.output.Read(make([]byte, 1))
	require.NoError(t, err)

	cell := e.region.NewClient().Locate("acme", "photos")
	e.cell, e.leader = cell.String(), e.region.WaitForCell(cell).Leader
	return e
}

// waitForReplicaCount counts the cell's directories on the nodes that match nodePattern.
func (e *pausedExport) waitForReplicaCount(t *testing.T, nodePattern string, expected int) {
	require.Eventually(t, func() bool {
		replicas, _ := filepath.Glob(filepath.Join(e.directory, nodePattern, "replicas", e.cell+".*"))
		return len(replicas) <= expected
	}, devtest.Timeout, 10*time.Millisecond)
}

// requireCompleteOutput also requires that the export has read one snapshot.
func (e *pausedExport) requireCompleteOutput(t *testing.T) {
	e.readRemainder(t)
	require.NotContains(t, e.stderr.String(), "snapshot")
}

func (e *pausedExport) readRemainder(t *testing.T) []byte {
	content, err := io.ReadAll(e.output)
	require.NoError(t, err)
	require.NoError(t, e.command.Wait(), e.stderr.String())
	require.Equal(t, exportedVersionCount, bytes.Count(content, []byte("\n")))
	return content
}

// waitUntilUnreported waits until the status shows that the node has stopped its replica.
func (e *pausedExport) waitUntilUnreported() {
	e.region.WaitUntil(func(status *cellindexv1.RegionStatus) bool {
		return len(status.Problems) == 0 && slices.ContainsFunc(status.Nodes, func(node *cellindexv1.NodeStatus) bool {
			return node.Name == e.leader && node.ReplicaCount == 0
		})
	})
}

func TestCellRemovalDoesNotInterruptAnExport(t *testing.T) {
	t.Parallel()
	export := startPausedExport(t)
	export.region.RequireCLI("cell", "remove", export.cell)
	export.waitForReplicaCount(t, "*", 1)
	time.Sleep(2 * time.Second) // The nodes are asked together, so the last one has the order too.

	export.requireCompleteOutput(t)
	export.waitForReplicaCount(t, "*", 0)
}

func TestDrainDoesNotInterruptAnExport(t *testing.T) {
	t.Parallel()
	export := startPausedExport(t)
	export.region.RequireCLI("node", "drain", export.leader)
	export.waitUntilUnreported()

	export.requireCompleteOutput(t)
	export.waitForReplicaCount(t, export.leader, 0)
}

func TestReturnOfItsCellDoesNotInterruptAnExport(t *testing.T) {
	t.Parallel()
	export := startPausedExport(t)
	export.region.RequireCLI("node", "drain", export.leader)
	export.waitUntilUnreported()
	export.region.RequireCLI("node", "drain", export.leader, "--cancel")
	exporting := export.region.FindNode(export.leader)
	for _, node := range export.region.ListDataNodes() {
		if node.Rack == exporting.Rack && node != exporting {
			export.region.RequireCLI("node", "drain", node.Name, "--confirm-count", "1")
		}
	}
	cell := export.region.NewClient().Locate("acme", "photos")
	require.Contains(t, export.region.WaitForCell(cell).Voters, export.leader)

	export.requireCompleteOutput(t)
	export.waitForReplicaCount(t, export.leader, 1)
}

func TestExportContinuesAfterItsNodeIsKilled(t *testing.T) {
	t.Parallel()
	export, path := startPausedExport(t), filepath.Join(t.TempDir(), "export.jsonl")
	export.region.FindNode(export.leader).Kill()
	for _, request := range []cellindexv1.RequestBody{
		&cellindexv1.DeleteObjectRequest{Account: "acme", Bucket: "photos", Key: fmt.Sprintf("%01000d", 59_999)},
		&cellindexv1.PutObjectRequest{Account: "acme", Bucket: "photos", Key: "later"},
	} {
		_, err := export.region.NewClient().Do(t.Context(), request.Envelope())
		require.NoError(t, err)
	}
	resumed := "{" + string(export.readRemainder(t))
	require.Contains(t, export.stderr.String(), "from 2 snapshots")

	export.region.RequireCLI("bucket", "export", "acme/photos", path)
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, string(expected) == resumed, "the resumed export differs from a new one")
}
