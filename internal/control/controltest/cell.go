package controltest

import (
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/replica/membership"
)

// simulatedCell is the state that all replicas of a simulated cell share.
type simulatedCell struct {
	fleet          *Fleet
	id             routing.CellID
	initialEffects []byte
	// firstCopyID is above the replica IDs with which the cell was created.
	firstCopyID uint64
	// descriptor is replaced, never modified.
	descriptor *peerpb.CellDescriptor
	// leaderID is 0 while the cell has no running majority.
	leaderID, term uint64
	// caughtUpAt is when the newest learner can be promoted.
	caughtUpAt     time.Time
	callsPerSecond float64
	// refusal, unless it is nil, answers every replacement.
	refusal error
}

func (c *simulatedCell) findLeaderLocked() *peerpb.Member { return c.descriptor.FindMember(c.leaderID) }

func (c *simulatedCell) isStoppedLocked(member *peerpb.Member) bool {
	host := c.fleet.nodes[member.Node]
	return host.server == nil || host.machine.HasFailedDisk
}

func (c *simulatedCell) setDescriptorLocked(next *peerpb.CellDescriptor) {
	for _, member := range c.descriptor.GetMembers() {
		delete(c.fleet.nodes[member.Node].cells, c.id)
	}
	for _, member := range next.Members {
		c.fleet.nodes[member.Node].cells[c.id] = c
	}
	c.descriptor = next
}

// advanceLocked does what the cell would have done by itself since the last call.
func (c *simulatedCell) advanceLocked() {
	c.electLeaderLocked()
	index := slices.IndexFunc(c.descriptor.Members, c.canPromoteLocked)
	if c.leaderID == 0 || index < 0 {
		return
	}
	next := c.descriptor.CloneVT()
	next.Version++
	next.Members[index].Role = peerpb.Member_VOTER
	membership.RemoveMember(next, next.Replacement.GetOldReplicaId())
	next.Replacement = nil
	c.setDescriptorLocked(next)
	c.electLeaderLocked()
}

func (c *simulatedCell) electLeaderLocked() {
	voters := c.descriptor.ListVoters()
	running := slices.DeleteFunc(slices.Clone(voters), c.isStoppedLocked)
	if len(running) <= len(voters)/2 {
		c.leaderID = 0
	} else if !slices.Contains(running, c.findLeaderLocked()) {
		c.leaderID, c.term = running[0].ReplicaId, c.term+1
	}
}

func (c *simulatedCell) canPromoteLocked(member *peerpb.Member) bool {
	namesMember := func(permit *peerpb.Permit) bool { return slices.Contains(permit.Nodes, member.Node) }
	return !member.IsVoter() && !c.isStoppedLocked(member) && !time.Now().Before(c.caughtUpAt) &&
		!c.fleet.nodes[member.Node].machine.StallsCopies && !slices.ContainsFunc(c.descriptor.Permits, namesMember)
}

func (c *simulatedCell) applyOrderLocked(request *peerpb.ChangeCellRequest) error {
	if request.ControlEpoch < c.descriptor.ControlEpoch {
		return status.Errorf(codes.PermissionDenied, "control epoch is %d, expected at least %d",
			request.ControlEpoch, c.descriptor.ControlEpoch)
	}
	actual := &peerpb.DescriptorVersion{Incarnation: c.descriptor.Incarnation, Version: c.descriptor.Version}
	if expected := request.ExpectedDescriptor; expected != nil && !expected.EqualVT(actual) {
		return status.Errorf(codes.OutOfRange, "descriptor has %v, expected %v", actual, expected)
	}
	next := c.descriptor.CloneVT()
	next.Version, next.ControlEpoch = next.Version+1, request.ControlEpoch
	switch change := request.Change.(type) {
	case *peerpb.ChangeCellRequest_ReplaceMember_:
		if c.refusal != nil {
			return c.refusal
		}
		if pending := next.FindMember(next.Replacement.GetNewReplicaId()); pending != nil &&
			pending.ReplicaId != change.ReplaceMember.OldReplicaId && c.isStoppedLocked(pending) {
			membership.RemoveMember(next, pending.ReplicaId) // The learner is abandoned.
			next.Replacement = nil
		}
		if err := addLearner(next, change.ReplaceMember); err != nil {
			return err
		}
		c.caughtUpAt = time.Now().Add(c.fleet.config.CopyDuration)
		c.fleet.statistics.CopyCount++
		if change.ReplaceMember.OldReplicaId >= c.firstCopyID {
			c.fleet.statistics.RepeatedCopyCount++
		}
	case *peerpb.ChangeCellRequest_CancelReplacement_:
		membership.RemoveMember(next, next.Replacement.GetNewReplicaId())
		next.Replacement = nil
	case *peerpb.ChangeCellRequest_GrantPermit:
		membership.RemovePermit(next, change.GrantPermit.OperationId)
		next.Permits = append(next.Permits, change.GrantPermit)
	case *peerpb.ChangeCellRequest_ReleasePermit_:
		membership.RemovePermit(next, change.ReleasePermit.OperationId)
	case *peerpb.ChangeCellRequest_TransferLeadership_:
		c.fleet.statistics.TransferCount++
		target := next.FindMember(change.TransferLeadership.ReplicaId)
		if c.fleet.nodes[target.GetNode()] == nil || c.fleet.nodes[target.Node].machine.IsRefusedAsLeader {
			return status.Errorf(codes.FailedPrecondition, "node %q cannot lead", target.GetNode())
		}
		c.leaderID, c.term = target.ReplicaId, c.term+1
		return nil
	}
	c.setDescriptorLocked(next)
	return nil
}

// addLearner follows the contract of replica.Replica.ReplaceMember.
func addLearner(descriptor *peerpb.CellDescriptor, change *peerpb.ChangeCellRequest_ReplaceMember) error {
	old, learner := descriptor.FindMember(change.OldReplicaId), change.Target
	learner.ReplicaId, learner.Role = descriptor.NextReplicaId, peerpb.Member_LEARNER
	switch pending := descriptor.Replacement; {
	case pending != nil && pending.NewReplicaId != change.OldReplicaId:
		return status.Errorf(codes.Aborted, "replica %d is being replaced", pending.OldReplicaId)
	case old == nil && change.OldReplicaId != 0:
		return status.Errorf(codes.FailedPrecondition, "replica %d is not a member", change.OldReplicaId)
	case old.IsVoter():
		descriptor.Replacement = &peerpb.Replacement{OldReplicaId: old.ReplicaId}
	default:
		membership.RemoveMember(descriptor, change.OldReplicaId)
	}
	if descriptor.Replacement != nil {
		descriptor.Replacement.NewReplicaId = learner.ReplicaId
	}
	descriptor.Members = append(descriptor.Members, learner)
	descriptor.NextReplicaId++
	return nil
}
