package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func (r *Region) requireCurrentStatus(t *testing.T) (current *cellindexv1.RegionStatus) {
	t.Helper()
	r.WaitUntil("a node answers", func(status *cellindexv1.RegionStatus) bool { current = status; return true })
	return current
}

func TestRunningRestoreOfASplitBucketIsNotReportedAsAMix(t *testing.T) {
	t.Parallel()
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p, target := startSplitProbe(region, time.Hour)
		laterCell := p.operator.listPartitions()[1].Cell
		p.applyToVoters(laterCell, func(m *Machine) func() { return m.SlowDownSyncs(300 * time.Millisecond) })
		result := make(chan error, 1)
		go func() { result <- p.restoreBucket(target) }()
		for len(result) == 0 {
			for _, problem := range region.requireCurrentStatus(t).Problems {
				require.NotContains(t, problem.Message, "a mix of two states")
			}
			time.Sleep(50 * time.Millisecond)
		}
		require.NoError(t, <-result)
		p.requireBothKeys("old")
	})
}

func TestReportOfAnUnfinishedRestoreFollowsAMove(t *testing.T) {
	t.Parallel()
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, restoreWindow)
		instant := p.putETag("earlier")
		p.writer.startBurst()()
		p.waitForBackup()
		p.interruptRestore(instant)
		p.waitForRestoreReport(instant, true)
		p.reconnect()
		p.pool = p.newPool(p.newEndpoint("operator")) // Its connections have gone silent.
		p.startMove()
		region.WaitUntil("the bucket has moved", func(*cellindexv1.RegionStatus) bool {
			require.NoError(t, p.writer.client.RefreshMap(t.Context()))
			return p.writer.client.Locate(bulkName, bulkName) != p.source
		})
		time.Sleep(2 * time.Second)
		var subjects []string
		for _, problem := range region.requireCurrentStatus(t).Problems {
			if problem.Code == "restore_unfinished" {
				subjects = append(subjects, problem.Subject)
			}
		}
		require.Len(t, subjects, 1)
		require.NotEqual(t, p.source.String(), subjects[0])

		require.NoError(t, p.restoreBucket(instant))
		time.Sleep(time.Second)
		require.False(t, reportsUnfinishedRestore(region.requireCurrentStatus(t)))
	})
}
