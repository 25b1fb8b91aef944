package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/control/controltest"
	"github.com/vokara/cellindex/internal/control/status"
)

var (
	linearMachine    = controltest.Machine{CoreCount: 1, CoreSpeed: 1}
	fourNodeTopology = topology{nodeCount: 4, rackCount: 4, cellCount: 24, machine: linearMachine}
)

// fullCallRate is the rate at which the nodes of fourNodeTopology need all of their cores.
const fullCallRate = 12_000

func TestOperationsWarnIfTheRemainingNodesLackHeadroom(t *testing.T) {
	runInRegion(t, fourNodeTopology, func(t *testing.T, r *testRegion) {
		for _, utilization := range []float64{0.4, 0.8} {
			r.setCallRates(utilization*fullCallRate, nil)
			time.Sleep(30 * time.Second)
			plan, err := r.controller.PlanMaintenance(t.Context(), &cellindexv1.PlanMaintenanceRequest{})
			require.NoError(t, err)
			warnings := plan.HeadroomWarnings
			for _, kind := range []cellindexv1.Operation_Kind{cellindexv1.Operation_MAINTENANCE, drain} {
				request := r.newRequest(kind, "node-04")
				request.DryRun = true
				operation, err := r.controller.StartOperation(t.Context(), request)
				require.NoError(t, err)
				if operation.HeadroomWarning != "" {
					warnings = append(warnings, operation.HeadroomWarning)
				}
			}
			if utilization < 0.5 {
				require.Empty(t, warnings)
			} else {
				require.Len(t, warnings, len(plan.Waves)+2)
				require.Contains(t, warnings[0], "in wave 1, ")
			}
		}
	})
}

func TestReturningNodeGetsLeadersOnlyWhileItsCallsAreFast(t *testing.T) {
	runInRegion(t, fourNodeTopology, func(t *testing.T, r *testRegion) {
		const name = "node-04"
		countLeaders := func() int {
			isLed := func(cell controltest.CellState) bool { return cell.CellId > 0 && cell.Leader == name }
			return len(r.listCells(isLed))
		}
		r.setCallRates(fullCallRate, nil)
		time.Sleep(minLeadershipAge)
		r.StopNodes(name)
		// They have a third more leaders than the mean, which alone would cause no transfer.
		busyMachine := linearMachine
		busyMachine.ExcessDelay = 2 * status.OrdinaryExcessDelay
		r.SetMachine(busyMachine, "node-01", "node-02", "node-03")
		time.Sleep(5 * time.Second)
		r.startNodes(name)
		r.waitUntil(name+" leads a cell", func() bool { return countLeaders() > 0 })
		firstCount, coldMachine := countLeaders(), linearMachine
		coldMachine.ExcessDelay = 5 * status.OrdinaryExcessDelay
		r.SetMachine(coldMachine, name)
		time.Sleep(minLeadershipAge)
		require.Equal(t, firstCount, countLeaders())

		r.SetMachine(linearMachine, name)
		r.waitUntil(name+" leads further cells", func() bool { return countLeaders() > firstCount })
	})
}
