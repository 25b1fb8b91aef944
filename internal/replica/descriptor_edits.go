package replica

import (
	"context"
	"fmt"
	"slices"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica/membership"
)

// abandonedLearnerTicks is the silence after which a learner no longer blocks
// the replacement of another member.
const abandonedLearnerTicks = 150

// newReplacementEdit returns the edit of Replica.ReplaceMember.
func newReplacementEdit(oldReplicaID uint64, target *peerpb.Member) descriptorEdit {
	return func(lead *leadership, descriptor *peerpb.CellDescriptor) error {
		if membership.IsReplacedBy(descriptor, oldReplicaID, target.Node) {
			return nil
		}
		if pending := descriptor.Replacement; pending != nil && pending.NewReplicaId != oldReplicaID {
			if !isAbandoned(lead, pending.NewReplicaId) {
				return membership.NewChangeInProgressError(descriptor)
			}
			if err := membership.CancelReplacement(descriptor); err != nil {
				return err
			}
		}
		return membership.AddReplacement(descriptor, oldReplicaID, target)
	}
}

func isAbandoned(lead *leadership, replicaID uint64) (abandoned bool) {
	lead.executor.readState(func() {
		peer := lead.peers.byID[replicaID]
		abandoned = peer != nil && lead.local.ticksSince(peer.lastResponseTick) >= abandonedLearnerTicks
	})
	return abandoned
}

// newPermitEdit returns the edit of Replica.GrantPermit.
func newPermitEdit(ctx context.Context, permit *peerpb.Permit) descriptorEdit {
	return func(lead *leadership, descriptor *peerpb.CellDescriptor) error {
		if slices.ContainsFunc(descriptor.Permits, permit.EqualVT) {
			return nil
		}
		membership.RemovePermit(descriptor, permit.OperationId)
		descriptor.Permits = append(descriptor.Permits, permit.CloneVT())
		healthy, err := lead.probeMembers(ctx)
		if err != nil {
			return err
		}
		for _, voters := range membership.NewQuorum(descriptor) {
			if err := membership.CheckMajority(descriptor, voters, healthy); err != nil {
				return fmt.Errorf("%w: permit for operation %s: %w", ErrRefused, permit.OperationId, err)
			}
		}
		return nil
	}
}
