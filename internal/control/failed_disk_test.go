package control

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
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

func TestNewCellAvoidsFailedDisks(t *testing.T) {
	runInRegion(t, topology{nodeCount: 12, rackCount: 3, cellCount: 1}, func(t *testing.T, r *testRegion) {
		failedNodes := r.failDisksOfEmptyNodes()
		request := r.newRequest(cellindexv1.Operation_ADD_CELLS)
		request.CellCount = 1
		_, err := r.controller.StartOperation(t.Context(), request)
		require.NoError(t, err)
		r.waitUntil("the map has the cell", func() bool {
			return len(r.controller.config.Maps.Current().DataCells()) == 2
		})
		require.Empty(t, intersect(r.controller.config.Maps.Current().DataCells()[1].Nodes, failedNodes))
	})
}

func TestLostCellAvoidsFailedDisks(t *testing.T) {
	runInRegion(t, topology{nodeCount: 12, rackCount: 3, cellCount: 1}, func(t *testing.T, r *testRegion) {
		failedNodes := r.failDisksOfEmptyNodes()
		r.StopNodes(r.listFirstCellVoters()...)
		placeCell := func(ctx context.Context, l *leader) (*[]string, error) {
			nodes, err := l.placeLostCell(ctx, 1)
			return &nodes, err
		}
		nodes, err := runCommand(t.Context(), r.controller, placeCell)
		require.NoError(t, err)
		require.Empty(t, intersect(*nodes, failedNodes))
	})
}

func TestNewCellWaitsForItsOnlyPossibleDisk(t *testing.T) {
	runInRegion(t, topology{nodeCount: 3, rackCount: 3, cellCount: 1}, func(t *testing.T, r *testRegion) {
		r.SetMachine(controltest.Machine{HasFailedDisk: true}, "node-03")
		request := r.newRequest(cellindexv1.Operation_ADD_CELLS)
		request.CellCount = 1
		_, err := r.controller.StartOperation(t.Context(), request)
		require.NoError(t, err)
		time.Sleep(settleDuration)
		require.Contains(t, r.findOperation(request.Id).String(), "a write probe has failed on node-03")

		r.SetMachine(controltest.Machine{}, "node-03")
		r.waitUntil("the map has cell-002 under its first ID", func() bool {
			_, found := r.controller.config.Maps.Current().Cell(2)
			return found
		})
	})
}

func TestRecoveredControlCellAvoidsFailedDisks(t *testing.T) {
	runInRegion(t, topology{nodeCount: 12, rackCount: 3, cellCount: 1}, func(t *testing.T, r *testRegion) {
		time.Sleep(settleDuration)
		r.StopNodes(r.ListNodeNames()[:3]...)
		plan, err := r.controller.RecoverControl(t.Context(), &cellindexv1.RecoverControlRequest{DryRun: true})
		require.NoError(t, err)
		r.SetMachine(controltest.Machine{HasFailedDisk: true}, plan.Voters[0])
		recovery, err := r.controller.RecoverControl(t.Context(),
			&cellindexv1.RecoverControlRequest{StoppedNodes: plan.UnreachableNodes})
		require.NoError(t, err)
		require.NotContains(t, recovery.Voters, plan.Voters[0])
	})
}

// failDisksOfEmptyNodes leaves one empty node of each rack intact, and returns the sorted others.
func (r *testRegion) failDisksOfEmptyNodes() []string {
	names := slices.DeleteFunc(r.ListNodeNames()[:r.nodeCount-r.rackCount], func(name string) bool {
		return r.countReplicas(name) > 0
	})
	require.NotEmpty(r.t, names)
	r.SetMachine(controltest.Machine{HasFailedDisk: true}, names...)
	return names
}
