package replica

import (
	"context"
	"fmt"

	"go.etcd.io/raft/v3"
	"golang.org/x/sync/semaphore"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/replica/membership"
)

// role begins and ends the replica's leaderships as raft dictates, and publishes the TermState.
type role struct {
	executor *executor
	local    *localState
	raft     *raftNode
	quorum   *readQuorum

	// leading is nil unless the replica is the leader.
	leading *leadership
}

// matchRaftLocked makes leading agree with raft's role and term.
func (r *role) matchRaftLocked() {
	isLeader := r.raft.softState.RaftState == raft.StateLeader
	if !isLeader || !r.leadsInTermLocked(r.raft.term()) {
		r.endLeadershipLocked()
	}
	if isLeader && r.leading == nil {
		r.beginLeadershipLocked()
	}
}

func (r *role) leadsInTermLocked(term uint64) bool { return r.leading != nil && r.leading.term == term }

func (r *role) servesInTermLocked(term uint64) bool {
	return r.leadsInTermLocked(term) && r.leading.serving
}

// getLeaderTermLocked returns 0 unless the replica leads.
func (r *role) getLeaderTermLocked() uint64 {
	if r.leading == nil {
		return 0
	}
	return r.leading.term
}

func (r *role) beginLeadershipLocked() {
	lead := &leadership{
		executor:       r.executor,
		local:          r.local,
		term:           r.raft.term(),
		startTick:      r.local.tickCount,
		peers:          newPeerSet(r.local, r.quorum, r.raft.commitIndex()),
		descriptorSlot: semaphore.NewWeighted(1),
		digestSlot:     semaphore.NewWeighted(1),
	}
	lead.ctx, lead.cancel = context.WithCancel(r.executor.ctx)
	r.leading = lead
	lead.peers.trackMembers()
	r.local.logger.Info("became leader", "term", lead.term)
}

// endLeadershipLocked fails every call that waits for the leadership, if there is one.
func (r *role) endLeadershipLocked() {
	lead := r.leading
	if lead == nil {
		return
	}
	r.leading, lead.ended = nil, true
	r.publishTermStateLocked()
	lead.cancel()

	notLeader := r.local.newNotLeaderError()
	unknown := fmt.Errorf("leadership of term %d ended before the entry was applied: %w", lead.term, ErrOutcomeUnknown)
	r.executor.queueCallbackLocked(func() { lead.proposals.failCommands(unknown, notLeader) })
}

func (r *role) publishTermStateLocked() {
	descriptor := r.local.descriptor.Load()
	state := &TermState{
		Incarnation: descriptor.GetIncarnation(),
		Term:        r.raft.term(),
		ReplicaID:   r.local.id,
		Leader:      descriptor.FindMember(r.raft.leaderID()),
		Serving:     r.leading != nil && r.leading.serving,
	}
	if descriptor != nil && !membership.IsJoint(descriptor) {
		state.Voters, state.DescriptorVersion = membership.NewConfState(descriptor).Voters, descriptor.Version
	}
	r.local.publishTermState(state)
}

// observeResponseLocked records a response. It returns the sender's record, or
// nil unless this replica leads in the response's term and the sender is a member.
func (r *role) observeResponseLocked(response *peerpb.RaftMessage) *peer {
	if !r.leadsInTermLocked(response.Term) {
		return nil
	}
	return r.leading.recordResponseLocked(response)
}

// waitForServing returns the current leadership once it has applied all earlier terms.
func (r *role) waitForServing(ctx context.Context) (*leadership, error) {
	var lead *leadership
	r.executor.readState(func() { lead = r.leading })
	if lead == nil {
		return nil, r.local.newNotLeaderError()
	}
	return lead, lead.waitUntil(ctx, func() bool { return lead.serving })
}
