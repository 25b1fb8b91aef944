package control

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/controltest"
)

// Each node has more replicas than the region's copy budget. node-04 and node-07 share a rack, and so no cell.
var rebuildTopology = topology{nodeCount: 9, rackCount: 3, cellCount: 24}

func (r *testRegion) startStalledRebuilds(node string) {
	r.SetMachine(controltest.Machine{StallsCopies: true}, node)
	require.NoError(r.t, r.RebuildReplicas(node))
}

func TestRebuildsOnAStoppedNodeDelayNoRepair(t *testing.T) {
	for _, kind := range []cellindexv1.Operation_Kind{removal, maintenance} {
		t.Run(kind.String(), func(t *testing.T) {
			runInRegion(t, rebuildTopology, func(t *testing.T, r *testRegion) {
				r.startStalledRebuilds("node-04")
				operation := r.requireAccepted(kind, "node-04")
				r.StopNodes("node-04", "node-07")
				time.Sleep(time.Minute)
				require.Zero(t, r.countReplicas("node-07"))
				state := r.findOperation(operation.Id).State
				require.Equal(t, kind == removal, state == cellindexv1.Operation_SUCCEEDED)
			})
		})
	}
}

func TestRebuildsOnOneNodeLeaveSlotsForOtherRepairs(t *testing.T) {
	runInRegion(t, rebuildTopology, func(t *testing.T, r *testRegion) {
		r.startStalledRebuilds("node-04")
		initialCount := r.countReplicas("node-07")
		r.StopNodes("node-07")
		time.Sleep(time.Minute)
		require.Less(t, r.countReplicas("node-07"), initialCount)
		time.Sleep(stalledCopyTimeout) // The others then avoid node-04.
		require.Zero(t, r.countReplicas("node-07"))
	})
}

func TestStoppedRebuildYieldsToAnotherRepairOfItsCell(t *testing.T) {
	shape := topology{nodeCount: 10, rackCount: 5, cellCount: 1, replicaCount: 5}
	runInRegion(t, shape, func(t *testing.T, r *testRegion) {
		voters := r.listFirstCellVoters()
		r.startStalledRebuilds(voters[3])
		r.requireAccepted(maintenance, voters[3])
		r.StopNodes(voters[3], voters[4])
		time.Sleep(time.Minute)
		require.NotContains(t, r.listFirstCellVoters(), voters[4])
	})
}

func TestCopyIsJudgedByItsProgress(t *testing.T) {
	const copyDuration = extendedRepairDelay + 6*time.Minute
	for name, isStalled := range map[string]bool{"advancing": false, "stalled": true} {
		t.Run(name, func(t *testing.T) {
			shape := topology{nodeCount: 3, rackCount: 3, cellCount: 1, copyDuration: copyDuration, replicaBytes: 1000}
			runInRegion(t, shape, func(t *testing.T, r *testRegion) {
				spare := r.addRunningNode("node-04", "rack-1")
				r.SetMachine(controltest.Machine{StallsCopies: isStalled}, spare.Name)
				require.NoError(t, r.registerNode(newRegistration(spare)))
				operation := r.requireAccepted(drain, "node-01")
				time.Sleep(stalledCopyTimeout + time.Minute)
				obstacles := strings.Join(r.findOperation(operation.Id).Obstacles, "; ")
				require.Equal(t, isStalled, strings.Contains(obstacles, "waits for its copy to node-04"), obstacles)

				time.Sleep(copyDuration - stalledCopyTimeout)
				require.Equal(t, !isStalled, r.findOperation(operation.Id).State == cellindexv1.Operation_SUCCEEDED)
				require.Equal(t, isStalled, r.Statistics().CopyCount > len(r.ListCells()), "a copy was restarted")
			})
		})
	}
}

func TestReplicaWithoutADestinationBlocksNoOtherRepairOfItsCell(t *testing.T) {
	runInRegion(t, topology{nodeCount: 9, rackCount: 3, cellCount: 12}, func(t *testing.T, r *testRegion) {
		r.SetMachine(controltest.Machine{IsDiskFull: true}, r.ListNodeNames("rack-1")...)
		r.StopNodes("node-05")
		time.Sleep(time.Minute)
		require.Zero(t, r.countReplicas("node-05"))
	})
}

func TestRefusedReplacementsAreReportedAndDelayNoOthers(t *testing.T) {
	runInRegion(t, rebuildTopology, func(t *testing.T, r *testRegion) {
		const reason = "the backup lacks an entry"
		isAffected := func(cell controltest.CellState) bool { return slices.Contains(listVoterNodes(cell), "node-04") }
		refusing := r.listCells(isAffected)[:minCopyLimit+1]
		for _, cell := range refusing {
			r.RefuseReplacements(routing.CellID(cell.CellId), grpcstatus.Error(codes.FailedPrecondition, reason))
		}
		operation := r.requireAccepted(drain, "node-04")
		time.Sleep(time.Minute)
		require.Equal(t, len(refusing), r.countReplicas("node-04"))
		require.Contains(t, r.findOperation(operation.Id).Obstacles, reason)

		for _, cell := range refusing {
			r.RefuseReplacements(routing.CellID(cell.CellId), nil)
		}
		r.waitForSuccess(operation)
	})
}
