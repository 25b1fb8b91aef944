package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Another program takes all free space, the reserve included, during a flush.
func TestCellRecoversFromDisksWithoutAnyFreeSpace(t *testing.T) {
	for _, fullCount := range []int{1, 3} {
		t.Run(fmt.Sprint("disks=", fullCount), func(t *testing.T) {
			t.Parallel()
			Run(t, Config{}, func(t *testing.T, region *Region) {
				load, machines := region.StartLoad(), region.WaitForVoters(faultedCell)[:fullCount]
				waitForBurst := newBulkWriter(region).startBurst()
				time.Sleep(5 * networkLatency)
				for _, machine := range machines {
					machine.FillDisk()
				}
				waitForBurst()
				for _, machine := range machines {
					machine.Kill()
					machine.Start()
					require.True(t, machine.IsRunning(), "%s did not restart", machine.Name)
				}
				time.Sleep(faultDuration)

				for _, machine := range machines {
					machine.Disk().SetFull(false)
				}
				load.RequireProgress()
				load.RequireValidHistory()
				region.RequireEqualReplicas()
			})
		})
	}
}
