package replica

import (
	"runtime"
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
	if lead := r.role.leading; lead != nil {
		r.advanceLeaderLocked(lead)
	}
	r.advanceFollowerReadsLocked()
	r.machine.wakeIfNeededLocked()
}

func (r *Replica) advanceLeaderLocked(lead *leadership) {
	if r.writer.queuedSize <= maxUnsyncedSize {
		r.committed.addUnsyncedCommits(lead, r.raft.commitIndex())
	}
	r.completeReadsLocked(lead.reads.takeConfirmed(r.log.appliedIndex), nil)
	if lead.reads.needsRound() {
		lead.reads.sendTermChecks(time.Now())
	}
}

func (r *Replica) advanceFollowerReadsLocked() {
	reads := &r.followerReads
	r.completeReadsLocked(reads.takeReady(r.log.appliedIndex), nil)
	switch {
	case len(reads.waiting) == 0:
	case reads.hasExpired() || r.role.leading != nil:
		r.completeReadsLocked(reads.resetRounds(), r.local.newNotLeaderError())
	default:
		reads.requestProgress()
	}
}

func (r *Replica) completeReadsLocked(reads []pendingRead, err error) {
	if len(reads) > 0 {
		r.local.counters.ReadRounds++
		r.executor.queueCallbackLocked(func() { completeReads(reads, err) })
	}
}

// failCallsLocked follows a failure. It does not call the Raft library, which may have panicked.
func (r *Replica) failCallsLocked() {
	r.raft.softState = raft.SoftState{}
	r.role.endLeadershipLocked()
	r.role.publishTermStateLocked()
	r.completeReadsLocked(r.followerReads.resetRounds(), r.local.newNotLeaderError())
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
	r.speed.logSync.Add(duration)
	r.local.counters.LogSyncs++
	r.local.counters.LogSyncNanoseconds += uint64(duration)
	if observe := r.config.Node.ObserveLogSync; observe != nil {
		observe(routing.CellID(r.Descriptor().CellId), duration)
	}
}

func (r *Replica) isStalledLocked() bool {
	return r.writer.isStalledLocked() || r.machineLock.isStalled(r.local.tickCount)
}

// runTimers drives all timeouts.
func (r *Replica) runTimers() error {
	runTicker(r.executor.ctx, r.runTick, r.election.timer, func() { r.executor.runEvent(r.election.startCampaign) })
	return nil
}

func (r *Replica) runTick(heartbeatDue bool) {
	var addresses []string
	r.executor.runEvent(func() {
		r.tickLocked(heartbeatDue)
		r.raft.drainReady()
		addresses = r.outbox.takeUnflushed(nil)
	})
	if len(addresses) > 0 {
		runtime.Gosched() // The other replicas queue their heartbeats meanwhile.
		r.outbox.flushMessages(addresses)
	}
}

func (r *Replica) tickLocked(heartbeatDue bool) {
	r.local.tickCount++
	r.committed.recordTick()
	r.writer.scheduleTruncationLocked()
	switch {
	case r.role.leading != nil:
		r.tickLeaderLocked(r.role.leading, heartbeatDue)
	case r.raft.hasLeader():
		r.speed.probeVoters(r.raft.leaderID())
		r.election.recordTick()
	}
}

func (r *Replica) tickLeaderLocked(lead *leadership, heartbeatDue bool) {
	lead.peers.recordTick(r.raft.commitIndex())
	r.reconciler.startIfNeededLocked(lead)
	r.handover.transferIfStalledLocked(lead)
	r.handover.transferIfSlowLocked(lead)
	lead.peers.areCongested = r.speed.congestion.GetExcessDelay() >= minBatchingCongestion
	deferredID := lead.deferral.chooseFollower(&lead.peers, time.Now())
	if deferredID != lead.deferral.followerID || lead.transferring {
		r.sendDeferredAppendsLocked(lead)
		lead.deferral.followerID = deferredID
	}
	if heartbeatDue {
		// A new round makes the heartbeat measure the round trips and renew the lease.
		lead.reads.startRound(time.Now())
		r.raft.Tick()
	}
	r.handover.detectAbortLocked(lead)
}
