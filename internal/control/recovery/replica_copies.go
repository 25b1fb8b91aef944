package recovery

import (
	"cmp"
	"fmt"
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

// The values of CellRecoveryPlan.Replica.Condition.
const (
	conditionIntact      = "intact"
	conditionOutdated    = "outdated"
	conditionCorrupt     = "corrupt"
	conditionArchived    = "archived"
	conditionUnreadable  = "unreadable"
	conditionEmpty       = "empty"
	conditionMissing     = "missing"
	conditionUnreachable = "unreachable"
)

func (c replicaCopy) describe() *cellindexv1.CellRecoveryPlan_Replica {
	suspicion := c.Manifest.Suspicion
	replica := &cellindexv1.CellRecoveryPlan_Replica{
		Node:      c.node.Name,
		Id:        c.Manifest.ReplicaId,
		Condition: conditionIntact,
		Detail:    cmp.Or(c.OpenError, suspicion.GetReason()),
		LastTerm:  c.LastTerm,
		LastIndex: c.LastIndex,
		Archive:   c.Archive,
	}
	switch {
	case c.OpenError != "":
		replica.Condition = conditionUnreadable
	case c.LastIndex == 0:
		replica.Condition = conditionEmpty
	case suspicion.GetCorrupt():
		replica.Condition = conditionCorrupt
	case c.Archive != "":
		replica.Condition = conditionArchived
		replica.Detail = fmt.Sprintf("%s, of incarnation %d", c.Archive, c.Manifest.Cell.GetIncarnation())
	case suspicion != nil:
		replica.Condition = conditionOutdated
	}
	return replica
}

// compareCompleteness ranks corrupt copies below all others, and then as Raft ranks logs.
func compareCompleteness(a, b replicaCopy) int {
	if isCorrupt := a.Manifest.Suspicion.GetCorrupt(); isCorrupt != b.Manifest.Suspicion.GetCorrupt() {
		if isCorrupt {
			return -1
		}
		return 1
	}
	return cmp.Or(
		cmp.Compare(a.Manifest.Cell.Incarnation, b.Manifest.Cell.Incarnation),
		cmp.Compare(a.LastTerm, b.LastTerm),
		cmp.Compare(a.LastIndex, b.LastIndex),
	)
}

// addMappedVoters extends members by a voter on each other node that the map lists. The cell can have
// replaced any of its members since a surviving replica last received a descriptor.
func (s cellInventory) addMappedVoters(members []*peerpb.Member) []*peerpb.Member {
	for _, node := range s.mappedNodes {
		if peerpb.FindMemberOn(members, node) == nil {
			members = append(slices.Clip(members), &peerpb.Member{Node: node, Role: peerpb.Member_VOTER})
		}
	}
	return members
}

// findMostCompleteCopy chooses among the readable copies on node, or on all nodes if node is empty.
func (s cellInventory) findMostCompleteCopy(node string) (_ replicaCopy, found bool) {
	candidates := slices.DeleteFunc(slices.Clone(s.copies), func(c replicaCopy) bool {
		return c.LastIndex == 0 || (node != "" && c.node.Name != node)
	})
	if len(candidates) == 0 {
		return replicaCopy{}, false
	}
	return slices.MaxFunc(candidates, compareCompleteness), true
}

func (s cellInventory) findNewestDescriptor() (newest *peerpb.CellDescriptor) {
	for _, c := range s.copies {
		if c.Manifest.Cell.IsNewerThan(newest) {
			newest = c.Manifest.Cell
		}
	}
	return newest
}

// findLatestIncarnation returns the latest that can have served, or 0.
func (s cellInventory) findLatestIncarnation() uint64 {
	return max(s.getLastUsedFence(), s.findNewestDescriptor().GetIncarnation())
}

func (s cellInventory) hasIntactMajority() bool {
	current := s.findNewestDescriptor()
	return current != nil && len(s.listIntactVoters(current)) > len(current.ListVoters())/2
}

func (c replicaCopy) isIntactVoter(current *peerpb.CellDescriptor) bool {
	return c.Manifest.Suspicion == nil && c.Manifest.Cell.Incarnation == current.Incarnation &&
		current.FindMember(c.Manifest.ReplicaId).IsVoter()
}

// listIntactVoters returns the nodes whose voters run, or may once they have restarted.
func (s cellInventory) listIntactVoters(current *peerpb.CellDescriptor) (nodes []string) {
	for _, c := range s.copies {
		if c.isIntactVoter(current) {
			nodes = append(nodes, c.node.Name)
		}
	}
	return nodes
}

func (s cellInventory) describeReplicas(members []*peerpb.Member) (replicas []*cellindexv1.CellRecoveryPlan_Replica) {
	for _, c := range s.copies {
		replicas = append(replicas, c.describe())
	}
	for _, member := range members {
		if slices.ContainsFunc(s.copies, func(c replicaCopy) bool { return c.node.Name == member.Node }) {
			continue
		}
		absent := &cellindexv1.CellRecoveryPlan_Replica{
			Node:      member.Node,
			Id:        member.ReplicaId,
			Condition: conditionUnreachable,
		}
		if _, isReachable := s.reachableNodes[member.Node]; isReachable {
			absent.Condition = conditionMissing
		}
		replicas = append(replicas, absent)
	}
	return replicas
}

func sortAndCompact(names []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(names)))
}
