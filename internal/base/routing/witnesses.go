package routing

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"
)

const maxWitnessCount = 3

// WitnessSelector chooses the nodes that keep a record for a cell of which they are no member.
type WitnessSelector struct {
	routingMap *Map
	candidates []witnessCandidate
}

type witnessCandidate struct {
	node       Node
	rack       string
	isFallback bool
	rank       uint64
}

// NewWitnessSelector returns a selector that takes one of fallbackNodes only if no other node qualifies.
func (m *Map) NewWitnessSelector(fallbackNodes []Node) WitnessSelector {
	selector := WitnessSelector{routingMap: m}
	for _, node := range m.Nodes() {
		selector.candidates = append(selector.candidates, witnessCandidate{
			node: node, rack: NormalizeDomainName(node.Rack), isFallback: slices.Contains(fallbackNodes, node),
		})
	}
	return selector
}

// SelectWitnesses returns up to three nodes outside the cell id, in different racks. It uses rendezvous
// hashing, so a node that joins or leaves replaces at most one.
func (s WitnessSelector) SelectWitnesses(id CellID) (witnesses []Node) {
	members, prefix := s.routingMap.CellNodes(id), id.String()+"/"
	candidates := make([]witnessCandidate, 0, len(s.candidates))
	for _, candidate := range s.candidates {
		if candidate.rank = xxhash.Sum64String(prefix+candidate.node.Name) >> 1; candidate.isFallback {
			candidate.rank |= 1 << 63
		}
		if !slices.Contains(members, candidate.node) {
			candidates = append(candidates, candidate)
		}
	}
	for len(witnesses) < maxWitnessCount && len(candidates) > 0 {
		best := slices.MinFunc(candidates, func(a, b witnessCandidate) int { return cmp.Compare(a.rank, b.rank) })
		witnesses = append(witnesses, best.node)
		candidates = slices.DeleteFunc(candidates, func(other witnessCandidate) bool { return other.rack == best.rack })
	}
	return witnesses
}
