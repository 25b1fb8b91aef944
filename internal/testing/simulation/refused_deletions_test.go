package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func isBackupFailing(status *cellindexv1.RegionStatus) bool {
	return slices.ContainsFunc(status.Problems, func(problem *cellindexv1.Problem) bool {
		return problem.Code == "backup_failing"
	})
}

func TestRefusedDeletionsDoNotDelayTheLogOfTheNextLeader(t *testing.T) {
	Run(t, Config{CellCount: 1}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Hour)
		acceptDeletions := p.applyToVoters(p.source, (*Machine).RefuseDeletions)
		time.Sleep(4 * time.Minute)
		require.Greater(t, len(p.listBlobs("cell-001", "marks", "*")), 50)
		leader := region.FindMachine(region.WaitForCell(p.source).Leader)
		leader.Shutdown()
		leader.Start()
		time.Sleep(10 * time.Second)
		for range 5 {
			segmentCount := len(p.listBlobs("cell-001", "segments", "*", "*"))
			time.Sleep(6 * time.Second)
			require.Greater(t, len(p.listBlobs("cell-001", "segments", "*", "*")), segmentCount)
		}
		region.WaitUntil("the failure is reported", isBackupFailing)

		acceptDeletions()
		region.WaitUntil("one mark remains", func(status *cellindexv1.RegionStatus) bool {
			return len(p.listBlobs("cell-001", "marks", "*")) == 1 && !isBackupFailing(status)
		})
		p.requireVerifiedBackup()
	})
}
