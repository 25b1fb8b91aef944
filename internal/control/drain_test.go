package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/control/controltest"
)

func TestDrainKeepsOverlapLimitAcrossLeaders(t *testing.T) {
	runInRegion(t, topology{nodeCount: 24, rackCount: 6, cellCount: 24}, func(t *testing.T, r *testRegion) {
		operation := r.requireAccepted(drain, append(r.listFirstCellVoters(), r.ListNodeNames("rack-1")...)...)
		r.waitUntil("the nodes are empty", func() bool {
			r.replaceLeader()
			for _, cell := range r.ListCells() {
				require.Len(t, cell.ListVoters(), 3)
			}
			return r.countReplicas(operation.Nodes...) == 0
		})
		r.waitForSuccess(operation)
		require.Equal(t, 1, r.getMaxOverlap())

		time.Sleep(settleDuration)
		require.Zero(t, r.countReplicas(operation.Nodes...), "drained nodes must stay empty")
		r.waitForSuccess(r.requireAccepted(removal, operation.Nodes...))
		require.Len(t, r.controller.config.Maps.Current().Nodes(), r.nodeCount-len(operation.Nodes))
	})
}

func TestDrainIsRefusedWithoutEnoughRacks(t *testing.T) {
	runInRegion(t, topology{nodeCount: 6, rackCount: 3, cellCount: 4}, func(t *testing.T, r *testRegion) {
		message, _ := r.requireRefused(drain, r.ListNodeNames("rack-1")...)
		require.Contains(t, message, "2 are in a rack that has its limit")
	})
}

func TestDrainIsRefusedWithoutEnoughDiskSpace(t *testing.T) {
	// Each of the 3 nodes of a rack holds 2 data replicas. node-01 also has one of the control cell.
	runInRegion(
		t,
		topology{nodeCount: 9, rackCount: 3, cellCount: 6, replicasPerDisk: 6},
		func(t *testing.T, r *testRegion) {
			r.requireAccepted(drain, "node-04")
			message, _ := r.requireRefused(drain, "node-07")
			require.Contains(t, message, "1 have less than 1 bytes free")
		},
	)
}

func TestDryRunListsMovesAndChangesNothing(t *testing.T) {
	runInRegion(t, smallTopology, func(t *testing.T, r *testRegion) {
		request := r.newRequest(removal, "node-01")
		request.DryRun = true
		operation, err := r.controller.StartOperation(t.Context(), request)
		require.NoError(t, err)
		require.Len(t, operation.PlannedMoves, r.countReplicas("node-01"))
		require.Empty(t, r.listCells(hasPermits))
		time.Sleep(settleDuration)
		require.Zero(t, r.Statistics().CopyCount)
		require.Nil(t, r.findOperation(request.Id))
	})
}

func TestDrainStepWaitsForPauseAndForFailedVoter(t *testing.T) {
	runInRegion(t, smallTopology, func(t *testing.T, r *testRegion) {
		voters := r.listFirstCellVoters()
		r.updateAutomation(&cellindexv1.Automation{Paused: new(true)})
		operation := r.requireAccepted(drain, voters[0])
		time.Sleep(settleDuration)
		require.Zero(t, r.Statistics().CopyCount)
		require.Equal(t, []string{"automation is paused"}, r.findOperation(operation.Id).Obstacles)

		r.StopNodes(voters[1])
		r.updateAutomation(&cellindexv1.Automation{Paused: new(false)})
		time.Sleep(testRepairDelay / 2)
		require.Contains(t, r.findOperation(operation.Id).Obstacles, "cell-001 waits for "+voters[1]+" (unreachable)")
		require.Equal(t, voters, r.listFirstCellVoters())
		require.False(t, hasLearner(r.ListCells()[1]))

		r.waitForSuccess(operation)
		require.NotContains(t, r.listFirstCellVoters(), voters[1], "the repair must precede the drain step")
	})
}

func TestDrainReplacesLostDestination(t *testing.T) {
	runInRegion(t, smallTopology, func(t *testing.T, r *testRegion) {
		operation := r.requireAccepted(drain, r.listFirstCellVoters()[0])
		r.waitUntil("cell-001 has a learner", func() bool { return hasLearner(r.ListCells()[1]) })
		cell := r.ListCells()[1]
		destination := cell.FindMember(cell.Replacement.NewReplicaId).Node
		r.StopNodes(destination)
		r.waitForSuccess(operation)
		require.NotContains(t, r.listFirstCellVoters(), destination)
	})
}

func TestCanceledDrainLetsNodeReceiveReplicas(t *testing.T) {
	runInRegion(t, topology{nodeCount: 6, rackCount: 3, cellCount: 16}, func(t *testing.T, r *testRegion) {
		expectedCount := r.countReplicas("node-04")
		operation := r.requireAccepted(drain, "node-04")
		r.waitUntil("the drain has moved a replica", func() bool { return r.countReplicas("node-04") < expectedCount })
		r.releaseNodes(drain, "node-04")
		require.Equal(t, cellindexv1.Operation_CANCELED, r.findOperation(operation.Id).State)
		r.waitUntil("the node has its share again", func() bool { return r.countReplicas("node-04") == expectedCount })
	})
}

func TestCancelingALaterOperationKeepsANodeDrained(t *testing.T) {
	runInRegion(t, topology{nodeCount: 9, rackCount: 3, cellCount: 12}, func(t *testing.T, r *testRegion) {
		r.waitForSuccess(r.requireAccepted(drain, "node-04"))
		r.updateAutomation(&cellindexv1.Automation{Paused: new(true)})
		r.cancelOperation(r.requireAccepted(drain, "node-04", "node-05"))
		r.requireAccepted(removal, "node-04", "node-05")
		r.releaseNodes(removal, "node-04", "node-05")
		r.updateAutomation(&cellindexv1.Automation{Paused: new(false)})
		time.Sleep(settleDuration)
		require.Zero(t, r.countReplicas("node-04"))

		r.releaseNodes(drain, "node-04")
		r.waitUntil("the node has a replica", func() bool { return r.countReplicas("node-04") > 0 })
	})
}

func TestDrainEndsAfterItsRemovedNodeJoinsAgain(t *testing.T) {
	runInRegion(t, topology{nodeCount: 9, rackCount: 3, cellCount: 12}, func(t *testing.T, r *testRegion) {
		r.waitForSuccess(r.requireAccepted(drain, "node-04"))
		r.updateAutomation(&cellindexv1.Automation{Paused: new(true)})
		operation := r.requireAccepted(drain, "node-04", "node-07")
		r.waitForSuccess(r.requireAccepted(removal, "node-04"))
		registration := newRegistration(r.DescribeNode("node-04").Node)
		registration.IsNew = true
		require.NoError(t, r.registerNode(registration))
		r.updateAutomation(&cellindexv1.Automation{Paused: new(false)})
		r.waitForSuccess(operation)
	})
}

func TestStoppedControlOnlyNodeDoesNotRaiseTheDrainLimit(t *testing.T) {
	runInRegion(t, topology{nodeCount: 9, rackCount: 3, cellCount: 3}, func(t *testing.T, r *testRegion) {
		controlNode := r.addRunningNode("control-1", "rack-1")
		r.SetMachine(controltest.Machine{IsControlOnly: true}, controlNode.Name)
		r.updateAutomation(&cellindexv1.Automation{Paused: new(true)})
		require.NoError(t, r.registerNode(newRegistration(controlNode)))
		time.Sleep(settleDuration)
		r.StopNodes(controlNode.Name)
		message, _ := r.requireRefused(drain, "node-04", "node-05", "node-06", "node-07")
		require.Contains(t, message, "4 of 9 data nodes")
	})
}
