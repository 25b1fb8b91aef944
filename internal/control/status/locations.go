package status

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/placement"
)

// PlanLocations decides which of the racks and zones in reports the routing map adopts.
func PlanLocations(routingMap *routing.Map, state *peerpb.ControlState, reports Reports) placement.LocationPlan {
	configured := make(map[string]routing.Node, len(reports))
	for name, report := range reports {
		if report.GetRack() != "" {
			configured[name] = report.ToRoutingNode()
		}
	}
	replicaCount := max(int(state.ReplicaCount), peerpb.MinReplicaCount)
	return placement.PlanLocations(routingMap, peerpb.FindNodeRoles(state, routingMap), replicaCount, configured)
}

// addLocations completes the nodes of region. Until the map has zones, they show their own settings.
func addLocations(
	region *cellindexv1.RegionStatus, routingMap *routing.Map, settings *peerpb.ControlState, reports Reports,
) {
	plan := PlanLocations(routingMap, settings, reports)
	region.NodesWithoutZone = plan.NodesWithoutZone
	for _, node := range region.Nodes {
		node.Zone = cmp.Or(node.Zone, reports[node.Name].GetZone())
		if refusal := plan.Refusals[node.Name]; refusal != nil {
			listed, _ := routingMap.Node(node.Name)
			node.LocationRefusal = fmt.Sprintf("is configured for %s, but remains in %s; %v",
				describeLocation(reports[node.Name].ToRoutingNode()), describeLocation(listed), refusal)
		}
	}
}

func describeLocation(node routing.Node) string {
	if node.Zone == "" {
		return "rack " + node.Rack + " without a zone"
	}
	return "rack " + node.Rack + " of zone " + node.Zone
}

// findMajorityProblems reports the domains whose loss alone would stop a cell that placement must protect from it.
func findMajorityProblems(topology *routing.Topology, cells []*CellView) (problems []*cellindexv1.Problem) {
	cellsByDomain := map[routing.Domain][]string{}
	for _, cell := range cells {
		// An even number of voters is a joint configuration, or that of a cell which is regaining its voters.
		if len(cell.Status.Voters)%2 == 0 {
			continue
		}
		levels := topology.ListProtectedLevels(cell.ID)
		if domain, found := placement.FindMajorityDomain(topology, levels, cell.Status.Voters); found {
			cellsByDomain[domain] = append(cellsByDomain[domain], cell.Status.Id)
		}
	}
	for _, domain := range slices.SortedFunc(maps.Keys(cellsByDomain), routing.Domain.Compare) {
		message := fmt.Sprintf("holds the majority of %s, such as %s; replicas move while nodes in other %vs have room",
			english.Plural(len(cellsByDomain[domain]), "cell", ""), cellsByDomain[domain][0], domain.Level)
		problems = append(problems, newProblem(degraded, domain.Level.String()+"_holds_majority", domain.Name, message))
	}
	return problems
}

// DescribeZoneLimit returns what a region whose data nodes span zoneCount zones cannot survive, or "".
func DescribeZoneLimit(zoneCount uint32) string {
	if zoneCount == 0 || zoneCount >= routing.MinDomainCount {
		return ""
	}
	return fmt.Sprintf("with data nodes in %s, every cell has its majority in one zone and stops with it; "+
		"surviving the loss of a zone takes %d", english.Plural(int(zoneCount), "zone", ""), routing.MinDomainCount)
}

// DescribeFailure returns what impact would cost, such as "rack-1 would stop 2 cells, ...".
func DescribeFailure(impact *cellindexv1.FailureImpact) string {
	if len(impact.GetCells()) == 0 {
		return "would stop no cell"
	}
	return fmt.Sprintf("%s would stop %s, affecting about %.1f%% of accounts",
		impact.Subject, english.Plural(len(impact.Cells), "cell", ""), 100*impact.AccountFraction)
}

// DescribeZoneFailure is DescribeFailure for the worst zone failure of region, or says why that is unknown.
func DescribeZoneFailure(region *cellindexv1.RegionStatus) string {
	const maxNameCount = 3
	switch names := region.NodesWithoutZone; {
	case len(names) > 0:
		return fmt.Sprintf("unknown until every node runs with --zone; %d of %d do not, such as %s",
			len(names), len(region.Nodes), strings.Join(names[:min(len(names), maxNameCount)], ", "))
	case region.ZoneCount == 0:
		return "unknown, because the region has no zones"
	case region.ZoneCount < routing.MinDomainCount:
		return DescribeFailure(region.WorstZoneFailure) + "; " + DescribeZoneLimit(region.ZoneCount)
	}
	return DescribeFailure(region.WorstZoneFailure)
}
