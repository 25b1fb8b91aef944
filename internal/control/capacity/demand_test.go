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

// newLedCells returns cells whose IDs count from 1, each on its own node.
func newLedCells(works ...float64) (cells []*status.CellView) {
	for index, work := range works {
		node := fmt.Sprint("node-", index)
		cells = append(cells, &status.CellView{
			ID:     routing.CellID(index + 1),
			Status: &cellindexv1.CellStatus{Leader: node, Voters: []string{node}},
			Leader: &peerpb.ReplicaReport{Cell: &peerpb.CellReport{Load: &peerpb.CellLoad{ReadCores: work}}},
		})
	}
	return cells
}

func TestDemand(t *testing.T) {
	const overload = 200 * time.Millisecond
	steady := []float64{1, 1, 1}
	for name, test := range map[string]struct {
		addressFormat                 string
		works                         []float64
		utilization, otherUtilization float64
		excessDelay, otherExcessDelay time.Duration
		expected                      Demand
	}{
		"half busy":               {"host-%d:1", steady, 0.45, 0, 0, 0, Demand{0.5, 1}},
		"every node is busy":      {"host-%d:1", steady, 0.99, 0.99, 0, 0, Demand{1, 1}},
		"more cores than it uses": {"host-%d:1", steady, 0.2, 0, 30 * time.Millisecond, 0, Demand{1, 1}},
		"overloaded":              {"host-%d:1", steady, 1, 0, overload, 0, Demand{2, 2}},
		"every disk is slow":      {"host-%d:1", steady, 0.45, 0, overload, overload, Demand{0.5, 1}},
		"rising":                  {"host-%d:1", []float64{0.6, 0.8, 1}, 0.45, 0, 0, 0, Demand{1.5, 1}},
		"one step":                {"host-%d:1", []float64{0.2, 0.2, 1}, 0.45, 0, 0, 0, Demand{0.5, 1}},
		"shared machine":          {"host:%d", []float64{0.6, 0.8, 1}, 0.99, 0.99, overload, 0, Demand{0, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			reports := newReports(test.addressFormat, 3)
			for _, report := range reports {
				report.Machine.Utilization = test.otherUtilization
				report.ExcessDelayNanoseconds = int64(test.otherExcessDelay)
			}
			leader := reports["node-0"]
			leader.Machine.Utilization, leader.ExcessDelayNanoseconds = test.utilization, int64(test.excessDelay)
			var model Model
			// A cell measures its load in every other round.
			for second := range 2 * len(test.works) {
				model.Update(newLedCells(test.works[second/2], 0, 0), reports, time.Unix(int64(second), 0))
			}
			require.InDelta(t, test.expected.Level, model.GetDemand(1).Level, 0.01)
			require.InDelta(t, test.expected.HiddenFactor, model.GetDemand(1).HiddenFactor, 0.01)
		})
	}
}

func TestScaleWorkLimit_OmitsTheBucketsOwnPartitions(t *testing.T) {
	var model Model
	cells := newLedCells(4, 4, 4, 0)
	model.Update(cells, newReports("host-%d:1", 4), time.Unix(0, 0))
	limit := model.GetWorkLimit("node-0")
	require.Greater(t, limit, 4.0)
	scaleLimit := func(bucketWork float64) float64 {
		return model.ScaleWorkLimit(limit, "node-0", cells, func(*status.CellView) float64 { return bucketWork })
	}
	require.InDelta(t, limit, scaleLimit(0), 0)
	require.Less(t, scaleLimit(4), 4.0)
}
