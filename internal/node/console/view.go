package console

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/status"
)

const (
	// maxRowCount limits each table, so that the page stays short with 1,000 nodes.
	maxRowCount = 10
	// maxLargeTileCount is the number of cells or nodes above which tiles shrink.
	maxLargeTileCount = 300
	loadLevelCount    = 4
)

// view is the input of the page template.
type view struct {
	*cellindexv1.RegionStatus

	Time                                 time.Time
	IsLarge                              bool
	ServingCellCount, ReachableNodeCount int
	CallsPerSecond                       float64
	ObjectCount                          int64

	ShownProblems      []*cellindexv1.Problem
	ShownActivities    []Activity
	ActivityCount      int
	BusiestCells       []*cellindexv1.CellStatus
	BusiestBuckets     []bucketRow
	Racks              []rackRow
	peakCallsPerSecond float64
}

type bucketRow struct {
	*peerpb.BucketLoad
	Cell routing.CellID
}

type rackRow struct {
	Name  string
	Nodes []*cellindexv1.NodeStatus
}

func newView(snapshot Snapshot) *view {
	region := snapshot.Status
	v := &view{
		RegionStatus:   region,
		Time:           time.Now().UTC(),
		IsLarge:        max(len(region.Cells), len(region.Nodes)) > maxLargeTileCount,
		ShownProblems:  limitRows(region.Problems),
		BusiestBuckets: listBusiestBuckets(snapshot),
		Racks:          groupByRack(region.Nodes),
		BusiestCells: limitRows(slices.SortedStableFunc(slices.Values(region.Cells), func(a, b *cellindexv1.CellStatus) int {
			return cmp.Compare(b.CallsPerSecond, a.CallsPerSecond)
		})),
	}
	activities := slices.Concat(snapshot.Operations, listReplicaActivities(snapshot))
	v.ShownActivities, v.ActivityCount = limitRows(activities), len(activities)
	for _, cell := range region.Cells {
		if cell.Serving {
			v.ServingCellCount++
		}
		v.CallsPerSecond += cell.CallsPerSecond
		v.ObjectCount += cell.ObjectCount
		v.peakCallsPerSecond = max(v.peakCallsPerSecond, cell.CallsPerSecond)
	}
	for _, node := range region.Nodes {
		if node.Reachable {
			v.ReachableNodeCount++
		}
	}
	return v
}

// ClassifyLoad returns the shade of a cell's tile, relative to the busiest cell.
func (v *view) ClassifyLoad(cell *cellindexv1.CellStatus) int {
	return int(loadLevelCount * cell.CallsPerSecond / (v.peakCallsPerSecond + 1))
}

func limitRows[Row any](rows []Row) []Row { return rows[:min(len(rows), maxRowCount)] }

func groupByRack(nodes []*cellindexv1.NodeStatus) (racks []rackRow) {
	nodesByRack := map[string][]*cellindexv1.NodeStatus{}
	for _, node := range nodes {
		nodesByRack[node.Rack] = append(nodesByRack[node.Rack], node)
	}
	// Ordering by length first puts rack-2 before rack-10.
	compareNames := func(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) }
	for _, name := range slices.SortedFunc(maps.Keys(nodesByRack), compareNames) {
		racks = append(racks, rackRow{name, nodesByRack[name]})
	}
	return racks
}

func listBusiestBuckets(snapshot Snapshot) (rows []bucketRow) {
	for _, node := range snapshot.Reports {
		for _, replica := range node.Replicas {
			for _, bucket := range replica.Cell.GetLoad().GetBusiestBuckets() {
				rows = append(rows, bucketRow{bucket, routing.CellID(replica.CellId)})
			}
		}
	}
	slices.SortFunc(rows, func(a, b bucketRow) int {
		return cmp.Compare(b.ReadsPerSecond+b.WritesPerSecond, a.ReadsPerSecond+a.WritesPerSecond)
	})
	return limitRows(rows)
}

// listReplicaActivities returns the replicas that are recovering or being replaced.
func listReplicaActivities(snapshot Snapshot) (activities []Activity) {
	for _, name := range slices.Sorted(maps.Keys(snapshot.Reports)) {
		for _, replica := range snapshot.Reports[name].Replicas {
			cell, descriptor := routing.CellID(replica.CellId), replica.Status.GetCell()
			if replica.State != peerpb.ReplicaReport_RUNNING {
				state := status.FormatEnum(replica.State) + " " + replica.Detail
				activities = append(activities, Activity{Kind: "recovery", Subject: fmt.Sprintf("%s on %s", cell, name), State: state})
			} else if replica.Status.GetServing() && descriptor.GetReplacement() != nil {
				activities = append(activities, describeReplacement(cell, descriptor))
			}
		}
	}
	return activities
}

func describeReplacement(cell routing.CellID, descriptor *peerpb.CellDescriptor) Activity {
	activity := Activity{Kind: "replacement", Subject: cell.String()}
	for _, member := range descriptor.Members {
		if member.ReplicaId == descriptor.Replacement.NewReplicaId {
			activity.State = fmt.Sprintf("new replica on %s is %s", member.Node, status.FormatEnum(member.Role))
		}
	}
	return activity
}
