package recovery_test

import (
	"context"
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/atomicfile"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

func anyNodeHasPath(region *devtest.Region, elements ...string) bool {
	return slices.ContainsFunc(region.Nodes, func(node *devcluster.Process) bool {
		_, err := os.Stat(filepath.Join(node.DataDirectory, filepath.Join(elements...)))
		return err == nil
	})
}

// anyNodeHasLaterTermStart ignores the starts of the region's first elections, which a slow member also causes.
func anyNodeHasLaterTermStart(region *devtest.Region, cellID uint32, term uint64) bool {
	return slices.ContainsFunc(region.Nodes, func(node *devcluster.Process) bool {
		file := atomicfile.ChecksummedFile{FS: vfs.Default, Path: filepath.Join(node.DataDirectory, "term-starts")}
		content, err := file.ReadContent()
		var table peerpb.TermStartTable
		return err == nil && table.UnmarshalVT(content) == nil &&
			slices.ContainsFunc(table.TermStarts, func(start *peerpb.TermStart) bool {
				return start.CellId == cellID && start.Term > term
			})
	})
}

func TestExportOfAnArchiveOmitsTheWriteThatASuccessorDiscarded(t *testing.T) {
	t.Parallel()
	region := devtest.Start(t, devcluster.Config{TLS: true, Layout: devcluster.Layout{NodeCount: 6, CellCount: 1}})
	region.RequireCLI("automation", "pause")
	region.RequireCLI("bucket", "create", "acme/photos")
	regionClient := region.NewClient()
	putETag := func(ctx context.Context, etag string) error {
		_, err := regionClient.PutObject(ctx, &cellindexv1.PutObjectRequest{
			Account: "acme", Bucket: "photos", Key: "key", Etag: etag, Location: []byte(etag),
		})
		return err
	}
	require.NoError(t, putETag(t.Context(), "acknowledged"))
	cell := region.WaitForCell(1)
	leader := region.FindNode(cell.Leader)
	var followers []*devcluster.Process
	for _, name := range cell.Voters {
		if name != cell.Leader {
			followers = append(followers, region.FindNode(name))
			region.FindNode(name).Kill()
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	// The large writes exceed a memtable, so a store that applies them flushes.
	var largeWrites sync.WaitGroup
	for index := range 600 {
		largeWrites.Go(func() {
			_, err := regionClient.PutObject(ctx, &cellindexv1.PutObjectRequest{
				Account: "acme", Bucket: "photos", Key: strconv.Itoa(index), Etag: "discarded",
				Location:     []byte(strconv.Itoa(index)),
				UserMetadata: map[string]string{"padding": strings.Repeat("x", 1500)},
			})
			assert.Error(t, err)
		})
	}
	require.Error(t, putETag(ctx, "discarded"))
	largeWrites.Wait()
	leader.Kill()
	for _, follower := range followers {
		require.NoError(t, follower.Start())
	}
	region.WaitForCell(1)
	region.WaitUntil(func(*cellindexv1.RegionStatus) bool { return anyNodeHasLaterTermStart(region, 1, cell.Term) })
	for _, follower := range followers {
		follower.Kill()
		require.NoError(t, os.RemoveAll(follower.DataDirectory))
	}
	for _, follower := range followers {
		require.NoError(t, follower.Start())
	}
	region.WaitUntil(func(*cellindexv1.RegionStatus) bool {
		return region.RunCLI("cell", "recreate", "cell-001", "--discard", strings.Join(cell.Voters, ","),
			"--confirm-stopped", leader.Name).ExitCode == 0
	})
	require.NoError(t, leader.Start())
	region.WaitUntil(func(*cellindexv1.RegionStatus) bool { return anyNodeHasPath(region, "archive", "cell-001.1") })

	archive := filepath.Join(leader.DataDirectory, "archive", "cell-001.1")
	export := []string{"cell", "export-archive", archive, "acme/photos", "-"}
	requireDiscardedWriteOmitted := func(flags ...string) {
		exported := region.RequireCLI(slices.Concat(export, flags)...)
		require.Contains(t, exported, "acknowledged")
		require.NotContains(t, exported, "discarded")
	}
	requireDiscardedWriteOmitted()
	requireDiscardedWriteOmitted("--keep-uncommitted")

	for _, node := range region.Nodes[:len(region.Nodes)-1] {
		node.Kill()
	}
	refusal := region.RunCLI(export...)
	require.Equal(t, 3, refusal.ExitCode)
	require.Empty(t, refusal.Stdout)
	require.Contains(t, refusal.Stderr, "expected more than half")
	require.Regexp(t, `acme +photos +\w+\n(?s:.*)--keep-uncommitted`, refusal.Stderr)
	region.Nodes[len(region.Nodes)-1].Kill()
	require.Contains(t, region.RequireCLI(append(export, "--keep-uncommitted")...), "discarded")
	requireDiscardedWriteOmitted("--discard-uncommitted")
}

func TestExportOfAnArchiveRefusesTheUnfinishedCopyOfAMove(t *testing.T) {
	t.Parallel()
	region := devtest.Start(t, devcluster.Config{Layout: devcluster.Layout{GarbageGracePeriod: time.Hour}})
	region.RequireCLI("bucket", "create", "acme/photos")
	regionClient := region.NewClient()
	var writes sync.WaitGroup
	for index := range 4000 {
		writes.Go(func() {
			location := make([]byte, 1000)
			rand.Read(location)
			_, err := regionClient.PutObject(t.Context(), &cellindexv1.PutObjectRequest{
				Account: "acme", Bucket: "photos", Key: strconv.Itoa(index), Location: location,
			})
			assert.NoError(t, err)
		})
	}
	writes.Wait()
	destination := (3 - regionClient.Locate("acme", "photos")).String()
	region.RequireCLI("bucket", "move", "acme/photos", "--rate-limit", "128KiB", "--no-wait")
	region.WaitUntil(func(*cellindexv1.RegionStatus) bool {
		var listed cellindexv1.ListMovesResponse
		require.NoError(t, protojson.Unmarshal([]byte(region.RequireCLI("move", "list", "--output", "json")), &listed))
		return listed.Moves[0].CopiedRecordCount > 100
	})

	discarded := region.Nodes[1:3]
	devcluster.KillAll(discarded...)
	// The source is down too, so it cannot show that the move is unfinished.
	region.WaitUntil(func(*cellindexv1.RegionStatus) bool {
		return region.RunCLI("cell", "recover", destination, "--discard", "node-2,node-3",
			"--confirm-stopped", "node-2,node-3", "--keep-uncommitted", "--accept-unverified-locations").ExitCode == 0
	})
	require.NoError(t, devcluster.StartAll(discarded...))
	archive := filepath.Join(discarded[0].DataDirectory, "archive", destination+".1")
	region.WaitUntil(func(*cellindexv1.RegionStatus) bool {
		_, err := os.Stat(archive)
		return err == nil
	})

	refusal := region.RunCLI("cell", "export-archive", archive, "acme/photos", "-", "--keep-uncommitted")
	require.NotZero(t, refusal.ExitCode)
	require.Empty(t, refusal.Stdout)
	require.Contains(t, refusal.Stderr, "has only the unfinished copy of a move")
}
