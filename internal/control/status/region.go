package status

import (
	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// Evaluate computes the status of a region. It performs no I/O.
func Evaluate(routingMap *routing.Map, reports Reports) *cellindexv1.RegionStatus {
	region := &cellindexv1.RegionStatus{
		RegionId:          routingMap.RegionID(),
		RoutingMapVersion: routingMap.Version().String(),
		Health:            cellindexv1.Health_HEALTH_HEALTHY,
		RateLimits:        peerpb.ReadSettings(routingMap.ControlBackup()).RateLimits,
	}
	cells := ObserveCells(routingMap, reports)
	for _, cell := range cells {
		if cell.ID == routing.ControlCell {
			region.Control = cell.Status
		} else {
			region.Cells = append(region.Cells, cell.Status)
		}
	}
	region.Nodes = evaluateNodes(routingMap, reports, cells)
	region.Problems = append(findProblems(cells, region.Nodes), findIsolationProblems(routingMap, cells)...)
	for _, problem := range region.Problems {
		region.Health = max(region.Health, problem.Severity)
	}
	addFailureImpacts(region, routingMap, cells)
	return region
}

// ObserveCells combines the reports about each cell of routingMap, in order of cell ID.
func ObserveCells(routingMap *routing.Map, reports Reports) []*Cell {
	replicasByCell := map[routing.CellID]map[string]*peerpb.ReplicaReport{}
	for node, report := range reports {
		for _, replica := range report.Replicas {
			cell := routing.CellID(replica.CellId)
			if replicasByCell[cell] == nil {
				replicasByCell[cell] = map[string]*peerpb.ReplicaReport{}
			}
			replicasByCell[cell][node] = replica
		}
	}
	var cells []*Cell
	for _, cell := range routingMap.Cells() {
		cells = append(cells, observeCell(cell, replicasByCell[cell.ID], reports))
	}
	return cells
}

func evaluateNodes(routingMap *routing.Map, reports Reports, cells []*Cell) []*cellindexv1.NodeStatus {
	replicaCounts, leaderCounts := map[string]uint32{}, map[string]uint32{}
	for _, cell := range cells {
		leaderCounts[cell.Status.Leader]++
		for _, replica := range cell.Status.Replicas {
			replicaCounts[replica.Node]++
		}
	}
	var nodes []*cellindexv1.NodeStatus
	for _, node := range routingMap.Nodes() {
		report := reports[node.Name]
		status := &cellindexv1.NodeStatus{
			Name:               node.Name,
			Rack:               node.Rack,
			Address:            node.Address,
			Reachable:          report != nil,
			ReplicaCount:       replicaCounts[node.Name],
			LeaderCount:        leaderCounts[node.Name],
			DiskTotalBytes:     report.GetDisk().GetTotalBytes(),
			DiskAvailableBytes: report.GetDisk().GetAvailableBytes(),
			DiskFull:           report.GetDisk().GetFull(),
			BuildVersion:       report.GetProcess().GetBuildVersion(),
			UptimeSeconds:      report.GetProcess().GetUptimeSeconds(),
			CpuSeconds:         report.GetProcess().GetCpuSeconds(),
			PeakMemoryBytes:    report.GetProcess().GetPeakMemoryBytes(),
		}
		for _, replica := range report.GetReplicas() {
			status.UnflushedBytes += replica.UnflushedBytes
		}
		if version := report.GetRoutingMapVersion(); version != nil {
			status.RoutingMapVersion = routing.ParseVersion(version).String()
		}
		nodes = append(nodes, status)
	}
	return nodes
}
