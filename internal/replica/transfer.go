package replica

import (
	"context"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
)

const (
	// logStallTicks is how long a log write may take before the disk counts as stalled.
	logStallTicks = 6
	// machineStallTicks is the same for the state machine. It is longer because
	// a write burst can stall the stores of all replicas alike.
	machineStallTicks = 20
	// minHandoverTicks is the shortest leadership that a stall ends. It limits
	// the rate of elections when every disk is slow.
	minHandoverTicks = 10
)

// TransferLeadership makes the voter replicaID the leader, or the most suitable
// voter if replicaID is 0. It returns nil once this replica no longer leads.
// Commands wait during the attempt, which ends after about an election timeout.
func (r *Replica) TransferLeadership(ctx context.Context, replicaID uint64) error {
	lead, err := r.waitForServing(ctx)
	if err != nil || replicaID == r.id {
		return err
	}
	// A new leader may not have heard from a healthy voter yet.
	successor := raft.None
	err = r.waitUntil(ctx, lead, func() bool {
		if successor = r.chooseSuccessorLocked(replicaID); successor != raft.None {
			r.startTransferLocked(successor)
		}
		return successor != raft.None || r.tickCount-lead.startTick > electionTicks
	})
	if err != nil {
		return err
	}
	if successor == raft.None {
		return newNoSuccessorError(replicaID)
	}
	err = r.waitUntil(ctx, lead, func() bool { return !lead.transferring })
	switch {
	case lead.ctx.Err() != nil:
		return nil
	case err != nil:
		return err
	default:
		return fmt.Errorf("transfer leadership: replica %d did not take over within %d heartbeats", successor, quorumCheckHeartbeats)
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
func (r *Replica) chooseSuccessorLocked(requestedID uint64) uint64 {
	now := time.Now()
	var successor *peer
	for _, voter := range r.leading.peers.otherVoters {
		switch {
		case !r.isHealthyLocked(voter):
		case requestedID != raft.None:
			isSlow := voter.declinesLeadership || isMuchHigher(voter.estimateCallDelay(now), r.getLeaderDelayLocked(now))
			if voter.id == requestedID && !isSlow {
				return voter.id
			}
		case successor == nil || r.rankSuccessor(voter, now) < r.rankSuccessor(successor, now):
			successor = voter
		}
	}
	if successor == nil {
		return raft.None
	}
	return successor.id
}

// rankSuccessor returns the voter's call delay, plus lastResortPenalty if it should not lead.
func (r *Replica) rankSuccessor(voter *peer, now time.Time) time.Duration {
	const lastResortPenalty = time.Hour
	descriptor := r.Descriptor()
	isLeaving := hasPermit(descriptor, descriptor.FindMember(voter.id).GetNode()) ||
		voter.id == descriptor.Replacement.GetOldReplicaId()
	if isLeaving || voter.declinesLeadership {
		return voter.estimateCallDelay(now) + lastResortPenalty
	}
	return voter.estimateCallDelay(now)
}

func (r *Replica) startTransferLocked(successor uint64) {
	r.leading.transferring, r.leading.hasOrderedTakeover = true, true
	r.updateLeaseLocked()
	r.raft.TransferLeader(successor)
}

func (r *Replica) tickLeaderLocked(heartbeatDue bool) {
	lead := r.leading
	lead.recentCommits[r.tickCount%maxLagTicks] = r.hardState.GetCommit()
	r.startReconcilerLocked()
	r.handOverIfStalledLocked()
	r.handOverIfSlowLocked()
	if heartbeatDue {
		// A new round makes the heartbeat measure the round trips and renew the lease.
		lead.reads.startRound(time.Now())
		r.raft.Tick()
	}
	if lead.transferring {
		lead.transferring = r.raft.BasicStatus().LeadTransferee != raft.None
	}
}

// handOverIfStalledLocked replaces a leader that sends heartbeats but cannot
// complete writes. A transfer needs no disk write on the old leader.
func (r *Replica) handOverIfStalledLocked() {
	if !r.isStalledLocked() || r.leading.transferring || r.tickCount-r.leading.startTick < minHandoverTicks {
		return
	}
	if successor := r.chooseSuccessorLocked(raft.None); successor != raft.None {
		r.logger.Warn("transferring leadership because the disk is stalled", "successor", successor)
		r.counters.StallHandovers++
		r.startTransferLocked(successor)
	}
}

func (r *Replica) isStalledLocked() bool {
	return (r.writer.busy && r.tickCount-r.writer.startTick >= logStallTicks) ||
		((r.machine.busy || r.machine.lent) && r.tickCount-r.machine.startTick >= machineStallTicks)
}
