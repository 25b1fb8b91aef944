package verification

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/testing/devcluster"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

// requireCellSettings checks the leader of a region of startPreviousCell, before and after some control rounds.
func requireCellSettings(t *testing.T, region *devtest.Region, url string, isPaused bool) {
	t.Helper()
	pool := transport.NewPool(transport.Dialer{})
	defer pool.Close()
	for _, delay := range []time.Duration{0, 2 * time.Second} {
		time.Sleep(delay)
		var settings *cellindexv1.RetentionSettings
		require.EventuallyWithT(t, func(collector *assert.CollectT) {
			for _, node := range region.Nodes[:3] {
				connection, err := pool.Get(node.Address)
				require.NoError(collector, err)
				report, err := peerpb.NewNodeServiceClient(connection).GetNodeReport(t.Context(),
					&peerpb.GetNodeReportRequest{})
				require.NoError(collector, err)
				if cell := report.Replicas[0].Cell; cell.GetIsLeader() {
					settings = cell.Retention
				}
			}
			require.NotNil(collector, settings)
		}, devtest.Timeout, 100*time.Millisecond)
		require.Equal(t, url, settings.BackupUrl)
		require.Equal(t, isPaused, settings.GarbagePaused)
	}
}

func TestSettingsPassBetweenTheReleases(t *testing.T) {
	t.Parallel()
	for name, upgradesControl := range map[string]bool{"control nodes first": true, "data nodes first": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			region, url := startPreviousCell(t)
			upgraded, previous := region.Nodes[:3], region.Nodes[3:]
			if upgradesControl {
				upgraded, previous = previous, upgraded
			}
			restartNodes(t, devtest.GetBinary(t), upgraded...)
			region.WaitUntil(devcluster.IsFullyReplicated)
			onUpgraded, onPrevious := "--endpoints="+upgraded[0].Address, "--endpoints="+previous[0].Address

			region.RequireCLI("garbage", "pause", onUpgraded)
			requireCellSettings(t, region, url, true)
			url = "file://" + t.TempDir()
			region.RequireCLI("backup", "enable", url, "--confirm", onUpgraded)
			requireCellSettings(t, region, url, true)
			region.RequireCLI("garbage", "resume", onUpgraded)
			requireCellSettings(t, region, url, false)
			region.RequireCLI("garbage", "pause", onPrevious)
			requireCellSettings(t, region, url, true)

			restartNodes(t, devtest.GetBinary(t), previous...)
			region.WaitUntil(devcluster.IsFullyReplicated)
			requireCellSettings(t, region, url, true)
			region.RequireCLI("garbage", "resume")
			requireCellSettings(t, region, url, false)
			region.RequireCLI("backup", "verify")
		})
	}
}
