package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/base/routing"
)

// This file routes ticks, the output of raft and the consequences of any event to the parts.

// advanceLocked follows every event. It does all the work that the current state allows.
func (r *Replica) advanceLocked() {
	r.raft.drainReady()
	if lead := r.role.leading; lead != nil {
		hasProposed := r.proposer.proposeEvaluatedLocked(lead, r.writer.lastQueuedIndex)
		if hasProposed {
			r.raft.drainReady()
		}
	}
	if lead := r.role.leading; lead != nil && r.writer.queuedSize <= maxUnsyncedSize {
		r.committed.addUnsyncedCommits(lead, r.raft.commitIndex())
	}
	r.marks.reportIfNeeded()
	r.quorum.trackMembers()
	r.reads.advanceReads()
	r.machine.wakeIfNeededLocked()
}

// failCallsLocked follows a failure. It does not call the Raft library, which may have panicked.
func (r *Replica) failCallsLocked() {
	r.raft.softState = raft.SoftState{}
	r.role.endLeadershipLocked()
	r.role.publishTermStateLocked()
	r.reads.failReads(r.local.newNotLeaderError())
}

func (r *Replica) handleReadyLocked(ready raft.Ready) {
	r.observeStateChangeLocked(r.raft.mirrorState(ready.HardState, ready.SoftState))
	for _, message := range ready.Messages {
		switch message.GetType() {
		case raftpb.MsgStorageAppend:
			r.writer.queueWriteLocked(message, r.raft.hardState, ready.MustSync)
		case raftpb.MsgStorageApply:
			r.committed.addCommitted(message)
		case raftpb.MsgSnap:
			r.snapshotSender.startSnapshotLocked(r.role.leading, message.GetTo())
		default:
			r.sendRaftLocked(message)
		}
	}
}

func (r *Replica) observeStateChangeLocked(change stateChange) {
	if change.affectsRole {
		r.role.matchRaftLocked()
		if r.raft.leaderID() != change.previousLeaderID {
			r.election.observeLeaderChange(change.previousLeaderID)
		}
		r.role.publishTermStateLocked()
	}
	if change.hasNewVote {
		r.election.postponeCampaign()
	}
}

// deliverResponsesLocked passes on the responses of a completed log write.
func (r *Replica) deliverResponsesLocked(responses []*raftpb.Message) {
	for _, response := range responses {
		if response.GetTo() == r.local.id {
			r.raft.stepMessage(response)
		} else {
			r.sendRaftLocked(response)
		}
	}
}

func (r *Replica) observeLogSyncLocked(duration time.Duration) {
	r.speed.logSync.addSample(duration)
	r.election.observeLogSync(duration)
	r.local.counters.LogSyncs++
	r.local.counters.LogSyncNanoseconds += uint64(duration)
	if observe := r.config.Node.ObserveLogSync; observe != nil {
		observe(routing.CellID(r.Descriptor().CellId), duration)
	}
}

func (r *Replica) isStalledLocked() bool {
	return r.writer.getStallLocked() > 0 || r.machine.getStallLocked() > 0
}

func (r *Replica) tickLocked(heartbeatDue bool) {
	r.local.tickCount++
	r.committed.recordTick()
	r.reads.recordTick()
	r.assembler.recordTick()
	r.roundTrips.recordTick(heartbeatDue)
	r.truncator.startIfDueLocked()
	switch {
	case r.role.leading != nil:
		r.tickLeaderLocked(r.role.leading, heartbeatDue)
	case r.raft.hasLeader():
		r.speed.probeVoters(r.raft.leaderID(), heartbeatDue)
		r.election.recordTick()
	}
}

func (r *Replica) tickLeaderLocked(lead *leadership, heartbeatDue bool) {
	lead.peers.recordTick(r.raft.commitIndex(), r.writer.lastQueuedIndex)
	r.partSender.recordTick(&lead.peers)
	r.reconciler.startIfNeededLocked(lead)
	r.policy.leaveIfStalledLocked(lead)
	r.policy.leaveIfSlowLocked(lead)
	r.policy.leaveIfDiskReadsSlowlyLocked(lead)
	r.transfers.orderEarlyCampaignLocked(lead, r.writer.lastQueuedIndex)
	if heartbeatDue {
		r.sendHeartbeatLocked(lead)
	}
	r.transfers.detectAbortLocked(lead)
}

// sendHeartbeatLocked ticks raft less often on a slow network. That extends the
// quorum check, and the timeout of a transfer, by about two round trips.
func (r *Replica) sendHeartbeatLocked(lead *leadership) {
	// A new round makes the heartbeat measure the round trips.
	r.quorum.requestRound()
	if lead.skippedRaftTickCount < r.local.slowRoundTripTicks/quorumCheckHeartbeats {
		lead.skippedRaftTickCount++
		r.raft.broadcastHeartbeat()
		return
	}
	lead.skippedRaftTickCount = 0
	r.raft.Tick()
}
