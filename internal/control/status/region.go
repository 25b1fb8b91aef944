package status

import (
	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// Evaluate computes the status of a region. It performs no I/O.
func Evaluate(routingMap *routing.Map, reports Reports) *cellindexv1.RegionStatus {
	settings := peerpb.ReadSettings(routingMap.ControlBackup())
	region := &cellindexv1.RegionStatus{
		RegionId:          routingMap.RegionID(),
		RoutingMapVersion: routingMap.Version().String(),
		Health:            cellindexv1.Health_HEALTH_HEALTHY,
		RateLimits:        settings.RateLimits,
	}
	cells := ObserveCells(routingMap, reports)
	regionResults, resultsByCell := sumClientResults(reports)
	region.Calls, region.ObjectCount = regionResults.summarizeByMethod(), countObjects(cells)
	for _, cell := range cells {
		if results := resultsByCell[cell.ID]; results != nil {
			cell.Status.Calls = results.summarizeByMethod()
			cell.Status.OverloadingAccount = findMostFrequent(results.overloadCounts)
		}
		if cell.ID == routing.ControlCell {
			region.Control = cell.Status
		} else {
			region.Cells = append(region.Cells, cell.Status)
		}
	}
	region.Retention = summarizeRetention(settings.Retention, cells, reports)
	region.Nodes = evaluateNodes(routingMap, reports, cells, settings.ExcludedNodes)
	addLocations(region, routingMap, settings, reports)
	topology := routing.NewTopology(routingMap.Nodes(), peerpb.FindNodeRoles(settings, routingMap))
	region.ZoneCount = uint32(topology.CountDataZones())
	region.Problems = findProblems(routingMap, topology, reports, cells, region.Nodes, resultsByCell)
	for _, problem := range region.Problems {
		region.Health = max(region.Health, problem.Severity)
	}
	addFailureImpacts(region, routingMap, topology, cells)
	return region
}

// ObserveCells combines the reports about each cell of routingMap, in order of cell ID.
func ObserveCells(routingMap *routing.Map, reports Reports) []*CellView {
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
	replicaCount := int(peerpb.ReadSettings(routingMap.ControlBackup()).ReplicaCount)
	var cells []*CellView
	for _, cell := range routingMap.Cells() {
		cells = append(cells, observeCell(cell, replicaCount, replicasByCell[cell.ID], reports))
	}
	return cells
}
