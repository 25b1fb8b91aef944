package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/knownissue"
)

func TestKnownIssuePauseOfSomeCellsLosesAgainstAnEarlierResume(t *testing.T) {
	Run(t, separateCells, func(t *testing.T, region *Region) {
		p := newRestoreProbe(newBackupRun(region))
		isolated, heal := p.resumeBehindPartition(true)
		require.NoError(t, p.updateRetentionOn(isolated, newPauseRequest(true)))
		require.True(t, p.fetchBackupStatusOn(isolated).Settings.GarbagePaused)
		heal()
		time.Sleep(15 * time.Second)
		settings, _ := p.fetchCellSettings(p.WaitForVoters(p.source))
		knownissue.ExpectFailure(t, "partial-pause-lost", !settings.GarbagePaused)
	})
}

func TestKnownIssueUnverifiedRegionRestoreReferencesAFreedLocation(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		p := startRestoreProbe(region, restoreWindow)
		p.freeLocationAndRollBack(func() {}, p.wipeRegion)
		err := p.initializeFromBackup(p.newRestoreRegionRequest(p.store))
		if err == nil {
			region.WaitUntilHealthy()
			p.reconnect()
		}
		knownissue.ExpectFailure(t, "unverified-restore-freed", err == nil && p.fetchLocation() == "freed")
	})
}
