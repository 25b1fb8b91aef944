package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

const (
	// campaignStagger separates the campaigns of consecutive voters. It exceeds
	// the time for a pre-vote to reach the next voter, which then yields.
	campaignStagger = 30 * time.Millisecond
	// minCampaignDelay lets the other followers notice a closed connection too.
	minCampaignDelay = 5 * time.Millisecond
	// previousLeaderTimeout covers the difference between the restart times of two nodes.
	previousLeaderTimeout = 1500 * time.Millisecond
	// campaignRetryDelay doubles up to maxCampaignBackoff times while pre-votes fail.
	campaignRetryDelay = 100 * time.Millisecond
	maxCampaignBackoff = 2
	// The wait for an election's result doubles up to maxVoteBackoff times, so
	// that one succeeds even if syncing a vote takes several election timeouts.
	maxVoteBackoff = 4
)

// election decides when a replica without a leader campaigns.
//
// The Raft library would wait a random time of one to two election timeouts.
// Here only leaders tick it. A follower drops its leader after one timeout, or
// as soon as the connection closes, and voters campaign in descriptor order.
// A wrong guess is harmless: a pre-vote fails while a majority has a leader.
type election struct {
	// timer fires at deadline. It has no effect while a leader is known.
	timer    *time.Timer
	deadline time.Time
	// silentTicks counts the ticks since the leader's last message.
	silentTicks int
	// lostLeader takes no turn in the order of campaigns.
	lostLeader uint64
	// campaignCount and voteCount count since a leader was last known.
	campaignCount, voteCount int
	// takeover is nil or a leader's order to campaign, received at takeoverTick.
	takeover     *peerpb.RaftMessage
	takeoverTick uint64
}

// ReportDisconnected tells the replica that the connection to address has
// closed. If the leader was there, an election starts without a timeout.
func (r *Replica) ReportDisconnected(address string) {
	r.update(func() {
		for _, member := range r.Descriptor().Members {
			id := member.ReplicaId
			switch {
			case id == r.id || r.getAddressLocked(id) != address:
			case r.leading != nil:
				r.leading.peers.byID[id].connected = false
				r.raft.ReportUnreachable(id)
			case id == r.softState.Lead:
				r.forgetLeaderLocked()
			}
		}
	})
}

func (r *Replica) forgetLeaderLocked() {
	_ = r.raft.ForgetLeader() // It cannot fail on a follower.
}

func (r *Replica) observeLeaderLocked(previousLeader uint64) {
	if r.softState.Lead == raft.None {
		r.election.lostLeader = previousLeader
		r.scheduleCampaignLocked(minCampaignDelay)
		return
	}
	r.counters.LeaderChanges++
	r.election.timer.Stop()
	r.election.silentTicks, r.election.campaignCount, r.election.voteCount = 0, 0, 0
}

// scheduleFirstCampaignLocked lets the previous leader win after a restart of the
// whole cell. Leaders were spread by load, and otherwise one node would win most
// of its cells' elections, just when its caches are cold.
func (r *Replica) scheduleFirstCampaignLocked() {
	if vote := r.hardState.GetVote(); vote == r.id || vote == raft.None {
		r.scheduleCampaignLocked(minCampaignDelay)
	} else {
		r.scheduleCampaignLocked(previousLeaderTimeout)
	}
}

// scheduleCampaignLocked sets the next campaign to this replica's turn after delay.
func (r *Replica) scheduleCampaignLocked(delay time.Duration) {
	for _, member := range r.Descriptor().Members {
		if !member.IsVoter() || member.ReplicaId == r.election.lostLeader {
			continue
		}
		if member.ReplicaId == r.id {
			break
		}
		delay += campaignStagger
	}
	r.election.deadline = time.Now().Add(delay)
	r.election.timer.Reset(delay)
}

func (r *Replica) campaignLocked() {
	if r.softState.Lead != raft.None {
		return
	}
	if remaining := r.lease.getRemainingPromise(); remaining > 0 {
		r.scheduleCampaignLocked(remaining)
		return
	}
	r.scheduleCampaignLocked(campaignRetryDelay << min(r.election.campaignCount, maxCampaignBackoff))
	// A log write in progress may be a vote, whose election a campaign would disturb.
	if r.Descriptor().FindMember(r.id).IsVoter() && !r.writer.busy && !r.isStalledLocked() {
		r.election.campaignCount++
		_ = r.raft.Campaign() // It only ever returns nil.
	}
}

// takeOverLocked follows the order of a leader that transfers its leadership.
// Raft ignores that order while a committed system entry is unapplied, so it is
// repeated after each apply, until the term changes or the leader gives up.
func (r *Replica) takeOverLocked() {
	e := &r.election
	if e.takeover == nil || e.takeover.Term < r.hardState.GetTerm() || r.tickCount-e.takeoverTick >= electionTicks {
		e.takeover = nil
		return
	}
	r.stepPeerMessageLocked(e.takeover)
}

// awaitElectionResultLocked gives the candidate that received this replica's
// vote, possibly the replica itself, time to win.
func (r *Replica) awaitElectionResultLocked() {
	if r.softState.Lead == raft.None {
		r.scheduleCampaignLocked(electionTimeout << min(r.election.voteCount, maxVoteBackoff))
		r.election.voteCount++
	}
}

// yieldToPreCandidateLocked gives a replica that was granted a pre-vote time
// to ask for the vote.
func (r *Replica) yieldToPreCandidateLocked() {
	if time.Until(r.election.deadline) < campaignRetryDelay {
		r.scheduleCampaignLocked(campaignRetryDelay)
	}
}

// learnCommitFromVoterLocked commits the entry that a replica which refuses a
// pre-vote has applied, if the local log has it.
//
// A leader can die after telling only a demoted voter that the joint
// configuration has ended. The others would then wait for a vote that it refuses
// if its log is longer, and it would never campaign itself.
func (r *Replica) learnCommitFromVoterLocked(response *peerpb.RaftMessage) {
	term, err := r.log.Term(response.Commit)
	// The view may not match raft's log while a write is in progress.
	isInLog := err == nil && term == response.LogTerm && !r.writer.busy
	if !isInLog || response.Commit <= r.hardState.GetCommit() || r.softState.Lead != raft.None || r.softState.RaftState == raft.StateCandidate {
		return
	}
	// The library accepts a commit index only from a leader.
	r.stepRaftLocked(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: &response.From, Term: r.hardState.Term, Commit: &response.Commit})
	r.forgetLeaderLocked()
	r.drainReadyLocked()
}

// observeVoteRequestLocked shortens the wait after a split vote.
func (r *Replica) observeVoteRequestLocked(request *peerpb.RaftMessage) {
	if r.softState.RaftState == raft.StateCandidate && request.Term == r.hardState.GetTerm() {
		r.scheduleCampaignLocked(campaignStagger << min(r.election.voteCount, maxVoteBackoff))
	}
}
