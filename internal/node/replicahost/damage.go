package replicahost

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/replica"
	"github.com/vokara/cellindex/internal/replica/membership"
)

// damageState belongs to one run of a replica.
type damageState struct {
	findings chan replica.Damage
	// intendsToStop is set before the last probe of the peers. Of two replicas that
	// decide concurrently, at least one therefore counts the other as stopped.
	intendsToStop atomic.Bool
}

func newDamageState() *damageState { return &damageState{findings: make(chan replica.Damage, 1)} }

func (s *damageState) recordDamage(damage replica.Damage) {
	select {
	case s.findings <- damage:
	default:
	}
}

// stopAfterDamage fails a replica in which a scrub has found damage, once its cell can rebuild it. Until
// then it votes and answers, which is safe because every read of the damage fails its checksum.
func (i *instance) stopAfterDamage() {
	var damage replica.Damage
	select {
	case damage = <-i.damage.findings:
	case <-i.ctx.Done():
		return
	}
	i.logger.Error("replica is damaged, and runs until its cell can spare it", "error", damage.Cause)
	selfID := i.getManifest().ReplicaId
	// The random delay ends a tie.
	for ; i.ctx.Err() == nil; concurrent.Sleep(i.ctx, inspectionInterval/2+rand.N(inspectionInterval)) {
		members := i.probeRunningMembers(i.listPeers())
		switch {
		case members.isScrubPending(damage.ScrubIndex):
			// A successor or a source of the rebuild could have damage that is still unknown.
		case !members.canSpareReplica(selfID):
			i.transferToIntactVoter(members)
		default:
			i.damage.intendsToStop.Store(true)
			if i.probeRunningMembers(i.listPeers()).canSpareReplica(selfID) {
				i.replica.Fail(damage.Cause)
				return
			}
			i.damage.intendsToStop.Store(false)
		}
	}
}

// memberReports holds the reports of one incarnation's running replicas, by replica ID.
type memberReports map[uint64]*peerpb.ReplicaReport

// probeRunningMembers covers this replica and those on nodes.
func (i *instance) probeRunningMembers(nodes []routing.Node) memberReports {
	reports := memberReports{}
	for _, peer := range append(i.probeNodes(nodes), probeResult{report: i.describe()}) {
		if peer.report.GetStatus() != nil && peer.report.Incarnation == i.replica.Descriptor().Incarnation {
			reports[peer.report.ReplicaId] = peer.report
		}
	}
	return reports
}

// findLeader returns the status of the serving leader with the highest term, or nil.
func (m memberReports) findLeader() (leader *peerpb.ReplicaStatus) {
	for _, report := range m {
		if report.Status.Serving && report.Status.Term > leader.GetTerm() {
			leader = report.Status
		}
	}
	return leader
}

func (m memberReports) listHealthyIDs() (ids []uint64) {
	for _, progress := range m.findLeader().GetMembers() {
		if progress.Healthy && m[progress.ReplicaId] != nil {
			ids = append(ids, progress.ReplicaId)
		}
	}
	return ids
}

func (m memberReports) isScrubPending(scrubIndex uint64) bool {
	return slices.ContainsFunc(m.listHealthyIDs(), func(id uint64) bool {
		return m[id].Status.AppliedIndex < scrubIndex || m[id].Status.RunningScrubIndex == scrubIndex
	})
}

// canSpareReplica reports whether the cell has an intact leader, and an available majority without replicaID.
func (m memberReports) canSpareReplica(replicaID uint64) bool {
	leader := m.findLeader()
	if leader == nil || leader.Damage != "" {
		return false
	}
	availableIDs := slices.DeleteFunc(m.listHealthyIDs(), func(id uint64) bool {
		return id == replicaID || m[id].IntendsToStop
	})
	for _, voters := range membership.NewQuorum(leader.Cell) {
		if membership.CheckMajority(leader.Cell, voters, availableIDs) != nil {
			return false
		}
	}
	return true
}

// transferToIntactVoter does nothing unless the replica leads. It skips a reserved or full voter,
// from which the leadership would return.
func (i *instance) transferToIntactVoter(members memberReports) {
	for _, id := range members.listHealthyIDs() {
		descriptor := i.replica.Descriptor()
		member := descriptor.FindMember(id)
		if !i.replica.TermState().Serving || !member.IsVoter() || members[id].Status.Damage != "" {
			continue
		}
		if !membership.HasPermit(descriptor, member.Node) && (!i.host.isFullVoter(member) || i.isCellFull()) {
			err := i.replica.TransferLeadership(i.ctx, id)
			i.logger.Warn("transferred leadership because of damage", "successor", member.Node, "error", err)
		}
	}
}

// preferIntactSources drops the damaged ones of sourceIDs, unless all are. Sending a snapshot would stop them.
func (i *instance) preferIntactSources(descriptor *peerpb.CellDescriptor, sourceIDs []uint64) []uint64 {
	reports := i.probeRunningMembers(slices.DeleteFunc(i.listPeers(), func(node routing.Node) bool {
		return !slices.ContainsFunc(sourceIDs, func(id uint64) bool {
			return descriptor.FindMember(id).GetAddress() == node.Address
		})
	}))
	intactIDs := slices.DeleteFunc(slices.Clone(sourceIDs), func(id uint64) bool {
		return reports[id].GetStatus().GetDamage() != ""
	})
	if len(intactIDs) == 0 {
		return sourceIDs
	}
	return intactIDs
}
