package peerpb

import (
	"cmp"
	"slices"

	"github.com/vokara/cellindex/internal/base/routing"
)

// The following methods compare two processes that have one name, in the cells for which routingMap lists that name.

// HasVoterMissingFrom reports whether r may have a voter of a cell of which other has none.
func (r *NodeReport) HasVoterMissingFrom(other *NodeReport, routingMap *routing.Map) bool {
	return r.countUnreplacedVoters(other, routingMap, func(_, _ *ReplicaReport) bool { return true }) > 0
}

// HasMoreCurrentVoters reports whether r has the latest voter in more cells than other.
func (r *NodeReport) HasMoreCurrentVoters(other *NodeReport, routingMap *routing.Map) bool {
	isSameOrLater := func(a, b *ReplicaReport) bool {
		return cmp.Or(cmp.Compare(a.Incarnation, b.Incarnation), cmp.Compare(a.ReplicaId, b.ReplicaId)) >= 0
	}
	return r.countUnreplacedVoters(other, routingMap, isSameOrLater) >
		other.countUnreplacedVoters(r, routingMap, isSameOrLater)
}

func (r *NodeReport) countUnreplacedVoters(
	other *NodeReport, routingMap *routing.Map, canReplace func(candidate, replica *ReplicaReport) bool,
) (count int) {
	for _, replica := range r.GetReplicas() {
		cell, _ := routingMap.Cell(routing.CellID(replica.CellId))
		isReplaced := slices.ContainsFunc(other.GetReplicas(), func(candidate *ReplicaReport) bool {
			return candidate.CellId == replica.CellId && candidate.mayBeVoter() && canReplace(candidate, replica)
		})
		if replica.mayBeVoter() && !isReplaced && slices.Contains(cell.Nodes, r.Name) {
			count++
		}
	}
	return count
}

func (r *ReplicaReport) mayBeVoter() bool {
	return r.State != ReplicaReport_SUSPECT && (r.Status == nil || r.Status.Cell.FindMember(r.ReplicaId).IsVoter())
}

// ToRoutingNode returns the node as its own settings describe it.
func (r *NodeReport) ToRoutingNode() routing.Node {
	return routing.Node{Name: r.GetName(), Rack: r.GetRack(), Zone: r.GetZone(), Address: r.GetAddress()}
}
