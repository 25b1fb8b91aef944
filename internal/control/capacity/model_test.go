package capacity

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/status"
)

func newReports(addressFormat string, nodeCount int) status.Reports {
	reports := status.Reports{}
	for index := range nodeCount {
		name := fmt.Sprint("node-", index)
		machine := &peerpb.MachineReport{CoreCount: 32, CoreSpeed: 1, MemoryBytes: 96 << 30}
		reports[name] = &peerpb.NodeReport{Name: name, Address: fmt.Sprintf(addressFormat, index+1), Machine: machine}
	}
	return reports
}

func TestNodesOfOneMachineHaveEqualCostsWhateverTheyMeasure(t *testing.T) {
	for addressFormat, expectedRatio := range map[string]float64{
		"127.0.0.%d:1": 1, "host:%d": 1, "host-%d:1": 6, // A factor of 2 for its speed, and of 3 for saturation.
	} {
		reports := newReports(addressFormat, 3)
		reports["node-0"].Machine.Utilization, reports["node-0"].Machine.CoreSpeed = 1, 0.5
		var model Model
		for hour := range int64(3) {
			model.Update(nil, reports, time.Unix(3600*hour, 0))
		}
		require.InDelta(t, expectedRatio, model.GetNodeCost("node-0")/model.GetNodeCost("node-1"), 0.001, addressFormat)
		require.Equal(t, expectedRatio != 1, model.HasSeveralMachines(), addressFormat)
	}
}

func TestUtilizationDoesNotDistinguishTheNodesOfASaturatedRegion(t *testing.T) {
	reports := newReports("host-%d:1", 3)
	for name, utilization := range map[string]float64{"node-0": 0.88, "node-1": 0.93, "node-2": 1} {
		reports[name].Machine.Utilization = utilization
	}
	var model Model
	for second := range int64(10) {
		model.Update(nil, reports, time.Unix(second, 0))
	}
	require.False(t, model.IsSaturated("node-2"))
	require.InEpsilon(t, model.GetNodeCost("node-0"), model.GetNodeCost("node-2"), 0.001)
}

func TestNodesOfOneMachineShareItsReplicaLimit(t *testing.T) {
	require.Equal(t, maxReplicasPerNode, GetReplicaLimits(newReports("host-%d:1", 8))["node-0"])
	require.Equal(t, 128, GetReplicaLimits(newReports("host:%d", 8))["node-0"])
}

func TestListingsCostMoreThanTheSameNumberOfGets(t *testing.T) {
	gets := &peerpb.CellLoad{ReadsPerSecond: 3600, ReadCores: 3600 * 10e-6}
	listings := &peerpb.CellLoad{ReadsPerSecond: 3600, ReadCores: 3600 * 900e-6}
	require.Greater(t, EstimateCellWork(listings).Leader, 10*EstimateCellWork(gets).Leader)
}

func TestSaturationNeedsSustainedUtilizationOrCallDelay(t *testing.T) {
	reports := newReports("host-%d:1", 3)
	reports["node-0"].Machine.Utilization, reports["node-1"].Machine.Utilization = 0.8, 0.95
	cell := &status.CellView{
		Status: &cellindexv1.CellStatus{},
		Leader: &peerpb.ReplicaReport{Status: &peerpb.ReplicaStatus{}},
	}
	for index, delay := range []time.Duration{10 * time.Millisecond, 10 * time.Millisecond, 50 * time.Millisecond} {
		member := &cellindexv1.CellReplicaStatus{Id: uint64(index), Node: fmt.Sprint("node-", index)}
		progress := &peerpb.MemberProgress{ReplicaId: member.Id, CallDelayNanoseconds: int64(delay)}
		cell.Status.Replicas = append(cell.Status.Replicas, member)
		cell.Leader.Status.Members = append(cell.Leader.Status.Members, progress)
	}
	var model Model
	for second := range int64(10) {
		model.Update([]*status.CellView{cell}, reports, time.Unix(second, 0))
		require.False(t, model.IsSaturated("node-0"))
		require.False(t, second == 0 && model.IsSaturated("node-1"))
	}
	require.True(t, model.IsSaturated("node-1"))
	require.True(t, model.IsSaturated("node-2"))
}

func TestListHotCells_OrdersByExcessAndDropsCooledCells(t *testing.T) {
	reports := newReports("host-%d:1", 9)
	var cells []*status.CellView
	for index, readCores := range []float64{3, 5, 4, 2, 0, 0, 0, 0, 0} {
		cells = append(cells, &status.CellView{
			ID:     routing.CellID(index + 1),
			Status: &cellindexv1.CellStatus{Voters: []string{fmt.Sprint("node-", index)}},
			Leader: &peerpb.ReplicaReport{Cell: &peerpb.CellReport{Load: &peerpb.CellLoad{ReadCores: readCores}}},
		})
	}
	var model Model
	model.Update(cells, reports, time.Unix(0, 0))
	require.Equal(t, []routing.CellID{2, 3, 1}, model.ListHotCells(cells))
	cells[2].Leader.Cell.Load.ReadCores = 0
	model.Update(cells, reports, time.Unix(1, 0))
	require.Equal(t, []routing.CellID{2, 1}, model.ListHotCells(cells))
}
