package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// stopCellWithinRestore leaves the cell of the bucket down, with an unfinished restore to instant.
func (p *restoreProbe) stopCellWithinRestore() (instant time.Time) {
	instant = p.putETag("earlier")
	p.writer.startBurst()()
	p.interruptRestore(instant)
	p.pool = p.newPool(p.newEndpoint("operator")) // Its connections have gone silent.
	p.WaitForCell(p.source)
	time.Sleep(10 * time.Second)
	PowerOff(p.WaitForVoters(p.source)...)
	time.Sleep(5 * time.Second)
	return instant
}

// replaceUnmountedStore enables a new backup without a read of the holds, and then starts every machine.
func (p *restoreProbe) replaceUnmountedStore() {
	unmounted := p.store
	unmounted.setUnmounted(true)
	p.store = newBackupStore(p.t)
	_, err := p.connectToBackups().UpdateRetention(p.t.Context(),
		&cellindexv1.UpdateRetentionRequest{BackupUrl: new(p.store.getURL()), Confirmed: true, AbandonStore: true})
	require.NoError(p.t, err)
	unmounted.setUnmounted(false)
	p.StartAll()
	p.pool = p.newPool(p.newEndpoint("operator")) // Its connections have gone silent.
	p.WaitUntilHealthy()
}

func TestPlanNamesAFailedListingOfUnfinishedRestores(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Hour)
		p.stopCellWithinRestore()
		fetchPlan := func() string {
			_, err := p.connectToBackups().UpdateRetention(t.Context(),
				&cellindexv1.UpdateRetentionRequest{BackupUrl: new("")})
			require.ErrorContains(t, err, "--confirm")
			return fmt.Sprint(status.Convert(err).Details())
		}
		require.Contains(t, fetchPlan(), "The unfinished restore of")
		require.NotContains(t, fetchPlan(), "cannot be listed")

		p.store.setUnmounted(true)
		require.Contains(t, fetchPlan(), "The unfinished restores cannot be listed")
		p.store.setUnmounted(false)
	})
}

func TestCellReportsARestoreThatAChangeOfTheURLHasNotListed(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Hour)
		instant := p.stopCellWithinRestore()
		p.replaceUnmountedStore()
		time.Sleep(30 * time.Second)
		p.waitForRestoreReport(instant, true)

		p.startMove()
		time.Sleep(time.Minute)
		p.waitForRestoreReport(instant, true)

		p.reconnect()
		require.NoError(t, p.restoreBucket(p.putETag("later")))
		p.waitForRestoreReport(instant, false)
	})
}

func TestRestoredRegionReportsARestoreThatAChangeOfTheURLHasNotListed(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, time.Hour)
		instant := p.stopCellWithinRestore()
		p.replaceUnmountedStore()
		time.Sleep(30 * time.Second)
		p.waitForBackup()
		p.wipeRegion()
		p.restoreRegion()
		p.waitForRestoreReport(instant, true)
	})
}
