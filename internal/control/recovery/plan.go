package recovery

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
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

// plan describes a new incarnation that starts from source.
type plan struct {
	summary    *cellindexv1.CellRecoveryPlan
	source     replicaCopy
	descriptor *peerpb.CellDescriptor
	// effects correct the ownership of source.
	effects   kv.Batch
	inventory cellInventory
	fork      *peerpb.Fork
}

// chooseSource chooses among the copies on node, or among all if node is empty.
func (s cellInventory) chooseSource(node string) (replicaCopy, error) {
	source, found := s.findMostCompleteCopy(node)
	if !found {
		return source, fmt.Errorf("%s has no readable replica on %s", s.cell, cmp.Or(node, "any reachable node"))
	}
	return source, nil
}

// planRecovery chooses the source, from sourceNode unless that is empty.
func (s cellInventory) planRecovery(sourceNode string) (plan, error) {
	source, err := s.chooseSource(sourceNode)
	if err != nil {
		return plan{}, err
	}
	if s.hasIntactMajority() {
		current := s.findNewestDescriptor()
		return plan{}, fmt.Errorf(
			"%s needs no recovery: the replicas on %s are a majority of its %d voters, and none is suspect",
			s.cell,
			strings.Join(s.listIntactVoters(current), ", "),
			len(current.ListVoters()),
		)
	}
	return s.newPlan(source), nil
}

func (s cellInventory) newPlan(source replicaCopy) plan {
	current := s.findNewestDescriptor()
	descriptor, members := s.newIncarnation(current, source), s.addMappedVoters(current.Members)
	summary := &cellindexv1.CellRecoveryPlan{
		Cell:              s.cell.String(),
		Incarnation:       descriptor.Incarnation,
		Source:            source.describe(),
		Replicas:          s.describeReplicas(members),
		Voters:            []string{source.node.Name},
		AffectedBuckets:   s.describeAffectedBuckets(source),
		UncommittedWrites: source.UncommittedWrites,
		ProtocolVersion:   peerpb.CurrentProtocol,
	}
	for _, member := range members {
		if member.IsVoter() && member.Node != source.node.Name {
			summary.DiscardedNodes = append(summary.DiscardedNodes, member.Node)
		}
	}
	summary.DiscardedNodes = sortAndCompact(summary.DiscardedNodes)
	return plan{summary: summary, source: source, descriptor: descriptor, inventory: s}
}

// planRecreation discards the replicas on the mapped nodes. It refuses while a replica that the
// backup does not supersede is readable, or may be once it has started.
func (s cellInventory) planRecreation() (*cellindexv1.CellRecoveryPlan, error) {
	if source, found := s.findMostCompleteCopy(""); found && !s.isSupersededByBackup() {
		return nil, fmt.Errorf(
			"%s has a readable replica on %s, which 'cellindex cell recover' can keep",
			s.cell,
			source.node.Name,
		)
	}
	for _, c := range s.copies {
		if c.canBecomeReadable() {
			return nil, fmt.Errorf(
				"the replica of %s on %s is not known to be damaged: %s",
				s.cell,
				c.node.Name,
				c.OpenError,
			)
		}
	}
	return &cellindexv1.CellRecoveryPlan{
		Cell:            s.cell.String(),
		Replicas:        s.describeReplicas(s.addMappedVoters(nil)),
		DiscardedNodes:  sortAndCompact(s.mappedNodes),
		ProtocolVersion: peerpb.CurrentProtocol,
	}, nil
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

// newIncarnation makes source the only voter. Each other reachable node that had
// a voter gets a learner, which the cell promotes without the control cell.
func (s cellInventory) newIncarnation(current *peerpb.CellDescriptor, source replicaCopy) *peerpb.CellDescriptor {
	descriptor := &peerpb.CellDescriptor{
		CellId:          current.CellId,
		Incarnation:     max(current.Incarnation, s.fence.GetIncarnation()) + 1,
		Version:         current.Version + 1,
		NextReplicaId:   max(current.NextReplicaId, source.Manifest.ReplicaId+1),
		ControlEpoch:    current.ControlEpoch,
		ProtocolVersion: peerpb.CurrentProtocol,
		Members:         []*peerpb.Member{newMember(source.Manifest.ReplicaId, source.node, peerpb.Member_VOTER)},
	}
	voters := current.ListVoters()
	for _, voter := range voters {
		node, isReachable := s.reachableNodes[voter.Node]
		if isReachable && peerpb.FindMemberOn(descriptor.Members, voter.Node) == nil &&
			voter.Role != peerpb.Member_OUTGOING_VOTER &&
			len(descriptor.Members) < len(voters) {
			descriptor.Members = append(
				descriptor.Members,
				newMember(descriptor.NextReplicaId, node, peerpb.Member_LEARNER),
			)
			descriptor.NextReplicaId++
		}
	}
	return descriptor
}

func newMember(replicaID uint64, node routing.Node, role peerpb.Member_Role) *peerpb.Member {
	return &peerpb.Member{ReplicaId: replicaID, Node: node.Name, Rack: node.Rack, Address: node.Address, Role: role}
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
