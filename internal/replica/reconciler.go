package replica

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica/membership"
)

// reconciler completes the membership changes that a leader finds in its descriptor.
type reconciler struct {
	executor    *executor
	local       *localState
	outbox      *outbox
	descriptors *descriptorChanger
	transfers   *transferrer
	isStalled   func() bool
}

// startIfNeededLocked runs reconcileDescriptor if the leader has work for it.
func (r *reconciler) startIfNeededLocked(lead *leadership) {
	needsChange := func(member *peerpb.Member) bool { return r.needsChangeLocked(lead, member) }
	hasWork := lead.exitedJoint != nil || slices.ContainsFunc(r.local.descriptor.Load().Members, needsChange)
	if !lead.serving || lead.reconciling || !hasWork {
		return
	}
	lead.reconciling = true
	r.executor.startWorker(func() error {
		err := r.reconcileDescriptor(lead)
		if err != nil && lead.ctx.Err() == nil {
			r.local.logger.Debug("membership change is waiting", "reason", err)
			concurrent.Sleep(lead.ctx, electionTimeout)
		}
		lead.runEvent(func() { lead.reconciling = false })
		return nil
	})
}

func (r *reconciler) needsChangeLocked(lead *leadership, member *peerpb.Member) bool {
	if r.outbox.getAddress(member.ReplicaId) != member.Address {
		return true
	}
	oldReplicaID := r.local.descriptor.Load().Replacement.GetOldReplicaId()
	if member.Role == peerpb.Member_LEARNER && member.ReplicaId != oldReplicaID {
		return r.isCaughtUpLearnerLocked(lead, member)
	}
	return member.Role != peerpb.Member_VOTER
}

func (r *reconciler) isCaughtUpLearnerLocked(lead *leadership, member *peerpb.Member) bool {
	if member.Role != peerpb.Member_LEARNER {
		return false
	}
	if peer := lead.peers.byID[member.ReplicaId]; peer != nil {
		return lead.peers.isHealthy(peer)
	}
	return !r.isStalled() // The member is this replica.
}

// reconcileDescriptor records changed addresses and advances a membership
// change as far as it can. A replacement passes through these descriptors:
//
//	old member      new member
//	VOTER           LEARNER          until the learner has caught up
//	OUTGOING_VOTER  INCOMING_VOTER   joint consensus
//	LEARNER         VOTER
//	removed         VOTER
//
// Each step follows from the descriptor alone, so any leader resumes the change.
//
// The old member is demoted before it is removed because replicas apply a
// configuration only once they know that it is committed. The entry that removes
// it makes that knowledge durable on a majority. Without it, a power loss could
// return them to a joint configuration whose old voter has deleted its data.
func (r *reconciler) reconcileDescriptor(lead *leadership) error {
	for {
		if err := persistJointExit(lead); err != nil {
			return err
		}
		current := r.local.descriptor.Load()
		isReplaced := current.Replacement.GetOldReplicaId() == r.local.id
		isOutgoing := current.FindMember(r.local.id).GetRole() == peerpb.Member_OUTGOING_VOTER
		if isOutgoing || (isReplaced && len(membership.NewConfState(current).Voters) > 1) {
			return r.transfers.transferLeadership(lead.ctx, lead, raft.None)
		}
		next, err := r.descriptors.commitEdit(lead.ctx, NoControlEpoch, r.advanceMembership)
		if err != nil || next.Version == current.Version {
			return err
		}
	}
}

// persistJointExit commits an empty entry if lead.exitedJoint is set. A commit index is synced only with
// a later entry, so a majority would otherwise restart in the joint configuration and need its old voters.
func persistJointExit(lead *leadership) error {
	var joint *peerpb.CellDescriptor
	lead.runEvent(func() { joint = lead.exitedJoint })
	if joint == nil {
		return nil
	}
	if _, err := lead.commitSystemEntry(lead.ctx, &peerpb.SystemEntry{}, nil); err != nil {
		return err
	}
	lead.runEvent(func() { lead.exitedJoint = nil })
	return nil
}

// advanceMembership is the descriptorEdit for one step.
func (r *reconciler) advanceMembership(lead *leadership, descriptor *peerpb.CellDescriptor) error {
	learnerIndex := -1
	lead.runEvent(func() {
		for _, member := range descriptor.Members {
			member.Address = r.outbox.getAddress(member.ReplicaId)
		}
		learnerIndex = slices.IndexFunc(descriptor.Members, func(member *peerpb.Member) bool {
			return r.isCaughtUpLearnerLocked(lead, member)
		})
	})
	old := descriptor.FindMember(descriptor.Replacement.GetOldReplicaId())
	switch {
	case membership.IsJoint(descriptor):
		membership.LeaveJointConfiguration(descriptor)
	case old != nil && !old.IsVoter():
		membership.RemoveMember(descriptor, old.ReplicaId)
		descriptor.Replacement = nil
	case learnerIndex >= 0:
		descriptor.Members[learnerIndex].Role = peerpb.Member_INCOMING_VOTER
		if old != nil && descriptor.Members[learnerIndex].ReplicaId == descriptor.Replacement.NewReplicaId {
			old.Role = peerpb.Member_OUTGOING_VOTER
		}
		healthy, err := lead.probeMembers(lead.ctx)
		if err != nil {
			return err
		}
		return membership.CheckJointConfiguration(descriptor, healthy)
	}
	return nil
}
