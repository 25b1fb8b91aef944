package replica

import (
	"context"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica/membership"
)

// earlyOrderTicks is how long a leader waits for its successor to acknowledge its entries.
const earlyOrderTicks = 3

// transferrer chooses successors and performs leadership transfers. The transferPolicy starts the unrequested ones.
type transferrer struct {
	local  *localState
	raft   *raftNode
	outbox *outbox
	speed  *speedMonitor
}

// transferLeadership returns nil once lead has ended. With replicaID 0 it chooses the successor.
func (t *transferrer) transferLeadership(ctx context.Context, lead *leadership, replicaID uint64) error {
	// A new leader may not have heard from a healthy voter yet.
	var successor *peer
	err := lead.waitUntil(ctx, func() bool {
		successor = t.chooseSuccessorLocked(lead, func(voter *peer) bool {
			return replicaID == raft.None || voter.id == replicaID && t.canTakeOverLocked(lead, voter)
		})
		if successor != nil {
			t.startTransferLocked(lead, successor.id)
		}
		return successor != nil || t.local.ticksSince(lead.startTick) > t.local.getSilenceTimeoutTicks()
	})
	if err != nil {
		return err
	}
	if successor == nil {
		return newNoSuccessorError(replicaID)
	}
	err = lead.waitUntil(ctx, func() bool { return !lead.transferring })
	switch {
	case lead.ctx.Err() != nil:
		return nil
	case err != nil:
		return err
	default:
		return fmt.Errorf("transfer leadership: replica %d did not become the leader within %d heartbeats",
			successor.id, quorumCheckHeartbeats)
	}
}

func newNoSuccessorError(replicaID uint64) error {
	if replicaID == raft.None {
		return fmt.Errorf("%w: transfer leadership: no other voter is healthy", ErrRefused)
	}
	return fmt.Errorf("%w: transfer leadership: replica %d is slow or not a healthy voter", ErrRefused, replicaID)
}

// chooseSuccessorLocked returns the healthy, eligible voter with the lowest call and queue delay, or nil.
// It prefers any other to a last resort.
func (t *transferrer) chooseSuccessorLocked(lead *leadership, isEligible func(*peer) bool) (successor *peer) {
	now := time.Now()
	rankVoter := func(voter *peer) time.Duration {
		if t.isLastResortLocked(voter) {
			return voter.estimateCallDelay(now) + voter.queueDelay + time.Hour
		}
		return voter.estimateCallDelay(now) + voter.queueDelay
	}
	for _, voter := range lead.peers.otherVoters {
		if lead.peers.isHealthy(voter) && isEligible(voter) &&
			(successor == nil || rankVoter(voter) < rankVoter(successor)) {
			successor = voter
		}
	}
	return successor
}

// isLastResortLocked reports whether voter declines the leadership, or is about to be stopped or removed.
func (t *transferrer) isLastResortLocked(voter *peer) bool {
	return voter.declinesLeadership || voter.id == t.local.descriptor.Load().Replacement.GetOldReplicaId() ||
		t.hasPermit(voter.id)
}

func (t *transferrer) hasPermit(replicaID uint64) bool {
	descriptor := t.local.descriptor.Load()
	return membership.HasPermit(descriptor, descriptor.FindMember(replicaID).GetNode())
}

// canTakeOverLocked reports whether voter accepts the leadership, and is not much slower than the leader.
// It cannot decline if the leader is about to be stopped.
func (t *transferrer) canTakeOverLocked(lead *leadership, voter *peer) bool {
	now, isAccepted := time.Now(), !voter.declinesLeadership || t.hasPermit(t.local.id)
	return isAccepted && !isMuchHigher(voter.estimateCallDelay(now), t.speed.getLeaderDelay(lead, now))
}

func (t *transferrer) startTransferLocked(lead *leadership, successorID uint64) {
	lead.transferring = true
	lead.earlyOrderTick = t.local.tickCount + earlyOrderTicks
	t.raft.TransferLeader(successorID)
}

// orderEarlyCampaignLocked orders the successor to campaign before it has acknowledged the entries up to lastIndex.
// Raft waits for that, which with a congested link or a slow disk outlasts every transfer. The order follows those
// entries on their stream. If some were lost, the other voters elect a leader without this one.
func (t *transferrer) orderEarlyCampaignLocked(lead *leadership, lastIndex uint64) {
	if !lead.transferring || lead.earlyOrderTick == 0 || t.local.tickCount < lead.earlyOrderTick {
		return
	}
	successor, hasSentAll := lead.peers.byID[t.raft.BasicStatus().LeadTransferee], false
	if successor == nil || successor.transfer != nil || !lead.peers.hasConnectedMajorityOfOthers() {
		return
	}
	t.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		hasSentAll = hasSentAll || id == successor.id && progress.Next > lastIndex
	})
	if hasSentAll {
		lead.earlyOrderTick = 0
		t.outbox.sendMessage(&peerpb.RaftMessage{
			Type: peerpb.RaftMessage_TIMEOUT_NOW, To: successor.id, Term: lead.term,
		})
	}
}

// detectAbortLocked resumes proposals once raft has given up a transfer.
func (t *transferrer) detectAbortLocked(lead *leadership) {
	if lead.transferring {
		lead.transferring = t.raft.BasicStatus().LeadTransferee != raft.None
	}
}
