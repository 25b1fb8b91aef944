package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

// startReconcilerLocked runs reconcileDescriptor if the leader has work for it.
func (r *Replica) startReconcilerLocked() {
	lead := r.leading
	if !lead.serving || lead.reconciling || !slices.ContainsFunc(r.Descriptor().Members, r.needsChangeLocked) {
		return
	}
	lead.reconciling = true
	r.startWorker(func() error {
		err := r.reconcileDescriptor(lead)
		if err != nil && lead.ctx.Err() == nil {
			r.logger.Debug("membership change is waiting", "reason", err)
			concurrent.Sleep(lead.ctx, electionTimeout)
		}
		r.updateLeadership(lead, func() { lead.reconciling = false })
		return nil
	})
}

func (r *Replica) needsChangeLocked(member *peerpb.Member) bool {
	if r.getAddressLocked(member.ReplicaId) != member.Address {
		return true
	}
	if member.Role == peerpb.Member_LEARNER && member.ReplicaId != r.Descriptor().Replacement.GetOldReplicaId() {
		return r.isCaughtUpLearnerLocked(member)
	}
	return member.Role != peerpb.Member_VOTER
}

func (r *Replica) isCaughtUpLearnerLocked(member *peerpb.Member) bool {
	return member.Role == peerpb.Member_LEARNER && r.getProgressLocked(member.ReplicaId).Healthy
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
func (r *Replica) reconcileDescriptor(lead *leadership) error {
	for {
		current := r.Descriptor()
		if current.Replacement.GetOldReplicaId() == r.id && len(newConfState(current).Voters) > 1 ||
			current.FindMember(r.id).GetRole() == peerpb.Member_OUTGOING_VOTER {
			return r.TransferLeadership(lead.ctx, raft.None)
		}
		next, err := r.changeDescriptor(lead.ctx, NoControlEpoch, r.advanceMembership)
		if err != nil || next.Version == current.Version {
			return err
		}
	}
}

// advanceMembership is the descriptorEdit for one step.
func (r *Replica) advanceMembership(lead *leadership, descriptor *peerpb.CellDescriptor) error {
	learnerPosition := -1
	r.updateLeadership(lead, func() {
		for _, member := range descriptor.Members {
			member.Address = r.getAddressLocked(member.ReplicaId)
		}
		learnerPosition = slices.IndexFunc(descriptor.Members, r.isCaughtUpLearnerLocked)
	})
	old := descriptor.FindMember(descriptor.Replacement.GetOldReplicaId())
	switch {
	case isJoint(descriptor):
		leaveJointConfiguration(descriptor)
	case old != nil && !old.IsVoter():
		removeMember(descriptor, old.ReplicaId)
		descriptor.Replacement = nil
	case learnerPosition >= 0:
		descriptor.Members[learnerPosition].Role = peerpb.Member_INCOMING_VOTER
		if old != nil && descriptor.Members[learnerPosition].ReplicaId == descriptor.Replacement.NewReplicaId {
			old.Role = peerpb.Member_OUTGOING_VOTER
		}
		return r.checkJointConfiguration(lead, descriptor)
	}
	return nil
}

// checkJointConfiguration fails unless the incoming voter is healthy, and the
// new voters have an available majority or more available members than the old.
func (r *Replica) checkJointConfiguration(lead *leadership, joint *peerpb.CellDescriptor) error {
	healthy, err := r.probeMembers(lead.ctx, lead)
	if err != nil {
		return err
	}
	for _, member := range joint.Members {
		if member.Role == peerpb.Member_INCOMING_VOTER && !slices.Contains(healthy, member.ReplicaId) {
			return fmt.Errorf("learner %d on %s did not sync a probe entry", member.ReplicaId, member.Node)
		}
	}
	voters := newQuorum(joint)
	if len(describeUnavailableVoters(joint, voters[0], healthy)) < len(describeUnavailableVoters(joint, voters[1], healthy)) {
		return nil
	}
	return checkMajority(joint, voters[0], healthy)
}

func leaveJointConfiguration(descriptor *peerpb.CellDescriptor) {
	for _, member := range descriptor.Members {
		switch member.Role {
		case peerpb.Member_INCOMING_VOTER:
			member.Role = peerpb.Member_VOTER
		case peerpb.Member_OUTGOING_VOTER:
			member.Role = peerpb.Member_LEARNER
		}
	}
}
