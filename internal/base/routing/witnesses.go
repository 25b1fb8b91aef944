package routing

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"
)

const maxWitnessCount = 3

// WitnessSelector chooses the nodes that keep a record for a cell of which they are no member.
type WitnessSelector struct {
	routingMap           *Map
	topology             *Topology
	nodes, fallbackNodes []Node
}

// NewWitnessSelector returns a selector that takes one of fallbackNodes only if no other node qualifies.
func (m *Map) NewWitnessSelector(fallbackNodes []Node) WitnessSelector {
	nodes := m.Nodes()
	topology := NewTopology(nodes, NodeRoles{})
	nodes = slices.DeleteFunc(nodes, func(node Node) bool { return slices.Contains(fallbackNodes, node) })
	return WitnessSelector{m, topology, nodes, fallbackNodes}
}

// SelectWitnesses returns up to three nodes outside the cell id, in different racks and in as many
// zones as possible. It uses rendezvous hashing, so a node that joins or leaves replaces at most one.
func (s WitnessSelector) SelectWitnesses(id CellID) (witnesses []Node) {
	for _, nodes := range [][]Node{s.nodes, s.fallbackNodes} {
		candidates := s.rankCandidates(id, nodes)
		witnesses = append(witnesses, s.topology.SelectSpread(candidates, witnesses, maxWitnessCount-len(witnesses))...)
	}
	return witnesses
}

// rankCandidates returns those of nodes that are outside the cell id, best first.
func (s WitnessSelector) rankCandidates(id CellID, nodes []Node) (candidates []Node) {
	members, prefix := s.routingMap.CellNodes(id), id.String()+"/"
	ranks := make(map[string]uint64, len(nodes))
	for _, node := range nodes {
		if !slices.Contains(members, node) {
			candidates, ranks[node.Name] = append(candidates, node), xxhash.Sum64String(prefix+node.Name)
		}
	}
	slices.SortFunc(candidates, func(a, b Node) int { return cmp.Compare(ranks[a.Name], ranks[b.Name]) })
	return candidates
}
