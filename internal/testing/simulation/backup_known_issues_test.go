package simulation

import (
	"testing"

	"github.com/vokara/cellindex/internal/testing/knownissue"
)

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
