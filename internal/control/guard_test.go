package control

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/control/controltest"
)

var smallTopology = topology{nodeCount: 8, rackCount: 4, cellCount: 4}

func TestRefusalNamesCellsVotersAndSafeSubset(t *testing.T) {
	runInRegion(t, topology{nodeCount: 3, rackCount: 3, cellCount: 1}, func(t *testing.T, r *testRegion) {
		message, refusal := r.requireRefused(maintenance, "node-01", "node-02")
		require.Equal(t, "2 of 2 cells would be left without a majority", message)
		require.Equal(t, []string{"control", "cell-001"}, []string{refusal.Cells[0].Cell, refusal.Cells[1].Cell})
		require.Equal(t, []string{"node-01"}, refusal.SafeNodes)

		r.StopNodes("node-03")
		_, refusal = r.requireRefused(maintenance, "node-01")
		require.Equal(t, []string{"node-01", "node-02"}, refusal.Cells[0].HealthyVoters)
		require.Equal(t, []string{"node-03 (unreachable)"}, refusal.Cells[0].UnavailableVoters)
		require.Empty(t, refusal.SafeNodes)
		r.requireAccepted(maintenance, "node-03")
	})
}

func TestUnknownNameFailsTheWholeRequest(t *testing.T) {
	runInRegion(t, smallTopology, func(t *testing.T, r *testRegion) {
		for _, selector := range []*cellindexv1.NodeSelector{
			{Nodes: []string{"node-01", "node-99"}},
			{Nodes: []string{"node-01"}, Racks: []string{"rack-9"}},
		} {
			_, err := r.controller.StartOperation(
				t.Context(), &cellindexv1.StartOperationRequest{Id: "id", Kind: maintenance, Selector: selector},
			)
			require.Equal(t, codes.NotFound, grpcstatus.Code(err))
		}
		require.Empty(t, r.listCells(hasPermits))
	})
}

func TestRepeatedIDReturnsItsOperationOnlyForTheSameNodes(t *testing.T) {
	runInRegion(t, smallTopology, func(t *testing.T, r *testRegion) {
		request := r.newRequest(maintenance, "node-01")
		expected, err := r.controller.StartOperation(t.Context(), request)
		require.NoError(t, err)
		r.replaceLeader()
		actual, err := r.controller.StartOperation(t.Context(), request)
		require.NoError(t, err)
		require.True(t, expected.EqualVT(actual))

		request.Selector.Racks = []string{"rack-2"}
		_, err = r.controller.StartOperation(t.Context(), request)
		require.Equal(t, codes.AlreadyExists, grpcstatus.Code(err))
	})
}

func TestReservationSurvivesLeaderAndRepairDelay(t *testing.T) {
	runInRegion(t, smallTopology, func(t *testing.T, r *testRegion) {
		voters := r.listFirstCellVoters()
		r.requireAccepted(maintenance, voters[0])
		r.replaceLeader()
		r.requireRefused(maintenance, voters[1])
		r.requireRefused(removal, voters[1])
		r.requireRefused(drain, voters[1])

		r.StopNodes(voters[0])
		time.Sleep(settleDuration)
		// The repair delay starts at the release, so a node that is still starting keeps its replicas.
		r.releaseNodes(maintenance, voters[0])
		time.Sleep(testRepairDelay / 3)
		r.startNodes(voters[0])
		time.Sleep(settleDuration)
		require.Zero(t, r.Statistics().CopyCount)
		require.Empty(t, r.listCells(hasPermits))
		r.requireAccepted(maintenance, voters[1])
	})
}

func TestReservedNodeLeadsNoDataCellWhenTheCommandReturns(t *testing.T) {
	runInRegion(t, smallTopology, func(t *testing.T, r *testRegion) {
		reserved := r.ListCells()[1].Leader
		r.requireAccepted(maintenance, reserved)
		for _, cell := range r.ListCells()[1:] {
			require.NotEqual(t, reserved, cell.Leader)
		}
	})
}

func TestPermitsOfUncommittedOperationAreReleased(t *testing.T) {
	runInRegion(t, smallTopology, func(t *testing.T, r *testRegion) {
		r.log.dropsWrites.Store(true)
		_, err := r.controller.StartOperation(t.Context(), r.newRequest(maintenance, "node-01"))
		require.ErrorIs(t, err, cellindexv1.Error_NOT_LEADER)
		require.NotEmpty(t, r.listCells(hasPermits))

		r.log.dropsWrites.Store(false)
		r.replaceLeader()
		r.waitUntil("no cell has a permit", func() bool { return len(r.listCells(hasPermits)) == 0 })
	})
}

func TestPendingCellIsNotCreatedOnReservedOrFailedNodes(t *testing.T) {
	runInRegion(t, topology{nodeCount: 18, rackCount: 6, cellCount: 1}, func(t *testing.T, r *testRegion) {
		request := &cellindexv1.StartOperationRequest{
			Id:        "addition",
			Kind:      cellindexv1.Operation_ADD_CELLS,
			CellCount: 1,
		}
		_, err := r.controller.StartOperation(t.Context(), request)
		require.NoError(t, err)
		published, err := r.controller.loadSnapshot()
		require.NoError(t, err)
		planned := published.state.PendingCells[0].Nodes
		r.requireAccepted(maintenance, planned[0])
		r.StopNodes(planned[1])

		r.waitUntil("the cell exists", func() bool { return len(r.ListCells()) == 3 })
		actual := listVoterNodes(r.ListCells()[2])
		require.NotContains(t, actual, planned[0])
		require.NotContains(t, actual, planned[1])
		r.waitUntil("the operation names it", func() bool { return r.findOperation(request.Id).Cells[0] == "cell-003" })
	})
}

func TestRefusedPlanNamesOnlyDegradedCells(t *testing.T) {
	runInRegion(t, topology{nodeCount: 6, rackCount: 3, cellCount: 8}, func(t *testing.T, r *testRegion) {
		r.requireAccepted(maintenance, "node-06")
		_, err := r.controller.PlanMaintenance(t.Context(), nil)
		refusal := r.requireRefusalWithoutEffect(r.newRequest(maintenance), err)
		require.NotEmpty(t, refusal.Cells)
		for _, cell := range refusal.Cells {
			require.NotEmpty(t, cell.UnavailableVoters, cell.Cell)
		}
	})
}

func TestEveryPlannedWaveIsAccepted(t *testing.T) {
	runInRegion(t, topology{nodeCount: 12, rackCount: 4, cellCount: 12}, func(t *testing.T, r *testRegion) {
		plan, err := r.controller.PlanMaintenance(t.Context(), nil)
		require.NoError(t, err)
		require.Len(t, plan.Waves[0].Nodes, 1)
		require.LessOrEqual(t, len(plan.Waves), 1+r.rackCount)
		var actual []string
		for _, wave := range plan.Waves {
			r.requireAccepted(maintenance, wave.Nodes...)
			r.releaseNodes(maintenance, wave.Nodes...)
			actual = append(actual, wave.Nodes...)
		}
		require.Equal(t, r.ListNodeNames(), slices.Sorted(slices.Values(actual)))
	})
}

func TestNoOperatorReleasesTheReservationOfAnother(t *testing.T) {
	runInRegion(t, smallTopology, func(t *testing.T, r *testRegion) {
		first := r.newRequest(maintenance, "node-05")
		first.Id = "OPS-1"
		_, err := r.controller.StartOperation(t.Context(), first)
		require.NoError(t, err)
		message, _ := r.requireRefused(maintenance, r.ListNodeNames("rack-1")...)
		require.Equal(t, first.Id+" has already reserved node-05", message)

		release := &cellindexv1.ReleaseNodesRequest{Kind: maintenance, Selector: first.Selector}
		_, err = r.controller.ReleaseNodes(t.Context(), release)
		require.ErrorContains(t, err, "node-05 is reserved by OPS-1; if that is yours")
		release.OperationId = first.Id
		_, err = r.controller.ReleaseNodes(t.Context(), release)
		require.NoError(t, err)
		_, err = r.controller.StartOperation(t.Context(), first)
		require.ErrorContains(t, err, "has ended")

		second := r.requireAccepted(maintenance, "node-05")
		_, err = r.controller.ReleaseNodes(t.Context(), release)
		require.ErrorContains(t, err, "node-05 is reserved by "+second.Id)
		r.cancelOperation(second)

		r.updateAutomation(&cellindexv1.Automation{Paused: new(true)})
		firstRemoval, secondRemoval := r.requireAccepted(removal, "node-05"), r.requireAccepted(removal, "node-05")
		release.Kind, release.OperationId = removal, ""
		_, err = r.controller.ReleaseNodes(t.Context(), release)
		require.ErrorContains(t, err, "node-05 is reserved by both")
		r.cancelOperation(secondRemoval)
		require.Len(t, r.listCells(hasPermits), r.countReplicas("node-05"))
		r.cancelOperation(firstRemoval)
		require.Empty(t, r.listCells(hasPermits))
	})
}

func TestRackSelectorMatchesEverySpelling(t *testing.T) {
	runInRegion(t, smallTopology, func(t *testing.T, r *testRegion) {
		require.NoError(t, r.registerNode(newRegistration(r.addRunningNode("node-09", "Rack-01"))))
		request := r.newRequest(maintenance)
		request.Selector.Racks = []string{"rack-1"}
		operation, err := r.controller.StartOperation(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, []string{"node-01", "node-05", "node-09"}, operation.Nodes)
	})
}

func TestFullVoterCountsAsUnavailableAndIsReplaced(t *testing.T) {
	runInRegion(t, smallTopology, func(t *testing.T, r *testRegion) {
		voters := r.listFirstCellVoters()
		r.SetMachine(controltest.Machine{IsDiskFull: true}, voters[1])
		r.requireRefused(maintenance, voters[2])
		r.waitUntilEmpty(voters[1])

		r.SetMachine(controltest.Machine{IsDiskFull: true}, r.ListNodeNames()...)
		expected := r.Statistics().CopyCount
		time.Sleep(settleDuration)
		require.Equal(t, expected, r.Statistics().CopyCount)
		r.requireAccepted(maintenance, voters[2])
	})
}

func TestAmbiguousReleaseWithoutAnIDIsRefused(t *testing.T) {
	runInRegion(t, smallTopology, func(t *testing.T, r *testRegion) {
		requireReleaseNeedsID := func(reservation *cellindexv1.Operation) {
			selector := &cellindexv1.NodeSelector{Nodes: reservation.Nodes}
			release := &cellindexv1.ReleaseNodesRequest{Kind: maintenance, Selector: selector}
			r.replaceLeader()
			_, err := r.controller.ReleaseNodes(t.Context(), release)
			require.ErrorContains(t, err, "is reserved by "+reservation.Id)
			release.OperationId = reservation.Id
			_, err = r.controller.ReleaseNodes(t.Context(), release)
			require.NoError(t, err)
		}
		r.requireAccepted(maintenance, "node-01", "node-05")
		r.releaseNodes(maintenance, "node-01")
		r.releaseNodes(maintenance, "node-01", "node-05")
		requireReleaseNeedsID(r.requireAccepted(maintenance, "node-05"))

		contended := r.requireAccepted(maintenance, "node-06")
		r.requireRefused(maintenance, "node-06")
		requireReleaseNeedsID(contended)
	})
}

func TestLeaderMayNotStopWhileItsFollowersCannotReachEachOther(t *testing.T) {
	runInRegion(t, topology{nodeCount: 6, rackCount: 3, cellCount: 1}, func(t *testing.T, r *testRegion) {
		r.updateAutomation(&cellindexv1.Automation{Paused: new(true)})
		leader := r.ListCells()[1].Leader
		followers := subtract(r.listFirstCellVoters(), []string{leader})
		r.SetMachine(controltest.Machine{UnreachablePeers: followers[1:]}, followers[0])
		for _, kind := range []cellindexv1.Operation_Kind{maintenance, removal} {
			message, _ := r.requireRefused(kind, leader)
			require.Contains(t, message, "cannot reach each other")
		}
		r.SetMachine(controltest.Machine{}, followers[0])
		r.requireAccepted(maintenance, leader)
	})
}
