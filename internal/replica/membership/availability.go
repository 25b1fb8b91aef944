package membership

import (
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/raft/v3/quorum"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// RemovePermit deletes the permit of operationID, if there is one.
func RemovePermit(descriptor *peerpb.CellDescriptor, operationID string) {
	descriptor.Permits = slices.DeleteFunc(descriptor.Permits, func(permit *peerpb.Permit) bool {
		return permit.OperationId == operationID
	})
}

// HasPermit reports whether some operation may stop node.
func HasPermit(descriptor *peerpb.CellDescriptor, node string) bool {
	return slices.ContainsFunc(descriptor.Permits, func(permit *peerpb.Permit) bool {
		return slices.Contains(permit.Nodes, node)
	})
}

// CheckMajority fails unless voters is empty or most of them are available.
func CheckMajority(descriptor *peerpb.CellDescriptor, voters quorum.MajorityConfig, healthy []uint64) error {
	unavailable := describeUnavailableVoters(descriptor, voters, healthy)
	availableCount, majoritySize := len(voters)-len(unavailable), len(voters)/2+1
	if len(voters) == 0 || availableCount >= majoritySize {
		return nil
	}
	return fmt.Errorf("%s would have %d of %d voters available and needs %d; unavailable: %s",
		routing.CellID(descriptor.CellId), availableCount, len(voters), majoritySize, strings.Join(unavailable, ", "))
}

// CheckJointConfiguration fails unless the incoming voter is healthy, and the
// new voters have an available majority or more available members than the old.
func CheckJointConfiguration(joint *peerpb.CellDescriptor, healthy []uint64) error {
	for _, member := range joint.Members {
		if member.Role == peerpb.Member_INCOMING_VOTER && !slices.Contains(healthy, member.ReplicaId) {
			return fmt.Errorf("learner %d on %s did not sync a probe entry", member.ReplicaId, member.Node)
		}
	}
	voters := NewQuorum(joint)
	newUnavailable := describeUnavailableVoters(joint, voters[0], healthy)
	oldUnavailable := describeUnavailableVoters(joint, voters[1], healthy)
	if len(newUnavailable) < len(oldUnavailable) {
		return nil
	}
	return CheckMajority(joint, voters[0], healthy)
}

// describeUnavailableVoters has one element for each of voters that is not
// healthy or may be stopped.
func describeUnavailableVoters(
	descriptor *peerpb.CellDescriptor,
	voters quorum.MajorityConfig,
	healthy []uint64,
) []string {
	var unavailable []string
	for _, id := range voters.Slice() {
		node := descriptor.FindMember(id).Node
		switch {
		case !slices.Contains(healthy, id):
			unavailable = append(unavailable, node+" (unhealthy)")
		case HasPermit(descriptor, node):
			unavailable = append(unavailable, node+" (reserved)")
		}
	}
	return unavailable
}
