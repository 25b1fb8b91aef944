package simulation

import (
	"slices"
	"testing"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestCellRestartsWithoutOneRackAfterTheRepairOfAControlOnlyNode(t *testing.T) {
	t.Parallel()
	Run(t, Config{}, func(_ *testing.T, region *Region) {
		dead := region.ControlMachines()[0]
		dead.Kill()
		region.WaitUntil("the control cell has left the dead node", func(status *cellindexv1.RegionStatus) bool {
			return status.Control.Serving && !slices.Contains(status.Control.Voters, dead.Name)
		})
		time.Sleep(5 * time.Second)
		PowerOff(region.Machines...)
		for _, name := range []string{"node-1", "node-2", "control-2"} {
			region.FindMachine(name).Start()
		}
		region.WaitForCell(faultedCell)
	})
}
