package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestRestoreWhoseEndARecoveryHasLostIsReportedAndCanFinish(t *testing.T) {
	const window = time.Minute
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, window)
		p.setRepairDelay(time.Hour)
		instant := p.putETag("earlier")
		p.writer.startBurst()()
		p.waitForBackup()
		voters, initialCount := p.WaitForVoters(p.source), p.countObjects()
		request, backups, result := p.newRestoreRequest(instant), p.connectToBackups(), make(chan error, 1)
		speedUp := p.applyToVoters(p.source, func(m *Machine) func() { return m.SlowDownSyncs(100 * time.Millisecond) })
		go func() {
			_, err := backups.RestoreBucket(t.Context(), request)
			result <- err
		}()
		for p.countObjects() == initialCount {
			require.Less(t, time.Since(instant), window)
		}
		// Within one sync of the first commit, the leader proposes at most 16 of the 20 steps.
		time.Sleep(50 * time.Millisecond)
		voters[2].Kill()
		speedUp()
		require.NoError(t, <-result)
		require.Empty(t, p.listBlobs("restores", "*"))
		voters[0].WipeDisk()
		voters[1].WipeDisk()
		region.StartAll()
		p.recoverCell(p.source)
		require.Greater(t, p.countObjects(), int64(1))

		time.Sleep(3 * window)
		p.WaitUntil("the unfinished restore is reported", func(status *cellindexv1.RegionStatus) bool {
			return strings.Contains(fmt.Sprint(status.Problems), "unfinished restore")
		})
		require.NoError(t, p.restoreBucket(instant))
		require.EqualValues(t, 1, p.countObjects())
		p.requireETag("earlier")
		require.Empty(t, p.listBlobs("restores", "*"))
	})
}

func TestHoldOfAnInterruptedRestoreEndsWithItsBackup(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, restoreWindow)
		instant := p.putETag("earlier")
		p.writer.startBurst()()
		p.interruptRestore(instant)
		region.pool = region.newPool(region.newEndpoint("operator")) // Its connections have gone silent.
		region.WaitUntilHealthy()
		require.NotEmpty(t, p.listBlobs("restores", "*"))
		_, err := p.connectToBackups().UpdateRetention(t.Context(),
			&cellindexv1.UpdateRetentionRequest{BackupUrl: new(""), Confirmed: true})
		require.NoError(t, err)
		p.setWindow(restoreWindow)
		time.Sleep(3 * restoreWindow)
		require.Empty(t, p.listBlobs("restores", "*"))
	})
}
