package replica

import (
	"context"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/vokara/cellindex/internal/replica/membership"
)

// minHandoverTicks is the shortest leadership that a stall ends. It limits
// the rate of elections when every disk is slow.
const minHandoverTicks = 10

// handover transfers a leadership on request, or because the leader is stalled, slow or unreachable.
type handover struct {
	local     *localState
	raft      *raftNode
	speed     *speedMonitor
	isStalled func() bool
}

// transferLeadership returns nil once lead has ended. With replicaID 0 it chooses the successor.
func (h *handover) transferLeadership(ctx context.Context, lead *leadership, replicaID uint64) error {
	// A new leader may not have heard from a healthy voter yet.
	successor := raft.None
	err := lead.waitUntil(ctx, func() bool {
		successor = h.chooseSuccessorLocked(lead, replicaID)
		if successor != raft.None {
			h.startTransferLocked(lead, successor)
		}
		return successor != raft.None || h.local.ticksSince(lead.startTick) > electionTicks
	})
	if err != nil {
		return err
	}
	if successor == raft.None {
		return newNoSuccessorError(replicaID)
	}
	err = lead.waitUntil(ctx, func() bool { return !lead.transferring })
	switch {
	case lead.ctx.Err() != nil:
		return nil
	case err != nil:
		return err
	default:
		return fmt.Errorf("transfer leadership: replica %d did not take over within %d heartbeats",
			successor, quorumCheckHeartbeats)
	}
}

func newNoSuccessorError(replicaID uint64) error {
	if replicaID == raft.None {
		return fmt.Errorf("%w: transfer leadership: no other voter is healthy", ErrRefused)
	}
	return fmt.Errorf("%w: transfer leadership: replica %d is slow or not a healthy voter", ErrRefused, replicaID)
}

// chooseSuccessorLocked returns a healthy voter, or raft.None. If requestedID names one,
// it refuses a slow one. Otherwise it returns the voter with the lowest call delay among
// those that are not about to be stopped or removed and do not decline, or else any.
func (h *handover) chooseSuccessorLocked(lead *leadership, requestedID uint64) uint64 {
	now := time.Now()
	var successor *peer
	for _, voter := range lead.peers.otherVoters {
		switch {
		case !lead.peers.isHealthy(voter):
		case requestedID != raft.None:
			isSlow := isMuchHigher(voter.estimateCallDelay(now), h.speed.getLeaderDelay(lead, now))
			if voter.id == requestedID && !voter.declinesLeadership && !isSlow {
				return voter.id
			}
		case successor == nil || h.rankSuccessorLocked(voter, now) < h.rankSuccessorLocked(successor, now):
			successor = voter
		}
	}
	if successor == nil {
		return raft.None
	}
	return successor.id
}

// rankSuccessorLocked returns the voter's call delay, plus lastResortPenalty if it should not lead.
func (h *handover) rankSuccessorLocked(voter *peer, now time.Time) time.Duration {
	const lastResortPenalty = time.Hour
	descriptor := h.local.descriptor.Load()
	isLeaving := membership.HasPermit(descriptor, descriptor.FindMember(voter.id).GetNode()) ||
		voter.id == descriptor.Replacement.GetOldReplicaId()
	if isLeaving || voter.declinesLeadership {
		return voter.estimateCallDelay(now) + lastResortPenalty
	}
	return voter.estimateCallDelay(now)
}

func (h *handover) startTransferLocked(lead *leadership, successor uint64) {
	lead.transferring, lead.hasOrderedTakeover = true, true
	lead.updateLeaseLocked()
	h.raft.TransferLeader(successor)
}

// detectAbortLocked resumes proposals once raft has given up a transfer.
func (h *handover) detectAbortLocked(lead *leadership) {
	if lead.transferring {
		lead.transferring = h.raft.BasicStatus().LeadTransferee != raft.None
	}
}

// transferIfStalledLocked replaces a leader that sends heartbeats but cannot
// complete writes. A transfer needs no disk write on the old leader.
func (h *handover) transferIfStalledLocked(lead *leadership) {
	if !h.isStalled() || lead.transferring || h.local.ticksSince(lead.startTick) < minHandoverTicks {
		return
	}
	if successor := h.chooseSuccessorLocked(lead, raft.None); successor != raft.None {
		h.local.logger.Warn("transferring leadership because the disk is stalled", "successor", successor)
		h.local.counters.StallHandovers++
		h.startTransferLocked(lead, successor)
	}
}

func (h *handover) transferIfSlowLocked(lead *leadership) {
	now := time.Now()
	delay, sharesNode := h.speed.publishLeaderDelay(lead, now), h.speed.sharesNodeWithHotReplica()
	if sharesNode {
		delay = max(delay, hotNodeDelay)
	}
	lead.mayBeSlow = delay > slowMargin
	successor := raft.None
	if lead.mayBeSlow && !lead.transferring {
		successor = h.chooseSuccessorLocked(lead, raft.None)
	}
	isSlow := successor != raft.None && isMuchHigher(delay, h.rankSuccessorLocked(lead.peers.byID[successor], now))
	isPersistentlySlow := h.speed.recordTick(isSlow)
	mustTransfer := isPersistentlySlow && (sharesNode || h.speed.congestion.AllowHandover(now))
	if mustTransfer {
		h.local.logger.Warn("transferring leadership because the node is slow",
			"delay", delay,
			"process_delay", h.speed.process.Delay(),
			"log_sync", h.speed.logSync.Median(),
			"successor", successor,
			"successor_delay", lead.peers.byID[successor].estimateCallDelay(now))
		h.local.counters.SlowHandovers++
		h.speed.declineLeadership()
		h.startTransferLocked(lead, successor)
	}
}

// transferToReporterLocked hands over to the follower that has reported the leader's address as unreachable.
func (h *handover) transferToReporterLocked(lead *leadership, reporterID uint64) {
	if lead.transferring {
		return
	}
	if successor := h.chooseSuccessorLocked(lead, reporterID); successor != raft.None {
		h.local.logger.Warn("transferring leadership because the advertised address is unreachable",
			"successor", successor)
		h.speed.declineLeadership()
		h.startTransferLocked(lead, successor)
	}
}
