package replica

import (
	"sync"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/storage"
	"github.com/vokara/cellindex/internal/storage/raftlog"
)

// Replica is a running replica. Its methods are safe for concurrent use.
//
// It holds the parts and routes events between them. A part depends only on parts
// that precede it here, and on the functions that connectParts gives it.
type Replica struct {
	config   Config
	stopOnce sync.Once

	// The base.
	local    localState
	outbox   outbox
	executor executor
	raft     raftNode
	log      logView
	quorum   readQuorum

	// Roles and their changes.
	role       role
	follower   follower
	speed      speedMonitor
	roundTrips roundTripMonitor
	election   election
	transfers  transferrer
	policy     transferPolicy
	reports    leaderReports

	// The log and copies of the store.
	scrubber       scrubber
	tables         tableReplicator
	partSender     entryPartSender
	assembler      entryAssembler
	catchUp        catchUpReader
	snapshotSender snapshotSender
	snapshots      snapshotReceiver
	truncator      logTruncator
	writer         logWriter
	history        historyChecker
	marks          markReporter

	// Membership.
	descriptors descriptorChanger
	reconciler  reconciler

	// The state machine.
	committed   applyQueue
	reads       readQueue
	machineTerm machineTerm
	proposer    proposer
	applier     applier
	machine     machineWorker
}

// Done is closed when the replica has stopped or failed. It does not imply
// that the log and store are unused: Stop does.
func (r *Replica) Done() <-chan struct{} { return r.executor.ctx.Done() }

// Err returns why Done is closed, or nil while the replica runs.
func (r *Replica) Err() error { return r.executor.getStopCause() }

// Stop fails all pending calls and waits until the replica no longer uses its
// log, store and state machine. It must also be called after a failure.
func (r *Replica) Stop() {
	r.stopOnce.Do(func() {
		r.executor.fail(ErrStopped)
		r.election.timer.Stop()
		r.proposer.excludeCallers()
		r.executor.workers.Wait()
		defer r.executor.containPanic()
		r.machineTerm.endTerm()
	})
}

// Fail stops the replica with cause, unless it has stopped already. It does not wait.
func (r *Replica) Fail(cause error) { r.executor.fail(cause) }

// ContainPanic turns a panic into a failure of this replica. Defer it
// in any goroutine that works on the replica's behalf.
func (r *Replica) ContainPanic() {
	if value := recover(); value != nil {
		r.executor.reportPanic(value)
	}
}

// Descriptor returns the last applied descriptor. The caller must not modify it.
func (r *Replica) Descriptor() *peerpb.CellDescriptor { return r.local.descriptor.Load() }

// TermState returns the current state without locking.
func (r *Replica) TermState() *TermState { return r.local.termState.Load() }

// Files returns the log and the store of the replica's Config.
func (r *Replica) Files() (*raftlog.Log, *storage.Store) { return r.config.Log, r.config.Store }

// Status describes the replica, also after it has stopped. It performs no I/O.
// The caller must not modify the descriptor in the result.
func (r *Replica) Status() (status *peerpb.ReplicaStatus) {
	r.executor.readState(func() { status = r.getStatusLocked() })
	return status
}

func (r *Replica) getStatusLocked() *peerpb.ReplicaStatus {
	status := &peerpb.ReplicaStatus{
		Cell:               r.Descriptor(),
		ReplicaId:          r.local.id,
		Term:               r.raft.term(),
		LeaderReplicaId:    r.raft.leaderID(),
		LastIndex:          r.log.lastIndex,
		LastTerm:           r.log.lastTerm,
		CommitIndex:        r.raft.commitIndex(),
		AppliedIndex:       r.log.appliedIndex,
		Stalled:            r.isStalledLocked(),
		DeclinesLeadership: r.speed.isDecliningLeadership(),
		RunningScrubIndex:  r.scrubber.getRunningIndexLocked(),
		Damage:             r.scrubber.damage,
		Counters:           r.local.counters.CloneVT(),
	}
	switch lead := r.role.leading; {
	case lead != nil:
		status.Role = peerpb.ReplicaStatus_LEADER
		status.Serving = lead.serving
		if lead.exitedJoint != nil {
			status.Cell = lead.exitedJoint
		}
		for _, member := range status.Cell.Members {
			status.Members = append(status.Members, r.getProgressLocked(lead, member.ReplicaId))
		}
	case r.raft.softState.RaftState != raft.StateFollower:
		status.Role = peerpb.ReplicaStatus_CANDIDATE
	}
	return status
}

func (r *Replica) getProgressLocked(lead *leadership, replicaID uint64) *peerpb.MemberProgress {
	peer := lead.peers.byID[replicaID]
	now := time.Now()
	leaderDelay := r.speed.getLeaderDelay(lead, now)
	if peer == nil {
		return &peerpb.MemberProgress{
			ReplicaId:            r.local.id,
			MatchIndex:           r.log.lastIndex,
			Active:               true,
			Healthy:              !r.isStalledLocked(),
			CallDelayNanoseconds: int64(leaderDelay),
		}
	}
	return &peerpb.MemberProgress{
		ReplicaId:            replicaID,
		MatchIndex:           peer.matchIndex,
		Active:               lead.peers.isActive(peer),
		Healthy:              lead.peers.isHealthy(peer),
		ReceivingSnapshot:    peer.cancelSnapshot != nil,
		SilentNanoseconds:    (time.Duration(r.local.ticksSince(peer.lastResponseTick)) * tickInterval).Nanoseconds(),
		CallDelayNanoseconds: int64(peer.estimateCallDelay(now)),
		Slow:                 isMuchHigher(peer.estimateCallDelay(now), leaderDelay),
	}
}
