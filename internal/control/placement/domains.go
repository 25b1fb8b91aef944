package placement

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/vokara/cellindex/internal/base/routing"
)

// GetMinoritySize returns how many of replicaCount replicas a cell can lose, but at least 1.
// It is the most that one domain of a protected level may hold.
func GetMinoritySize(replicaCount int) int { return max(1, replicaCount-CountMajority(replicaCount)) }

// FindMajorityDomain returns the outermost domain at levels that holds more than a minority of voters.
func FindMajorityDomain(
	topology *routing.Topology, levels []routing.DomainLevel, voters []string,
) (_ routing.Domain, found bool) {
	for _, level := range levels {
		for _, voter := range voters {
			domain := topology.FindDomain(voter, level)
			if topology.CountInDomain(voters, domain) > GetMinoritySize(len(voters)) {
				return domain, true
			}
		}
	}
	return routing.Domain{}, false
}

// CheckReplacement fails if newNode in place of oldNode adds a voter to a rack that then holds more than a
// minority. It is the part of the rules that a cell's leader repeats, because it needs no node roles.
func CheckReplacement(topology *routing.Topology, voters []string, oldNode, newNode string) error {
	rack := topology.FindDomain(newNode, routing.RackLevel)
	count := topology.CountInDomain(voters, rack) + 1
	if rack != topology.FindDomain(oldNode, routing.RackLevel) && count > GetMinoritySize(len(voters)) {
		return fmt.Errorf("%v would hold %d of %d voters", rack, count, len(voters))
	}
	return nil
}

// describeLocations takes the nodes for which isAbsent is true to be drained.
func describeLocations(nodes []Node, isAbsent func(Node) bool) ([]routing.Node, routing.NodeRoles) {
	located := make([]routing.Node, len(nodes))
	roles := routing.NodeRoles{IsControlOnly: map[string]bool{}, IsDrained: map[string]bool{}}
	for i, node := range nodes {
		located[i] = routing.Node{Name: node.Name, Rack: node.Rack, Zone: node.Zone}
		roles.IsControlOnly[node.Name], roles.IsDrained[node.Name] = node.IsControlOnly, isAbsent(node)
	}
	return located, roles
}

func isDrained(node Node) bool { return node.IsDrained }

// listReachableLevels returns the levels that the reachable nodes can protect. A cell
// that lacks replicas is better off in two zones than waiting for a third that is down.
func (l *Layout) listReachableLevels(id routing.CellID) []routing.DomainLevel {
	nodes := make([]Node, len(l.nodes))
	for i, node := range l.nodes {
		nodes[i] = node.Node
	}
	isAbsent := func(node Node) bool { return node.IsDrained || node.IsUnreachable }
	return routing.NewTopology(describeLocations(nodes, isAbsent)).ListProtectedLevels(id)
}

// chooseNodeWhileRacksAreDown adds to a full rack if too few racks answer to hold cell by the rules. It
// returns nil otherwise. BreakUpMajority moves the replica once another rack can take it.
func (l *Layout) chooseNodeWhileRacksAreDown(cell *cellState) *nodeState {
	isRackReachable := map[int]bool{}
	for _, node := range l.nodes {
		if !node.IsUnreachable && !node.IsDrained && (cell.ID == routing.ControlCell || !node.IsControlOnly) {
			isRackReachable[node.domainIDs[routing.RackLevel]] = true
		}
	}
	if len(isRackReachable) >= routing.MinDomainCount {
		return nil
	}
	protectedLevels := cell.protectedLevels
	defer func() { cell.protectedLevels = protectedLevels }()
	cell.protectedLevels = nil
	return l.chooseNode(cell, nil, anyLoad)
}

// findDomainIDs numbers the domains of all levels consecutively.
func (l *Layout) findDomainIDs(node string) (ids [routing.DomainLevelCount]int) {
	for level := range routing.DomainLevelCount {
		domain := l.topology.FindDomain(node, level)
		if _, found := l.domainIDs[domain]; !found {
			l.domainIDs[domain] = len(l.domainIDs)
		}
		ids[level] = l.domainIDs[domain]
	}
	return ids
}

// replicaCounts holds the replicas of one cell by domain ID.
type replicaCounts []int

// countReplicasByDomain counts the members of cell other than source. The result is valid until the next call.
func (l *Layout) countReplicasByDomain(cell *cellState, source *nodeState) replicaCounts {
	l.counts = append(l.counts[:0], make(replicaCounts, len(l.domainIDs))...)
	for _, member := range cell.members {
		for _, id := range member.domainIDs {
			if member != source {
				l.counts[id]++
			}
		}
	}
	return l.counts
}

// compareNodes puts the node whose domains have fewer replicas first.
func (c replicaCounts) compareNodes(a, b *nodeState) int {
	for level := range routing.DomainLevelCount {
		if difference := c[a.domainIDs[level]] - c[b.domainIDs[level]]; difference != 0 {
			return difference
		}
	}
	return 0
}

// isDomainFull reports whether the members of cell other than source reach the limit in the domain of node at level.
func (l *Layout) isDomainFull(cell *cellState, source, node *nodeState, level routing.DomainLevel) bool {
	count := 0
	for _, member := range cell.members {
		if member != source && member.domainIDs[level] == node.domainIDs[level] {
			count++
		}
	}
	return count >= l.minoritySize
}

// isInMajorityDomain reports whether a protected domain of member holds more than a minority of cell.
func (l *Layout) isInMajorityDomain(cell *cellState, member *nodeState) bool {
	return slices.ContainsFunc(cell.protectedLevels, func(level routing.DomainLevel) bool {
		return l.isDomainFull(cell, member, member, level)
	})
}

// BreakUpMajority moves one replica out of a domain that holds more than a minority of its
// cell, and reports whether one can move. It does not return to a cell for which none could.
func (l *Layout) BreakUpMajority() (move ReplicaMove, found bool) {
	for ; l.checkedCellCount < len(l.cells); l.checkedCellCount++ {
		cell := l.cells[l.checkedCellCount]
		var bestSource, bestTarget *nodeState
		var bestAddedPenalty int
		for _, source := range cell.members {
			if cell.Pinned || !l.isInMajorityDomain(cell, source) {
				continue
			}
			target := l.chooseNode(cell, source, anyLoad)
			if target == nil {
				continue
			}
			addedPenalty := target.penalty - source.penalty
			if bestSource == nil ||
				cmp.Or(addedPenalty-bestAddedPenalty, cmp.Compare(bestSource.getFill(0), source.getFill(0))) < 0 {
				bestSource, bestTarget, bestAddedPenalty = source, target, addedPenalty
			}
		}
		if bestSource != nil {
			moveReplica(cell, bestSource, bestTarget)
			return ReplicaMove{cell.ID, bestSource.Name, bestTarget.Name}, true
		}
	}
	return ReplicaMove{}, false
}
