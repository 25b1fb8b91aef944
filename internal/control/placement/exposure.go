package placement

import (
	"math/bits"
	"slices"
	"strings"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

// MeasureExposure finds the majority of a cell whose loss stops the most buckets.
// The routing keys that routingMap assigns to none of cells are divided evenly among them.
func MeasureExposure(routingMap *routing.Map, cells []CellPlacement) *cellindexv1.Exposure {
	keyFractions, unassignedFraction := map[routing.CellID]float64{}, 1.0
	for route := range routingMap.Routes() {
		keyFractions[route.Cell] += route.Span.Fraction()
	}
	for _, cell := range cells {
		unassignedFraction -= keyFractions[cell.ID]
	}
	exposure := &cellindexv1.Exposure{CellCount: uint32(len(cells))}
	var hosts []string
	fractionByMajority := map[string]float64{}
	for _, cell := range cells {
		hosts = append(hosts, cell.Nodes...)
		for _, majority := range listMajorities(cell.Nodes) {
			key := strings.Join(majority, " ")
			fractionByMajority[key] += keyFractions[cell.ID] + unassignedFraction/float64(len(cells))
			if fraction := fractionByMajority[key]; fraction > exposure.BucketFraction {
				exposure.CriticalNodes, exposure.BucketFraction = majority, fraction
			}
		}
	}
	slices.Sort(hosts)
	exposure.NodeCount = uint32(len(slices.Compact(hosts)))
	return exposure
}

// listMajorities returns each smallest majority of nodes, sorted.
func listMajorities(nodes []string) (majorities [][]string) {
	nodes = slices.Compact(slices.Sorted(slices.Values(nodes)))
	for subset := range uint(1) << len(nodes) {
		if bits.OnesCount(subset) != CountMajority(len(nodes)) {
			continue
		}
		var majority []string
		for index, node := range nodes {
			if subset&(1<<index) != 0 {
				majority = append(majority, node)
			}
		}
		majorities = append(majorities, majority)
	}
	return majorities
}
