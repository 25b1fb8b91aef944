package gossip

import (
	"maps"
	"slices"

	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	// A node adds witnesses until each rack has witnessesPerRack: always in its own rack,
	// which holds none of its peers, and in other racks while it has fewer than minWitnessCount.
	witnessesPerRack = 4
	minWitnessCount  = 12
)

// listWitnesses returns the peers and some further nodes, so that a quorum does not
// depend on the members of one cell. Control nodes are witnesses too.
func (a *Agent) listWitnesses() []routing.Node {
	peers, routingMap := a.config.Host.ListPeers(), a.config.Maps.Current()
	if len(peers) == 0 || routingMap == nil {
		return peers
	}
	return addWitnesses(a.config.Self, peers, routingMap)
}

// addWitnesses prefers the nodes that follow self by name, which spreads the load.
func addWitnesses(self routing.Node, witnesses []routing.Node, routingMap *routing.Map) []routing.Node {
	isExcluded, countByRack := map[string]bool{self.Name: true}, map[string]int{}
	roles := findNodeRoles(routingMap)
	maps.Copy(isExcluded, roles.isControlOnly)
	maps.Copy(isExcluded, roles.isDrained)
	for _, node := range witnesses {
		isExcluded[node.Name] = true
		countByRack[routing.NormalizeDomainName(node.Rack)]++
	}
	nodes := routingMap.Nodes()
	start := max(0, slices.IndexFunc(nodes, func(node routing.Node) bool { return node.Name > self.Name }))
	for _, node := range slices.Concat(nodes[start:], nodes[:start]) {
		rack := routing.NormalizeDomainName(node.Rack)
		isNeeded := len(witnesses) < minWitnessCount || rack == routing.NormalizeDomainName(self.Rack)
		if isNeeded && !isExcluded[node.Name] && countByRack[rack] < witnessesPerRack {
			witnesses = append(witnesses, node)
			countByRack[rack]++
		}
	}
	return witnesses
}

// witnessPoll records which witnesses have accepted the claim of this process.
type witnessPoll struct {
	self          routing.Node
	witnesses     []routing.Node
	isControlOnly map[string]bool
	// accepted has the address at which each witness answered, by name.
	accepted map[string]routing.Node
}

func (p *witnessPoll) hasAccepted(node routing.Node) bool {
	_, found := p.accepted[node.Name]
	return found
}

func (p *witnessPoll) haveAllAccepted(nodes []routing.Node) bool {
	return !slices.ContainsFunc(nodes, func(node routing.Node) bool { return !p.hasAccepted(node) })
}

// hasQuorum reports whether, in most racks, at least half of the witnesses have accepted.
// Such a set includes one that knows of every report that reached most witnesses of most
// racks. Silent control-only nodes are not counted, because no cell may depend on them.
func (p *witnessPoll) hasQuorum() bool {
	isSkipped := map[string]bool{}
	for _, node := range p.witnesses {
		isSkipped[node.Name] = p.isControlOnly[node.Name] && !p.hasAccepted(node)
	}
	// A rack's margin is its accepting witnesses minus its silent ones.
	marginByRack := map[string]int{routing.NormalizeDomainName(p.self.Rack): 0}
	for _, node := range p.witnesses {
		switch rack := routing.NormalizeDomainName(node.Rack); {
		case isSkipped[node.Name]:
		case p.hasAccepted(node):
			marginByRack[rack]++
		default:
			marginByRack[rack]--
		}
		isSkipped[node.Name] = true // A witness is listed once for each of its addresses.
	}
	acceptingRackCount := 0
	for _, margin := range marginByRack {
		if margin >= 0 {
			acceptingRackCount++
		}
	}
	return 2*acceptingRackCount > len(marginByRack)
}
