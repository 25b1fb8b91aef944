package replica

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// Status describes the replica, also after it has stopped. It performs no I/O.
// The caller must not modify the descriptor in the result.
func (r *Replica) Status() *peerpb.ReplicaStatus {
	r.mu.Lock()
	defer r.mu.Unlock()
	status := &peerpb.ReplicaStatus{
		Cell:               r.Descriptor(),
		ReplicaId:          r.id,
		Term:               r.hardState.GetTerm(),
		LeaderReplicaId:    r.softState.Lead,
		LastIndex:          r.log.lastIndex,
		LastTerm:           r.log.lastTerm,
		CommitIndex:        r.hardState.GetCommit(),
		AppliedIndex:       r.log.appliedIndex,
		Stalled:            r.isStalledLocked(),
		DeclinesLeadership: r.tickCount < r.speed.declineEndTick,
		Counters:           r.counters.CloneVT(),
	}
	switch {
	case r.leading != nil:
		status.Role = peerpb.ReplicaStatus_LEADER
		status.Serving = r.leading.serving
		for _, member := range status.Cell.Members {
			status.Members = append(status.Members, r.getProgressLocked(member.ReplicaId))
		}
	case r.softState.RaftState != raft.StateFollower:
		status.Role = peerpb.ReplicaStatus_CANDIDATE
	}
	return status
}

func (r *Replica) getProgressLocked(replicaID uint64) *peerpb.MemberProgress {
	peer := r.leading.peers.byID[replicaID]
	now := time.Now()
	leaderDelay := r.getLeaderDelayLocked(now)
	if peer == nil {
		return &peerpb.MemberProgress{
			ReplicaId:            r.id,
			MatchIndex:           r.log.lastIndex,
			Active:               true,
			Healthy:              !r.isStalledLocked(),
			CallDelayNanoseconds: int64(leaderDelay),
		}
	}
	return &peerpb.MemberProgress{
		ReplicaId:            replicaID,
		MatchIndex:           peer.matchIndex,
		Active:               r.isActiveLocked(peer),
		Healthy:              r.isHealthyLocked(peer),
		ReceivingSnapshot:    peer.cancelSnapshot != nil,
		SilentNanoseconds:    (time.Duration(r.tickCount-peer.lastResponseTick) * tickInterval).Nanoseconds(),
		CallDelayNanoseconds: int64(peer.estimateCallDelay(now)),
		Slow:                 isMuchHigher(peer.estimateCallDelay(now), leaderDelay),
	}
}
