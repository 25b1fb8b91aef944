package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/control/status"
)

var threeRackTopology = topology{nodeCount: 9, rackCount: 3, cellCount: 6}

func (r *testRegion) listProblemCodes() (codes []string) {
	config := r.controller.config
	reports := status.CollectReports(r.t.Context(), config.Pool, config.Maps.Current())
	for _, problem := range status.Evaluate(config.Maps.Current(), reports).Problems {
		codes = append(codes, problem.Code)
	}
	return codes
}

func TestAdditionBeyondCapacityIsRefused(t *testing.T) {
	runInRegion(t, threeRackTopology, func(t *testing.T, r *testRegion) {
		request := r.newRequest(cellindexv1.Operation_ADD_CELLS)
		request.CellCount = 6000
		_, err := r.controller.StartOperation(t.Context(), request)
		r.requireRefusalWithoutEffect(request, err)
		require.ErrorContains(t, err, "would have 6006 cells")
	})
}

func TestPauseStopsAnAdditionAndCancelRemovesItsEmptyCells(t *testing.T) {
	runInRegion(t, threeRackTopology, func(t *testing.T, r *testRegion) {
		countCells := func() int { return len(r.controller.config.Maps.Current().DataCells()) }
		request := r.newRequest(cellindexv1.Operation_ADD_CELLS)
		request.CellCount = 5 * maxCreationsPerRound
		operation, err := r.controller.StartOperation(t.Context(), request)
		require.NoError(t, err)
		r.waitUntil("a cell is created", func() bool { return countCells() > r.cellCount })
		r.updateAutomation(&cellindexv1.Automation{Paused: new(true)})
		expected := countCells()
		time.Sleep(settleDuration)
		require.Equal(t, expected, countCells())

		r.cancelOperation(operation)
		r.updateAutomation(&cellindexv1.Automation{Paused: new(false)})
		time.Sleep(settleDuration)
		require.Equal(t, r.cellCount, countCells())
	})
}

func TestDrainsOfOverFortyPercentWithinAnHourNeedTheirCount(t *testing.T) {
	runInRegion(t, threeRackTopology, func(t *testing.T, r *testRegion) {
		r.cancelOperation(r.requireAccepted(drain, "node-01"))
		r.waitForSuccess(r.requireAccepted(drain, "node-04", "node-05", "node-06"))
		r.waitForSuccess(r.requireAccepted(removal, "node-04"))
		require.NotContains(t, r.listProblemCodes(), "isolation_lost")
		r.replaceLeader()
		_, refusal := r.requireRefused(removal, "node-07")
		require.EqualValues(t, 4, refusal.RequiredConfirmedCount)

		request := r.newRequest(drain, "node-07", "node-08", "node-09")
		request.ConfirmedCount = 1000
		operation, err := r.startConfirmed(request)
		require.NoError(t, err)
		require.EqualValues(t, 6, request.ConfirmedCount)
		require.EqualValues(t, 3, operation.ExposureAfter.NodeCount)
		require.Less(t, operation.ExposureBefore.BucketFraction, 0.6)
		require.InDelta(t, 1, operation.ExposureAfter.BucketFraction, 0.001)

		r.waitForSuccess(operation)
		require.Contains(t, r.listProblemCodes(), "isolation_lost")
		r.updateAutomation(&cellindexv1.Automation{AcceptExposure: true})
		require.NotContains(t, r.listProblemCodes(), "isolation_lost")
	})
}

func TestDrainOfAnEarlierHourDoesNotCount(t *testing.T) {
	r := newMoveLeader(t).region
	r.state.ExcludedNodes = []string{"node-1"}
	for age, expected := range map[time.Duration]bool{withdrawalWindow / 2: true, 2 * withdrawalWindow: false} {
		r.state.Withdrawals = []*peerpb.Withdrawal{{Time: time.Now().Add(-age).Unix(), Nodes: r.state.ExcludedNodes}}
		require.Equal(t, expected, describeNodeWithdrawal(r, []string{"node-2"}).needsConfirmation(), age)
	}
}

func TestRemovalOfMostCellsNeedsTheirCount(t *testing.T) {
	runInRegion(t, threeRackTopology, func(t *testing.T, r *testRegion) {
		request := r.newRequest(cellindexv1.Operation_REMOVE_CELLS)
		request.Cells = []string{"cell-001", "cell-002", "cell-003", "cell-004", "cell-005"}
		_, err := r.controller.StartOperation(t.Context(), request)
		refusal := r.requireRefusalWithoutEffect(request, err)
		require.EqualValues(t, 5, refusal.RequiredConfirmedCount)
		require.InDelta(t, 1.0/6, refusal.ExposureBefore.BucketFraction, 0.001)
		require.InDelta(t, 1, refusal.ExposureAfter.BucketFraction, 0.001)
		_, err = r.startConfirmed(request)
		require.NoError(t, err)
	})
}
