package placement

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/vokara/cellindex/internal/base/routing"
)

// LocationPlan says what becomes of the racks and zones with which nodes are configured.
type LocationPlan struct {
	// ChangedNodes are the entries to set in the routing map.
	ChangedNodes []routing.Node
	// Refusals says, by name, why a node keeps the rack and zone that the map has.
	Refusals map[string]error
	// NodesWithoutZone keep a region from getting the zones of the other nodes.
	NodesWithoutZone []string
}

// PlanLocations compares routingMap with the settings of the nodes that answer, which configured has by name.
//
// A change is applied unless it puts a rack in two zones, removes a zone, or adds to the majority of a cell
// in one domain. The first zones only reveal such majorities, and are applied all at once, when every node
// has one. No node then runs a build that would drop them from the maps that it stores or publishes.
func PlanLocations(
	routingMap *routing.Map, roles routing.NodeRoles, replicaCount int, configured map[string]routing.Node,
) LocationPlan {
	planner := locationPlanner{routingMap, roles, GetMinoritySize(replicaCount), map[string]routing.Node{}}
	for name, node := range configured {
		if listed, found := routingMap.Node(name); found && (node.Rack != listed.Rack || node.Zone != listed.Zone) {
			listed.Rack, listed.Zone = node.Rack, node.Zone
			planner.changes[name] = listed
		}
	}
	plan := LocationPlan{Refusals: map[string]error{}}
	if len(planner.changes) == 0 {
		return plan
	}
	if !routingMap.HasZones() {
		plan.NodesWithoutZone = listNodesWithoutZone(planner.listPlannedNodes())
	}
	// Leaving one change out can make another unsafe.
	for refusals := planner.findRefusals(); len(refusals) > 0; refusals = planner.findRefusals() {
		maps.Copy(plan.Refusals, refusals)
		maps.DeleteFunc(planner.changes, func(name string, _ routing.Node) bool { return refusals[name] != nil })
	}
	if len(listNodesWithoutZone(planner.listPlannedNodes())) == 0 {
		plan.ChangedNodes = slices.SortedFunc(maps.Values(planner.changes), func(a, b routing.Node) int {
			return cmp.Compare(a.Name, b.Name)
		})
	}
	return plan
}

// CheckLocations fails if a rack of nodes lies in two zones, or if only some nodes have a zone.
func CheckLocations(nodes []routing.Node) error {
	if names := listNodesWithoutZone(nodes); len(names) > 0 {
		return fmt.Errorf("%s has no zone, but %d other nodes have one: start every node with --zone",
			names[0], len(nodes)-len(names))
	}
	conflicts := findSplitRacks(nodes)
	for _, node := range nodes {
		if err := conflicts[node.Name]; err != nil {
			return err
		}
	}
	return nil
}

// listNodesWithoutZone returns nil if no node has a zone.
func listNodesWithoutZone(nodes []routing.Node) (names []string) {
	for _, node := range nodes {
		if node.Zone == "" {
			names = append(names, node.Name)
		}
	}
	if len(names) == len(nodes) {
		return nil
	}
	return names
}

// findSplitRacks returns an error for each node with a zone whose rack has a node in another zone.
func findSplitRacks(nodes []routing.Node) map[string]error {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node routing.Node) bool { return node.Zone == "" })
	topology := routing.NewTopology(nodes, routing.NodeRoles{})
	firstByRack, errorByRack := map[routing.Domain]routing.Node{}, map[routing.Domain]error{}
	for _, node := range nodes {
		rack := topology.FindDomain(node.Name, routing.RackLevel)
		first := cmp.Or(firstByRack[rack], node)
		firstByRack[rack] = first
		if topology.FindDomain(first.Name, routing.ZoneLevel) != topology.FindDomain(node.Name, routing.ZoneLevel) {
			errorByRack[rack] = fmt.Errorf(
				"%v would have %s in zone %s and %s in zone %s, but a rack lies in one zone: "+
					"give its nodes the same zone, or give the racks of different zones different names",
				rack, first.Name, first.Zone, node.Name, node.Zone)
		}
	}
	errorByNode := map[string]error{}
	for _, node := range nodes {
		if err := errorByRack[topology.FindDomain(node.Name, routing.RackLevel)]; err != nil {
			errorByNode[node.Name] = err
		}
	}
	return errorByNode
}

type locationPlanner struct {
	routingMap   *routing.Map
	roles        routing.NodeRoles
	minoritySize int
	// changes holds the new entries of the map by name.
	changes map[string]routing.Node
}

func (p locationPlanner) listPlannedNodes() []routing.Node {
	nodes := p.routingMap.Nodes()
	for i, node := range nodes {
		nodes[i] = cmp.Or(p.changes[node.Name], node)
	}
	return nodes
}

// findRefusals evaluates the changes as a set, and returns those that take part in a conflict.
func (p locationPlanner) findRefusals() map[string]error {
	refusals, hasZones := map[string]error{}, p.routingMap.HasZones()
	splitRacks := findSplitRacks(p.listPlannedNodes())
	for name, node := range p.changes {
		if hasZones && node.Zone == "" {
			refusals[name] = fmt.Errorf("the region has zones: start %s with --zone", name)
		} else if splitRacks[name] != nil {
			refusals[name] = splitRacks[name]
		}
	}
	if len(refusals) > 0 {
		return refusals
	}
	before := routing.NewTopology(p.routingMap.Nodes(), p.roles)
	after := routing.NewTopology(p.listPlannedNodes(), p.roles)
	for _, cell := range p.routingMap.Cells() {
		for _, name := range cell.Nodes {
			changed, isChanged := p.changes[name]
			if !isChanged {
				continue
			}
			listed, _ := p.routingMap.Node(name)
			for _, level := range after.ListProtectedLevels(cell.ID) {
				domain := after.FindDomain(name, level)
				count := after.CountInDomain(cell.Nodes, domain)
				// Without zones, all nodes count as one zone before the change.
				limit := max(p.minoritySize, before.CountInDomain(cell.Nodes, before.FindDomain(name, level)))
				isMoved := changed.GetDomainName(level) != listed.GetDomainName(level)
				if isMoved && count > limit && refusals[name] == nil {
					refusals[name] = fmt.Errorf(
						"%v would hold %d replicas of %v: correct the setting, or drain %s first",
						domain, count, cell.ID, name)
				}
			}
		}
	}
	return refusals
}
