package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/control/controltest"
)

// The node has more rebuilds than the region's copy budget.
func TestRebuildsOnAFailedDiskContinueOnOtherNodes(t *testing.T) {
	for name, isDrained := range map[string]bool{"drain": true, "repair": false} {
		t.Run(name, func(t *testing.T) {
			runInRegion(t, topology{nodeCount: 6, rackCount: 3, cellCount: 12}, func(t *testing.T, r *testRegion) {
				r.SetMachine(controltest.Machine{HasFailedDisk: true}, "node-04")
				require.NoError(t, r.RebuildReplicas("node-04"))
				if isDrained {
					r.requireAccepted(drain, "node-04")
				}
				time.Sleep(time.Minute)
				require.Empty(t, r.listCells(hasLearner))
				require.Zero(t, r.countReplicas("node-04"))
			})
		})
	}
}

func TestRepairLeavesADestinationWithAFailedDisk(t *testing.T) {
	runInRegion(t, topology{nodeCount: 9, rackCount: 3, cellCount: 1}, func(t *testing.T, r *testRegion) {
		lost := r.listFirstCellVoters()[0]
		r.StopNodes(lost)
		r.waitUntil("cell-001 has a learner", func() bool { return hasLearner(r.ListCells()[1]) })
		cell := r.ListCells()[1]
		destination := cell.FindMember(cell.Replacement.NewReplicaId).Node
		r.SetMachine(controltest.Machine{HasFailedDisk: true}, destination)
		time.Sleep(time.Minute)
		require.NotContains(t, r.listFirstCellVoters(), lost)
	})
}

func TestOnlyDestinationIsUsedOnceItsDiskWorksAgain(t *testing.T) {
	runInRegion(t, topology{nodeCount: 3, rackCount: 3, cellCount: 1}, func(t *testing.T, r *testRegion) {
		spare := r.addRunningNode("node-04", "rack-1")
		r.SetMachine(controltest.Machine{HasFailedDisk: true}, spare.Name)
		require.NoError(t, r.registerNode(newRegistration(spare)))
		r.StopNodes("node-01")
		time.Sleep(2 * time.Minute)
		r.SetMachine(controltest.Machine{}, spare.Name)
		time.Sleep(settleDuration)
		require.Contains(t, r.listFirstCellVoters(), spare.Name)
	})
}
