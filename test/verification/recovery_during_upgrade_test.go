package verification

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

func readSpanTime(t *testing.T, region *devtest.Region) int64 {
	ctx, cancel := context.WithTimeout(t.Context(), devtest.Timeout)
	defer cancel()
	response, err := region.NewClient().GetBucket(ctx, &cellindexv1.GetBucketRequest{Account: "acme", Bucket: "photos"})
	require.NoError(t, err)
	return response.SpanTime
}

// measureRecoveryJump returns how far span time moves when a node with plannerBinary recovers a cell from a
// node with sourceBinary. The other data nodes run the previous release.
func measureRecoveryJump(t *testing.T, plannerBinary, sourceBinary string) time.Duration {
	previous := getPreviousBinary(t)
	config := devcluster.Config{Binary: previous, Layout: devcluster.Layout{NodeCount: 3, CellCount: 1}}
	region := devtest.Start(t, config)
	source, planner := region.Nodes[0], region.Nodes[3]
	region.RequireCLI("bucket", "create", "acme/photos")
	restartNodes(t, sourceBinary, source)
	restartNodes(t, plannerBinary, planner)
	region.WaitUntil(func(status *cellindexv1.RegionStatus) bool {
		return len(status.Cells) > 0 && status.Cells[0].HealthyVoterCount == 3
	})
	reportedTime := readSpanTime(t, region)
	restartEmptyNodes(t, previous, region.Nodes[1:3]...)

	pool := transport.NewPool(transport.Dialer{})
	defer pool.Close()
	connection, err := pool.Get(planner.Address)
	require.NoError(t, err)
	request := &cellindexv1.RecoverCellRequest{
		Cell: "cell-001", DiscardedNodes: []string{region.Nodes[1].Name, region.Nodes[2].Name},
		AcceptFreedLocations: true,
	}
	require.Eventually(t, func() bool {
		_, err := cellindexv1.NewRecoveryServiceClient(connection).RecoverCell(t.Context(), request)
		return err == nil
	}, devtest.Timeout, 100*time.Millisecond)
	return time.Duration(readSpanTime(t, region) - reportedTime)
}

func TestSpanTimeJumpsIfAnyUpgradedNodeTakesPartInARecovery(t *testing.T) {
	t.Parallel()
	previous, current := getPreviousBinary(t), devtest.GetBinary(t)
	t.Run("upgraded planner", func(t *testing.T) {
		t.Parallel()
		require.Greater(t, measureRecoveryJump(t, current, previous), 29*24*time.Hour)
	})
	t.Run("upgraded source", func(t *testing.T) {
		t.Parallel()
		require.Greater(t, measureRecoveryJump(t, previous, current), 2*time.Minute)
	})
	t.Run("previous release only", func(t *testing.T) {
		t.Parallel()
		knownissue.ExpectFailure(t, "recovery-during-upgrade", measureRecoveryJump(t, previous, previous) < time.Minute)
	})
}

func TestSpanTimeJumpsInARestoreOntoThePreviousRelease(t *testing.T) {
	t.Parallel()
	previous := getPreviousBinary(t)
	config := devcluster.Config{Binary: previous, Layout: devcluster.Layout{NodeCount: 3, CellCount: 1}}
	region := devtest.Start(t, config)
	region.RequireCLI("bucket", "create", "acme/photos")
	region.RequireCLI("backup", "enable", "file://"+t.TempDir())
	reportedTime := readSpanTime(t, region)
	restartNodes(t, devtest.GetBinary(t), region.Nodes[3:]...)
	restartEmptyNodes(t, previous, region.Nodes[:3]...)
	waitUntilAccepted(t, region, "cell", "restore", "cell-001", "--confirm")
	require.Greater(t, time.Duration(readSpanTime(t, region)-reportedTime), 90*time.Second)
}
