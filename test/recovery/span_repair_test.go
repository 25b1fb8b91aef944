package recovery_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

func isRoutedTo(region *devtest.Region, bucket, cell string) bool {
	return strings.Contains(region.RunCLI("bucket", "locate", bucket).Stdout, cell)
}

// startRegionWithAWrongRoute pauses the automation, and returns a bucket of cell-001 that is routed to cell-002.
func startRegionWithAWrongRoute(t *testing.T) (region *devtest.Region, bucket string) {
	region = devtest.Start(t, devcluster.Config{})
	region.WaitUntil(devcluster.IsFullyReplicated)
	require.Contains(t, region.RequireCLI("cell", "repair-spans"), "No span needs a repair")
	region.RequireCLI("automation", "pause")
	bucket = "/photos"
	for bucket == "/photos" || !isRoutedTo(region, bucket, "cell-001") {
		bucket = "a" + bucket
		region.RequireCLI("bucket", "create", bucket)
	}

	// cell-002 activates the span of cell-001, and forgets that once the map has recorded it.
	pool := transport.NewPool(transport.Dialer{})
	defer pool.Close()
	connection, err := pool.Get(region.FindNode(region.WaitForCell(2).Leader).Address)
	require.NoError(t, err)
	activation := ownership.Assignment{
		Recipient: 2,
		Route:     routing.Route{Span: routing.InitialRoutes(2)[0].Span, Cell: 2, Epoch: 2},
	}
	_, err = peerpb.NewTransferServiceClient(connection).AssignSpan(t.Context(), activation.Proto())
	require.NoError(t, err)
	region.WaitUntil(func(*cellindexv1.RegionStatus) bool { return isRoutedTo(region, bucket, "cell-002") })
	for _, node := range region.Nodes[:3] {
		node.Kill()
	}
	require.Contains(t, region.RunCLI("cell", "repair-spans").Stderr, "cell-001 is not serving")
	for _, node := range region.Nodes[:3] {
		require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "replicas", "cell-002.1")))
		require.NoError(t, node.Start())
	}
	region.WaitForCell(1)
	region.RequireCLI(getPrintedCommand(t, region, "cell", "recreate", "cell-002")...)
	region.WaitUntil(devcluster.IsFullyReplicated)
	require.Regexp(t, "cell-001 +kept", region.RequireCLI("cell", "repair-spans", "--dry-run"))
	return region, bucket
}

func TestAutomationRepairsARouteToACellThatForgotItsActivation(t *testing.T) {
	t.Parallel()
	region, bucket := startRegionWithAWrongRoute(t)
	region.RequireCLI("automation", "resume")
	region.WaitUntil(func(*cellindexv1.RegionStatus) bool {
		return strings.Contains(region.RunCLI("cell", "repair-spans", "--dry-run").Stdout, "No span needs a repair")
	})
	region.WaitUntil(func(*cellindexv1.RegionStatus) bool { return isRoutedTo(region, bucket, "cell-001") })
	region.RequireCLI("bucket", "usage", bucket)
}

func TestOperatorRepairsARouteToACellThatForgotItsActivation(t *testing.T) {
	t.Parallel()
	region, bucket := startRegionWithAWrongRoute(t)
	require.Contains(t, region.RequireCLI("cell", "repair-spans"), "The spans are repaired")
	region.WaitUntil(func(*cellindexv1.RegionStatus) bool { return isRoutedTo(region, bucket, "cell-001") })
	region.RequireCLI("bucket", "usage", bucket)
	require.Contains(t, readAuditLogs(t, region), "RepairSpans")
}
