package replica

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/raft/v3/quorum"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// GrantPermit records that the permit's nodes may be stopped. It fails with
// ErrRefused unless a majority of voters is on nodes without any permit and
// syncs a log entry now. A permit replaces one with the same operation ID.
func (r *Replica) GrantPermit(ctx context.Context, controlEpoch uint64, permit *peerpb.Permit) error {
	_, err := r.changeDescriptor(ctx, controlEpoch, func(lead *leadership, descriptor *peerpb.CellDescriptor) error {
		if slices.ContainsFunc(descriptor.Permits, permit.EqualVT) {
			return nil
		}
		removePermit(descriptor, permit.OperationId)
		descriptor.Permits = append(descriptor.Permits, permit.CloneVT())
		healthy, err := r.probeMembers(ctx, lead)
		if err != nil {
			return err
		}
		for _, voters := range newQuorum(descriptor) {
			if err := checkMajority(descriptor, voters, healthy); err != nil {
				return fmt.Errorf("%w: permit for operation %s: %w", ErrRefused, permit.OperationId, err)
			}
		}
		return nil
	})
	return err
}

// ReleasePermit removes the permit of operationID, if there is one.
func (r *Replica) ReleasePermit(ctx context.Context, controlEpoch uint64, operationID string) error {
	_, err := r.changeDescriptor(ctx, controlEpoch, func(_ *leadership, descriptor *peerpb.CellDescriptor) error {
		removePermit(descriptor, operationID)
		return nil
	})
	return err
}

func removePermit(descriptor *peerpb.CellDescriptor, operationID string) {
	descriptor.Permits = slices.DeleteFunc(descriptor.Permits, func(permit *peerpb.Permit) bool {
		return permit.OperationId == operationID
	})
}

func hasPermit(descriptor *peerpb.CellDescriptor, node string) bool {
	return slices.ContainsFunc(descriptor.Permits, func(permit *peerpb.Permit) bool {
		return slices.Contains(permit.Nodes, node)
	})
}

// probeMembers commits an empty entry and returns the IDs of the members that
// sync it promptly. Unlike a recent heartbeat, that proves that a member is
// caught up, and that its process and disk worked after the call began.
func (r *Replica) probeMembers(ctx context.Context, lead *leadership) ([]uint64, error) {
	index, err := r.commitSystemEntry(ctx, lead, &peerpb.SystemEntry{}, nil)
	if err != nil {
		return nil, err
	}
	r.mu.Lock()
	deadlineTick := r.tickCount + maxLagTicks
	r.mu.Unlock()

	var healthy []uint64
	err = r.waitUntil(ctx, lead, func() bool {
		healthy = append(healthy[:0], r.id)
		complete := true
		for id, peer := range lead.peers.byID {
			if peer.matchIndex >= index {
				healthy = append(healthy, id)
			} else if r.tickCount-peer.lastResponseTick <= electionTicks && peer.cancelSnapshot == nil {
				complete = false
			}
		}
		return complete || r.tickCount >= deadlineTick
	})
	return healthy, err
}

// describeUnavailableVoters has one element for each of voters that is not
// healthy or may be stopped.
func describeUnavailableVoters(descriptor *peerpb.CellDescriptor, voters quorum.MajorityConfig, healthy []uint64) []string {
	var unavailable []string
	for _, id := range voters.Slice() {
		node := descriptor.FindMember(id).Node
		switch {
		case !slices.Contains(healthy, id):
			unavailable = append(unavailable, node+" (unhealthy)")
		case hasPermit(descriptor, node):
			unavailable = append(unavailable, node+" (reserved)")
		}
	}
	return unavailable
}

// checkMajority fails unless voters is empty or most of them are available.
func checkMajority(descriptor *peerpb.CellDescriptor, voters quorum.MajorityConfig, healthy []uint64) error {
	unavailable := describeUnavailableVoters(descriptor, voters, healthy)
	availableCount, majoritySize := len(voters)-len(unavailable), len(voters)/2+1
	if len(voters) == 0 || availableCount >= majoritySize {
		return nil
	}
	return fmt.Errorf("%s would have %d of %d voters available and needs %d; unavailable: %s",
		routing.CellID(descriptor.CellId), availableCount, len(voters), majoritySize, strings.Join(unavailable, ", "))
}
