// Package restartquorum decides which nodes witness the generation of a node's data
// directory, and how many of them must accept it after a restart. It performs no I/O.
//
// The quorum counts failure domains of the outermost protected level: zones, or
// else racks. It therefore survives the loss of any domain that the data cells survive.
package restartquorum

import (
	"maps"
	"slices"

	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	// A node adds witnesses until each domain has witnessesPerDomain: always in its own domain,
	// which may hold none of its peers, and where the control cell has a data node, which may
	// be down with that cell. It adds them in others while it has fewer than minWitnessCount.
	witnessesPerDomain = 4
	minWitnessCount    = 12
)

// Rule is the quorum rule of one routing map. It is immutable.
type Rule struct {
	nodes    []routing.Node
	roles    routing.NodeRoles
	topology *routing.Topology
	level    routing.DomainLevel
}

// NewRule returns the rule for the nodes of a map, sorted by name. It takes the rack
// of a node that the map lacks from otherNodes, and its zone from that rack.
func NewRule(nodes []routing.Node, roles routing.NodeRoles, otherNodes []routing.Node) Rule {
	located, isListed := slices.Clone(nodes), map[string]bool{}
	for _, node := range nodes {
		isListed[node.Name] = true
	}
	for _, other := range otherNodes {
		if isListed[other.Name] {
			continue
		}
		other.Zone = ""
		isInRack := func(node routing.Node) bool { return routing.IsSameDomain(node.Rack, other.Rack) }
		if index := slices.IndexFunc(nodes, isInRack); index >= 0 {
			other.Zone = nodes[index].Zone
		}
		located, isListed[other.Name] = append(located, other), true
	}
	topology := routing.NewTopology(located, roles)
	return Rule{nodes, roles, topology, topology.FindOuterDataLevel()}
}

// Level returns the level of the domains that the quorum counts.
func (r Rule) Level() routing.DomainLevel { return r.level }

// FindNodeInOtherDomain returns the index of the first of nodes that lies outside the domain of self, or -1.
func (r Rule) FindNodeInOtherDomain(self string, nodes []routing.Node) int {
	return slices.IndexFunc(nodes, func(node routing.Node) bool {
		return r.topology.FindDomain(node.Name, r.level) != r.topology.FindDomain(self, r.level)
	})
}

// FindDomain returns the failure domain of node at the level over which the voters of a data cell are spread.
func (r Rule) FindDomain(node string) routing.Domain { return r.topology.FindDomain(node, r.level) }

// AddWitnesses returns peers and some further nodes, so that a quorum does not depend on the
// members of one cell. It prefers the nodes that follow self by name, which spreads the load.
func (r Rule) AddWitnesses(self string, peers []routing.Node, controlNodes []string) []routing.Node {
	witnesses, isWitness := slices.Clip(peers), map[string]bool{self: true}
	counts := map[routing.Domain]int{}
	requiredDomains := map[routing.Domain]bool{r.topology.FindDomain(self, r.level): true}
	for _, name := range controlNodes {
		if r.roles.CanHostData(name) {
			requiredDomains[r.topology.FindDomain(name, r.level)] = true
		}
	}
	coveredDomains := maps.Clone(requiredDomains)
	recordWitness := func(name string) {
		isWitness[name], coveredDomains[r.topology.FindDomain(name, r.level)] = true, true
		for level := range routing.DomainLevelCount {
			counts[r.topology.FindDomain(name, level)]++
		}
	}
	drainedCount := 0
	for _, peer := range peers {
		if r.roles.IsDrained[peer.Name] {
			drainedCount++ // It takes the place of no other witness.
		} else {
			recordWitness(peer.Name)
		}
	}
	start := max(0, slices.IndexFunc(r.nodes, func(node routing.Node) bool { return node.Name > self }))
	candidates := slices.Concat(r.nodes[start:], r.nodes[:start])
	// The first pass spreads the witnesses of a zone over its racks.
	rackLimits := []int{1, witnessesPerDomain}
	for _, rackLimit := range rackLimits[r.level:] {
		for _, node := range candidates {
			domain := r.topology.FindDomain(node.Name, r.level)
			// Until its replicas have spread over the zones, a node may have all of its peers in two.
			isNeeded := len(witnesses)-drainedCount < minWitnessCount || requiredDomains[domain] ||
				!coveredDomains[domain] && len(coveredDomains) < routing.MinDomainCount
			if isNeeded && !isWitness[node.Name] && r.roles.CanHostData(node.Name) &&
				counts[domain] < witnessesPerDomain &&
				counts[r.topology.FindDomain(node.Name, routing.RackLevel)] < rackLimit {
				witnesses = append(witnesses, node)
				recordWitness(node.Name)
			}
		}
	}
	return witnesses
}

// HasQuorum reports whether, in most domains, at least half of the witnesses of self have accepted.
// Such a set includes one that knows of every report that reached most witnesses of most
// domains. Silent control-only and drained nodes are not counted, because no cell may depend on them.
func (r Rule) HasQuorum(self string, witnesses []routing.Node, hasAccepted func(routing.Node) bool) bool {
	// A domain's margin is its accepting witnesses minus its silent ones.
	margins := map[routing.Domain]int{r.topology.FindDomain(self, r.level): 0}
	// A witness is listed once for each of its addresses.
	isCounted := map[string]bool{}
	for _, node := range witnesses {
		switch domain := r.topology.FindDomain(node.Name, r.level); {
		case isCounted[node.Name]:
		case hasAccepted(node):
			margins[domain]++
		case r.roles.CanHostData(node.Name):
			margins[domain]--
		}
		isCounted[node.Name] = true
	}
	acceptingDomainCount := 0
	for _, margin := range margins {
		if margin >= 0 {
			acceptingDomainCount++
		}
	}
	return 2*acceptingDomainCount > len(margins)
}
