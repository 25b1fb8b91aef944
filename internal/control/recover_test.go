package control

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/controltest"
	"github.com/vokara/cellindex/internal/control/recovery"
)

func TestRecoveredControlCellFencesCellsAndImportsPermits(t *testing.T) {
	runInRegion(
		t,
		topology{nodeCount: 15, rackCount: 5, cellCount: 3, replicaCount: 5},
		func(t *testing.T, r *testRegion) {
			request := &cellindexv1.RecoverControlRequest{}
			_, err := r.controller.RecoverControl(t.Context(), request)
			require.ErrorContains(t, err, "5 of the control cell's 5 voters are intact")
			expected := r.requireAccepted(maintenance, "node-15")

			minority := r.ListNodeNames("rack-1", "rack-2", "rack-3")
			r.StopNodes(minority...)
			_, err = r.controller.RecoverControl(t.Context(), request)
			require.ErrorContains(t, err, "4 of the 10 other nodes are reachable")

			r.startNodes(minority[MinReplicaCount:]...)
			var recovery *cellindexv1.ControlRecovery
			r.waitUntil("a dry run finds the reservation", func() bool {
				recovery, _ = r.controller.RecoverControl(t.Context(), &cellindexv1.RecoverControlRequest{DryRun: true})
				return recovery.GetReservationCount() == 1
			})
			require.Equal(t, minority[:MinReplicaCount], recovery.UnreachableNodes)
			request.StoppedNodes = recovery.UnreachableNodes[1:]
			_, err = r.controller.RecoverControl(t.Context(), request)
			require.ErrorContains(t, err, "no node can reach "+minority[0]+".")
			require.Zero(t, r.controller.config.Fences.GetIncarnation(routing.ControlCell))

			request.StoppedNodes = recovery.UnreachableNodes
			recovery, err = r.controller.RecoverControl(t.Context(), request)
			require.NoError(t, err)
			require.EqualValues(t, 2, recovery.ControlEpoch)

			r.bootstrapLeader()
			require.Equal(t, expected.Nodes, r.findOperation(expected.Id).GetNodes())
			r.waitUntilEmpty(minority[:MinReplicaCount]...)
			require.Empty(t, r.listCells(func(cell controltest.CellState) bool { return cell.ControlEpoch != 2 }))
			require.Len(t, r.listFirstCellVoters(), 5)
			require.Len(t, r.ListCells()[0].ListVoters(), 5)
		},
	)
}

func TestRecoveredControlCellKeepsSettingsAndDrains(t *testing.T) {
	runInRegion(t, topology{nodeCount: 12, rackCount: 3, cellCount: 8}, func(t *testing.T, r *testRegion) {
		r.requireAccepted(drain, "node-11")
		r.waitUntilEmpty("node-11")
		r.updateAutomation(&cellindexv1.Automation{Paused: new(true), MaxCellRecordCount: 7})
		pausedDrain := r.requireAccepted(drain, "node-12")
		r.StopNodes("node-01", "node-02")

		recovery, err := r.controller.RecoverControl(t.Context(),
			&cellindexv1.RecoverControlRequest{StoppedNodes: []string{"node-01", "node-02"}})
		require.NoError(t, err)
		require.False(t, recovery.SettingsLost)
		require.True(t, recovery.Automation.GetPaused())
		require.EqualValues(t, 7, recovery.Automation.MaxCellRecordCount)

		r.bootstrapLeader()
		r.startNodes("node-01", "node-02")
		time.Sleep(settleDuration)
		require.Equal(t, []string{"automation is paused"}, r.findOperation(pausedDrain.Id).GetObstacles())
		require.NotZero(t, r.DescribeNode("node-12").ReplicaCount)

		r.updateAutomation(&cellindexv1.Automation{Paused: new(false)})
		r.waitUntilEmpty("node-12")
		time.Sleep(settleDuration)
		require.Zero(t, r.DescribeNode("node-11").ReplicaCount, "a drained node receives no replica")
	})
}

func TestStalePermitDoesNotReturnAReleasedNodeToItsRemoval(t *testing.T) {
	runInRegion(t, topology{nodeCount: 12, rackCount: 3, cellCount: 4}, func(t *testing.T, r *testRegion) {
		r.updateAutomation(&cellindexv1.Automation{Paused: new(true)})
		operation := r.requireAccepted(removal, "node-07", "node-10")
		var peers []string
		for _, cell := range r.ListCells() {
			if voters := listVoterNodes(cell); slices.Contains(voters, "node-07") {
				peers = union(peers, subtract(voters, operation.Nodes))
			}
		}
		r.StopNodes(peers...)
		r.releaseNodes(removal, "node-07")
		r.startNodes(peers...)
		r.StopNodes("node-01", "node-02")
		// The leader loses its leadership before it can release the permit.
		r.log.dropsWrites.Store(true)
		_, err := r.controller.UpdateAutomation(t.Context(), &cellindexv1.Automation{Paused: new(false)})
		require.Error(t, err)
		time.Sleep(settleDuration)

		recovery, err := r.controller.RecoverControl(t.Context(),
			&cellindexv1.RecoverControlRequest{StoppedNodes: []string{"node-01", "node-02"}})
		require.NoError(t, err)
		require.Len(t, recovery.Operations, 1)
		require.Equal(t, []string{"node-10"}, recovery.Operations[0].Nodes)
	})
}

func TestLostCellDoesNotStartOnANodeThatWasReservedSinceItsPlan(t *testing.T) {
	runInRegion(t, smallTopology, func(t *testing.T, r *testRegion) {
		voters, err := runCommand(t.Context(), r.controller, func(ctx context.Context, l *leader) (*[]string, error) {
			planned, err := l.placeLostCell(ctx, 1)
			return &planned, err
		})
		require.NoError(t, err)
		r.requireAccepted(maintenance, (*voters)[0])
		restart := &recovery.Restart{Summary: &cellindexv1.CellRecoveryPlan{Voters: *voters}}
		_, err = runCommand(t.Context(), r.controller, func(ctx context.Context, l *leader) (*recovery.Restart, error) {
			return restart, l.startIncarnation(ctx, 1, restart, nil)
		})
		require.ErrorContains(t, err, "a planned node has become reserved")
		require.EqualValues(t, 1, r.ListCells()[1].Incarnation)
	})
}
