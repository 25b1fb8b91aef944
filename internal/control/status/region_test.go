package status

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/routing/routingtest"
)

func formatNodeName(index int) string { return fmt.Sprint("node-", index) }

// newTestMap puts cell N on nodes 3N to 3N+2, and node N in rack N mod 3.
func newTestMap(t testing.TB, nodeCount, dataCellCount int) *routing.Map {
	hasher := routingtest.NewHasher(t, 2)
	config := routing.MapConfig{RegionID: "east", Hasher: hasher, Routes: routing.InitialRoutes(dataCellCount)}
	for i := range nodeCount {
		config.Nodes = append(config.Nodes, routing.Node{
			Name:    formatNodeName(i),
			Rack:    fmt.Sprint("rack-", i%3),
			Address: fmt.Sprint("host:", i),
		})
	}
	for id := range dataCellCount + 1 {
		cell := routing.Cell{ID: routing.CellID(id)}
		for i := range 3 {
			cell.Nodes = append(cell.Nodes, formatNodeName((3*id+i)%nodeCount))
		}
		config.Cells = append(config.Cells, cell)
	}
	routingMap, err := routing.NewMap(config)
	require.NoError(t, err)
	return routingMap
}

// newTestReports makes the first live node of each cell report that it leads.
func newTestReports(routingMap *routing.Map, deadNodes ...string) Reports {
	reports := Reports{}
	for _, node := range routingMap.Nodes() {
		if !slices.Contains(deadNodes, node.Name) {
			reports[node.Name] = &peerpb.NodeReport{Name: node.Name}
		}
	}
	for _, cell := range routingMap.Cells() {
		descriptor := &peerpb.CellDescriptor{CellId: uint32(cell.ID), Incarnation: 1, Version: 1}
		var progress []*peerpb.MemberProgress
		for i, node := range cell.Nodes {
			descriptor.Members = append(descriptor.Members, &peerpb.Member{ReplicaId: uint64(i + 1), Node: node})
			progress = append(progress, &peerpb.MemberProgress{
				ReplicaId: uint64(i + 1),
				Active:    reports[node] != nil,
				Healthy:   reports[node] != nil,
			})
		}
		for _, member := range descriptor.Members {
			if report := reports[member.Node]; report != nil {
				status := &peerpb.ReplicaStatus{Cell: descriptor, Term: 2, Serving: progress != nil, Members: progress}
				report.Replicas = append(report.Replicas, &peerpb.ReplicaReport{
					CellId:    descriptor.CellId,
					ReplicaId: member.ReplicaId,
					Status:    status,
				})
				progress = nil
			}
		}
	}
	return reports
}

func formatProblems(region *cellindexv1.RegionStatus) (lines []string) {
	for _, problem := range region.Problems {
		lines = append(lines, fmt.Sprintf("%s %s: %s", problem.Code, problem.Subject, problem.Message))
	}
	return lines
}

func TestHealthyRegionHasNoProblems(t *testing.T) {
	routingMap := newTestMap(t, 9, 2)
	region := Evaluate(routingMap, newTestReports(routingMap))

	require.Equal(t, cellindexv1.Health_HEALTH_HEALTHY, region.Health)
	require.Empty(t, region.Problems)
	require.True(t, region.Control.Serving)
	require.Equal(t, "node-3", region.Cells[0].Leader)
	require.Equal(t, []string{"node-3", "node-4", "node-5"}, region.Cells[0].Voters)
	require.Empty(t, region.WorstRackFailure.Cells)
}

func TestDeadRackIsOneProblemAndRaisesTheCostOfTheNextFailure(t *testing.T) {
	routingMap := newTestMap(t, 9, 2)
	region := Evaluate(routingMap, newTestReports(routingMap, "node-0", "node-3", "node-6"))

	require.Equal(t, degraded, region.Health)
	require.Equal(t,
		[]string{"rack_unreachable rack-0: none of its 3 nodes answers; they host 3 replicas"},
		formatProblems(region),
	)
	require.Len(t, region.WorstNodeFailure.Cells, 1)
	require.InDelta(t, 0.75, region.WorstNodeFailure.AccountFraction, 1e-9)
	require.Equal(t, []string{"cell-001", "cell-002"}, region.WorstRackFailure.Cells)
}

func TestLeaderWithoutAMajorityDoesNotServe(t *testing.T) {
	routingMap := newTestMap(t, 9, 2)
	reports := newTestReports(routingMap, "node-3", "node-4")
	reports["node-4"] = &peerpb.NodeReport{
		Replicas: []*peerpb.ReplicaReport{
			{CellId: 1, State: peerpb.ReplicaReport_SUSPECT, Detail: "checksum mismatch"},
		},
	}
	region := Evaluate(routingMap, reports)

	require.Equal(t, unavailable, region.Health)
	require.Equal(t, []string{
		"cell_unavailable cell-001: no leader has a majority: node-3 is unreachable, node-4 is suspect, " +
			"node-5 is leader",
		"node_unreachable node-3: no answer at host:3 in rack-0; it hosts 1 replica",
		"replica_suspect cell-001: replica 2 on node-4 is suspect: checksum mismatch",
	}, formatProblems(region))
	require.InDelta(t, 0.75, region.AffectedAccountFraction, 1e-9)
	require.False(t, region.Cells[0].MayServe)
}

func TestDeadControlCellOnlyDegradesTheRegion(t *testing.T) {
	routingMap := newTestMap(t, 9, 2)
	region := Evaluate(routingMap, newTestReports(routingMap, "node-0", "node-1", "node-2"))

	require.Equal(t, degraded, region.Health)
	require.Equal(t, "control_unavailable", region.Problems[0].Code)
	require.Equal(t, []string{"node-0", "node-1", "node-2"}, region.Control.Voters)
	require.Zero(t, region.AffectedAccountFraction)
}

func TestLeaderOfTheHighestTermCounts(t *testing.T) {
	routingMap := newTestMap(t, 6, 1)
	reports := newTestReports(routingMap)
	successor := reports["node-5"].Replicas[0]
	successor.Status = reports["node-3"].Replicas[0].Status.CloneVT()
	successor.Status.Term++

	require.Equal(t, "node-5", Evaluate(routingMap, reports).Cells[0].Leader)
}

func TestRebuildInPlaceIsOneProblem(t *testing.T) {
	routingMap := newTestMap(t, 6, 1)
	reports := newTestReports(routingMap)
	learner := reports["node-5"].Replicas[0]
	learner.ReplicaId = 4
	learner.Status.Cell.Members = append(learner.Status.Cell.Members, &peerpb.Member{
		ReplicaId: 4,
		Node:      "node-5",
		Role:      peerpb.Member_LEARNER,
	})

	expected := []string{
		"replica_rebuilding cell-001: replica 3 on node-5 is rebuilding: replica 4 on the same node replaces it",
	}
	require.Equal(t, expected, formatProblems(Evaluate(routingMap, reports)))
}

func BenchmarkEvaluateFullRegion(b *testing.B) {
	routingMap := newTestMap(b, 1000, 8192)
	reports := newTestReports(routingMap, "node-7")
	results := &peerpb.ClientResults{Counts: map[uint32]uint64{}}
	for _, method := range []string{"GetObject", "PutObject", "DeleteObject", "ListObjects"} {
		for i := range time.Duration(20) {
			maps.Copy(results.Counts, newResultCounts(method, 0, i*time.Millisecond).Counts)
		}
	}
	reports["node-0"].Calls = &peerpb.CallReport{ClientResults: map[uint32]*peerpb.ClientResults{}}
	for _, cell := range routingMap.DataCells() {
		reports["node-0"].Calls.ClientResults[uint32(cell.ID)] = results
	}
	for b.Loop() {
		b.ReportMetric(float64(Evaluate(routingMap, reports).SizeVT()), "response-bytes")
	}
}
