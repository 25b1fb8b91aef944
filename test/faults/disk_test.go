package faults

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

// A and B acknowledge a write that C lacks. B then returns with a copy of its disk
// that lacks it too, so B and C must not form a majority.
func TestOldDiskCopyDoesNotFormAMajorityWithALaggingReplica(t *testing.T) {
	t.Parallel()
	region := devtest.Start(t, devcluster.Config{Layout: devcluster.Layout{CellCount: 1}})
	bucket := createBucket(t, region.NewClient(), faultedCell, "photos")
	a, b, c := region.Nodes[0], region.Nodes[1], region.Nodes[2]

	oldCopy := t.TempDir()
	devcluster.KillAll(b, c)
	require.NoError(t, os.CopyFS(oldCopy, os.DirFS(b.DataDirectory)))
	require.NoError(t, b.Start())
	require.NoError(t, bucket.putObject(t.Context(), "acknowledged"))

	devcluster.KillAll(a, b)
	require.NoError(t, os.RemoveAll(b.DataDirectory))
	require.NoError(t, os.CopyFS(b.DataDirectory, os.DirFS(oldCopy)))
	require.NoError(t, devcluster.StartAll(b, c))
	bucket.requireUnavailable(t, "acknowledged")

	devcluster.KillAll(region.Nodes[3:]...)
	require.NoError(t, a.Start())
	require.NoError(t, bucket.getObject(t.Context(), "acknowledged"))
	region.WaitUntil(func(status *cellindexv1.RegionStatus) bool { return status.Cells[0].HealthyVoterCount == 3 })
}

func TestFullDisksRefuseOnlyNewDataUntilSpaceReturns(t *testing.T) {
	t.Parallel()
	region := devtest.Start(t, devcluster.Config{})
	bucket := createBucket(t, region.NewClient(), faultedCell, "photos")
	require.NoError(t, bucket.putObject(t.Context(), "existing"))
	restartWithReserve := func(reserve string) {
		nodes := region.ListDataNodes()
		devcluster.KillAll(nodes...)
		for _, node := range nodes {
			node.Command = append(node.Command, "--disk-reserve", reserve)
		}
		require.NoError(t, devcluster.StartAll(nodes...))
	}

	restartWithReserve("1PiB")
	// A write on a stream from before the restart would have an unknown outcome, so a read comes first.
	require.NoError(t, bucket.getObject(t.Context(), "existing"))
	require.ErrorIs(t, bucket.putObject(t.Context(), "new"), cellindexv1.Error_DISK_FULL)
	require.ErrorIs(t, bucket.getObject(t.Context(), "new"), cellindexv1.Error_NO_SUCH_KEY)
	require.NoError(t, bucket.getObject(t.Context(), "existing"))
	require.NoError(t, bucket.deleteObject(t.Context(), "existing"))

	restartWithReserve("1MiB")
	require.NoError(t, bucket.putObject(t.Context(), "new"))
}

func TestNodesOfALocalRegionReserveAFixedSize(t *testing.T) {
	t.Parallel()
	region := devtest.Start(t, devcluster.Config{Layout: devcluster.Layout{CellCount: 1}})
	pool := transport.NewPool(transport.Dialer{})
	defer pool.Close()
	connection, err := pool.Get(region.Nodes[0].Address)
	require.NoError(t, err)
	report, err := peerpb.NewNodeServiceClient(connection).GetNodeReport(t.Context(), &peerpb.GetNodeReportRequest{})
	require.NoError(t, err)
	require.EqualValues(t, 256<<20, report.Disk.ReserveBytes)
}
