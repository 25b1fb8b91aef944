package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOneWrongClockNeitherShortensNorLengthensABackup(t *testing.T) {
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		t.Run(step.String(), func(t *testing.T) {
			t.Parallel()
			Run(t, separateCells, func(t *testing.T, region *Region) {
				p := startRestoreProbe(region, 24*time.Hour)
				region.WaitForVoters(p.source)[0].StepClock(step)
				time.Sleep(10 * time.Second)
				p.requireVerifiedBackup()

				p.applyToVoters(p.source, (*Machine).RefuseUploads)
				time.Sleep(30 * time.Second)
				p.wipeRegion()
				p.refuseUploadsOf(func(*Machine) bool { return false })
				p.pool = p.newPool(p.newEndpoint("operator"))
				err := p.initializeFromBackup(p.newRestoreRegionRequest(p.store))
				require.ErrorContains(t, err, p.source.String()+" loses any writes after")
				require.NotContains(t, err.Error(), p.destination.String()+" loses")
			})
		})
	}
}
