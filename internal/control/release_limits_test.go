package control

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/status"
)

var smallRegion = topology{nodeCount: 3, rackCount: 3, cellCount: 1}

// countingLog counts the entries of a replicatedLog.
type countingLog struct {
	replicatedLog
	entryCount int
}

func (l *countingLog) Execute(ctx context.Context, function func(kv.Transaction) error) error {
	l.entryCount++
	return l.replicatedLog.Execute(ctx, function)
}

// observeRequests returns a region in which each of cellCount leaders requests cellTime.
func (r *testRegion) observeRequests(cellCount int, incarnation uint64, cellTime int64) *region {
	observed := newRegion(r.controller.config, &countingLog{replicatedLog: r.log})
	observed.routingMap, observed.cells = r.controller.config.Maps.Current(), []*status.CellView{{}}
	for index := range cellCount {
		report := &peerpb.CellReport{ReleaseLimit: &peerpb.ReleaseLimitStatus{RequestedCellTime: &cellTime}}
		observed.cells = append(observed.cells, &status.CellView{
			ID: routing.CellID(index + 1), Status: &cellindexv1.CellStatus{},
			Leader: &peerpb.ReplicaReport{Incarnation: incarnation, Cell: report},
		})
	}
	return observed
}

// closeLimit returns the incarnation and the limit in the record of cell id.
func (r *testRegion) closeLimit(id uint32, minIncarnation uint64) [2]int64 {
	record, err := r.controller.CloseReleaseLimit(r.t.Context(),
		&peerpb.CloseReleaseLimitRequest{CellId: id, MinIncarnation: minIncarnation})
	require.NoError(r.t, err)
	require.EqualValues(r.t, routing.FirstControlEpoch, record.ControlEpoch)
	return [2]int64{int64(record.Incarnation), record.CellTime}
}

func TestClosedIncarnationGetsNoFurtherLimit(t *testing.T) {
	runInRegion(t, smallRegion, func(t *testing.T, r *testRegion) {
		requestLimit := func(incarnation uint64, cellTime int64) [2]int64 {
			require.NoError(t, r.observeRequests(1, incarnation, cellTime).grantReleaseLimits(t.Context()))
			return r.closeLimit(1, 0)
		}
		require.Equal(t, [2]int64{1, -5}, requestLimit(1, -5))
		require.Equal(t, [2]int64{1, 20}, requestLimit(1, 20))
		require.Equal(t, [2]int64{1, 20}, requestLimit(1, 10), "a new leader can request less")

		require.Equal(t, [2]int64{1, 20}, r.closeLimit(1, 2))
		r.replaceLeader()
		require.Equal(t, [2]int64{1, 20}, requestLimit(1, 30))
		require.Equal(t, [2]int64{3, 15}, requestLimit(3, 15))
		require.Equal(t, [2]int64{3, 15}, requestLimit(2, 40))
	})
}

func TestControlCellWithoutMostNodesGrantsNoLimit(t *testing.T) {
	runInRegion(t, smallRegion, func(t *testing.T, r *testRegion) {
		observed := r.observeRequests(1, 1, 20)
		observed.mapQuorumErr = errors.New("most nodes are silent")
		require.NoError(t, observed.grantReleaseLimits(t.Context()))
		require.Zero(t, r.closeLimit(1, 0))
	})
}

func TestCellWithoutTheLatestHandoverGetsNoLimit(t *testing.T) {
	runInRegion(t, smallRegion, func(t *testing.T, r *testRegion) {
		observed := r.observeRequests(2, 1, 20)
		settings := &cellindexv1.RetentionSettings{Handovers: &cellindexv1.Handovers{Epoch: 1}}
		observed.state, observed.cells[2].Leader.Cell.Retention = &peerpb.ControlState{Retention: settings}, settings
		require.NoError(t, observed.grantReleaseLimits(t.Context()))
		require.Zero(t, r.closeLimit(1, 0))
		require.Equal(t, [2]int64{1, 20}, r.closeLimit(2, 0))
	})
}

func TestLimitsOfTheLargestRegionTakeOneEntry(t *testing.T) {
	runInRegion(t, smallRegion, func(t *testing.T, r *testRegion) {
		const cellCount = 8192
		observed := r.observeRequests(cellCount, 1, 20)
		require.NoError(t, observed.grantReleaseLimits(t.Context()))
		require.Equal(t, 1, observed.log.(*countingLog).entryCount)
		require.Equal(t, [2]int64{1, 20}, r.closeLimit(cellCount, 0))
	})
}

func TestCellWithPausedGarbageLearnsThatTheRegionIsUpgraded(t *testing.T) {
	runInRegion(t, smallRegion, func(t *testing.T, r *testRegion) {
		observed := r.observeRequests(2, 1, 0)
		var limits []*peerpb.ReleaseLimit
		for _, dataCell := range observed.listDataCells() {
			limits = append(limits, &peerpb.ReleaseLimit{ControlEpoch: observed.controlEpoch()})
			dataCell.Leader.Cell.ReleaseLimit = &peerpb.ReleaseLimitStatus{Committed: limits[len(limits)-1]}
		}
		countEntries := func() int {
			require.NoError(t, observed.grantReleaseLimits(t.Context()))
			return observed.log.(*countingLog).entryCount
		}
		limits[0].IsRegionUpgraded = true
		require.Equal(t, 1, countEntries())
		limits[1].IsRegionUpgraded = true
		require.Equal(t, 1, countEntries())
	})
}
