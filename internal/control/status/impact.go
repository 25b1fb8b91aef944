package status

import (
	"maps"
	"math"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

// accountShares estimates how many accounts depend on a set of cells.
type accountShares struct {
	// keyFractions is the fraction of the routing keys that each cell owns.
	keyFractions     map[routing.CellID]float64
	shardsPerAccount int
}

func newAccountShares(routingMap *routing.Map) accountShares {
	shares := accountShares{map[routing.CellID]float64{}, routingMap.Hasher().ShardsPerAccount()}
	for route := range routingMap.Routes() {
		shares.keyFractions[route.Cell] += route.Span.Fraction()
	}
	return shares
}

// estimateFraction returns the probability that an account has a shard in cells.
func (s accountShares) estimateFraction(cells []routing.CellID) float64 {
	keyFraction := 0.0
	for _, cell := range cells {
		keyFraction += s.keyFractions[cell]
	}
	return 1 - math.Pow(max(0, 1-keyFraction), float64(s.shardsPerAccount))
}

func addFailureImpacts(
	region *cellindexv1.RegionStatus, routingMap *routing.Map, topology *routing.Topology, cells []*CellView,
) {
	hasFailingCalls := map[string]bool{}
	for _, problem := range region.Problems {
		if problem.Code == codeCallsFailing {
			hasFailingCalls[problem.Subject] = true
		}
	}
	var serving []*CellView
	var failing []routing.CellID
	for _, cell := range cells {
		if cell.ID == routing.ControlCell {
			continue
		}
		if cell.Status.Serving {
			serving = append(serving, cell)
		}
		if !cell.Status.Serving || cell.Status.RefusesWrites || hasFailingCalls[cell.Status.Id] {
			failing = append(failing, cell.ID)
		}
	}
	shares := newAccountShares(routingMap)
	region.AffectedAccountFraction = shares.estimateFraction(failing)
	region.MaxCellOverlap = findMaxOverlap(cells)
	region.WorstNodeFailure = findWorstFailure(serving, shares, func(node string) string { return node })
	findWorstAt := func(level routing.DomainLevel) *cellindexv1.FailureImpact {
		getDomain := func(node string) string { return topology.FindDomain(node, level).Name }
		return findWorstFailure(serving, shares, getDomain)
	}
	region.WorstRackFailure = findWorstAt(routing.RackLevel)
	if routingMap.HasZones() {
		region.WorstZoneFailure = findWorstAt(routing.ZoneLevel)
	}
}

// findWorstFailure returns the failure domain whose loss, on top of the voters
// that are unhealthy now, affects the most accounts.
func findWorstFailure(
	cells []*CellView,
	shares accountShares,
	getDomain func(node string) string,
) *cellindexv1.FailureImpact {
	stoppedByDomain := map[string][]routing.CellID{}
	for _, cell := range cells {
		healthyCounts := map[string]int{}
		for _, replica := range cell.Status.Replicas {
			if replica.Voter && replica.Healthy {
				healthyCounts[getDomain(replica.Node)]++
			}
		}
		for domain, lostCount := range healthyCounts {
			if lostCount > cell.CountSpareVoters() {
				stoppedByDomain[domain] = append(stoppedByDomain[domain], cell.ID)
			}
		}
	}
	worst := &cellindexv1.FailureImpact{}
	for _, domain := range slices.Sorted(maps.Keys(stoppedByDomain)) {
		fraction := shares.estimateFraction(stoppedByDomain[domain])
		if worst.Subject == "" || fraction > worst.AccountFraction {
			worst.Subject, worst.AccountFraction = domain, fraction
		}
	}
	for _, cell := range stoppedByDomain[worst.Subject] {
		worst.Cells = append(worst.Cells, cell.String())
	}
	return worst
}
