package replica

import (
	"time"

	"go.etcd.io/raft/v3"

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
	// After the sync of a vote, that wait is at least voteSyncFactor times the duration of the sync.
	voteSyncFactor = 2
	// On a slow network, a replica gives a candidate candidateRoundTripCount round trips after a vote or pre-vote.
	candidateRoundTripCount = 2
	// minDeferralTicks is how long a pre-candidate leaves the term to another on any network.
	minDeferralTicks = 2
)

// election decides when a replica without a leader campaigns.
//
// The Raft library would wait a random time of one to two election timeouts.
// Here only leaders tick it. A follower drops its leader after one timeout, or as soon as the
// connection closes or that leader campaigns. Voters campaign in descriptor order, slow ones last.
// A wrong guess is harmless: a pre-vote fails while a majority has a leader.
type election struct {
	local      *localState
	raft       *raftNode
	outbox     *outbox
	log        *logView
	speed      *speedMonitor
	roundTrips *roundTripMonitor
	// isWritingLog and isStalled describe the replica's disk.
	isWritingLog, isStalled func() bool

	// timer fires at deadline. It has no effect while a leader is known.
	timer    *time.Timer
	deadline time.Time
	// silentTicks counts the ticks since the leader's last message.
	silentTicks uint64
	// lostLeader takes no turn in the order of campaigns.
	lostLeader uint64
	// campaignCount and voteCount count since a leader was last known.
	campaignCount, voteCount int
	// voteTick is the tick of the last vote, if voteCount is positive.
	voteTick uint64
	// voteSyncEndTime ends the wait that the sync of the last vote has caused.
	voteSyncEndTime time.Time
	// requestedTerm is the term of the last requestPreVotes.
	requestedTerm uint64
	// deferredTerm is 0, or the term of the last pre-vote for a lower replica ID. The first was at deferredTick.
	deferredTerm, deferredTick uint64
	// transferOrder is nil or a leader's order to campaign, received at transferOrderTick.
	transferOrder     *peerpb.RaftMessage
	transferOrderTick uint64
}

func (e *election) recordLeaderMessage() { e.silentTicks = 0 }

// recordTick drops a leader that has been silent for too long.
func (e *election) recordTick() {
	e.silentTicks++
	if e.silentTicks >= e.local.getSilenceTimeoutTicks() {
		e.raft.dropLeader()
	}
}

func (e *election) observeLeaderChange(previousLeader uint64) {
	if !e.raft.hasLeader() {
		e.lostLeader = previousLeader
		e.scheduleCampaign(minCampaignDelay + e.speed.getCampaignPenalty())
		return
	}
	e.local.counters.LeaderChanges++
	e.timer.Stop()
	e.silentTicks, e.campaignCount, e.voteCount, e.deferredTerm = 0, 0, 0, 0
}

// scheduleFirstCampaign lets the previous leader win after a restart of the
// whole cell. Leaders were spread by load, and otherwise one node would win most
// of its cells' elections, just when its caches are cold.
func (e *election) scheduleFirstCampaign() {
	if vote := e.raft.hardState.GetVote(); vote == e.local.id || vote == raft.None {
		e.scheduleCampaign(minCampaignDelay)
	} else {
		e.scheduleCampaign(previousLeaderTimeout)
	}
}

// scheduleCampaign sets the next campaign to this replica's turn after delay.
func (e *election) scheduleCampaign(delay time.Duration) {
	for _, member := range e.local.descriptor.Load().Members {
		if !member.IsVoter() || member.ReplicaId == e.lostLeader {
			continue
		}
		if member.ReplicaId == e.local.id {
			break
		}
		delay += campaignStagger
	}
	e.deadline = time.Now().Add(delay)
	e.timer.Reset(delay)
}

func (e *election) startCampaign() {
	if e.raft.hasLeader() {
		return
	}
	e.scheduleCampaign(campaignRetryDelay << min(e.campaignCount, maxCampaignBackoff))
	if e.voteCount > 0 && e.awaitsCandidate(e.voteTick) {
		return
	}
	// A log write in progress may be a vote, whose election a campaign would disturb.
	if e.local.descriptor.Load().FindMember(e.local.id).IsVoter() && !e.isWritingLog() && !e.isStalled() {
		e.campaignCount++
		// The response to a ping then precedes the one to the pre-vote.
		e.roundTrips.pingVoters()
		if e.raft.isCandidate() {
			e.requestPreVotes()
		} else {
			_ = e.raft.Campaign() // It only ever returns nil.
		}
	}
}

// requestPreVotes begins the next campaign of a candidate, which raft would make discard the votes that are still being
// synced. A voter's response follows its vote, so the candidacy lasts until one arrives.
func (e *election) requestPreVotes() {
	e.requestedTerm = e.raft.term() + 1
	for _, voter := range e.local.descriptor.Load().ListVoters() {
		if voter.ReplicaId != e.local.id {
			e.outbox.sendMessage(&peerpb.RaftMessage{
				Type: peerpb.RaftMessage_PRE_VOTE, To: voter.ReplicaId, Term: e.requestedTerm,
				LogTerm: e.log.lastTerm, Index: e.log.lastIndex,
			})
		}
	}
}

// isAnswerToCandidate reports whether response answers requestPreVotes.
func (e *election) isAnswerToCandidate(response *peerpb.RaftMessage) bool {
	return response.Type == peerpb.RaftMessage_PRE_VOTE_RESPONSE && e.raft.isCandidate() &&
		e.requestedTerm == e.raft.term()+1 && (response.Reject || response.Term == e.requestedTerm)
}

// awaitsCandidate reports whether the network is too slow for a candidate to have used a grant of grantTick.
func (e *election) awaitsCandidate(grantTick uint64) bool {
	return e.local.ticksSince(grantTick) < candidateRoundTripCount*e.local.slowRoundTripTicks
}

// isDeferring reports whether this replica leaves the next term to a pre-candidate with a lower ID. If their
// pre-votes cross, both would become candidates and split the vote, which on slow disks costs several syncs.
func (e *election) isDeferring() bool {
	isRecent := e.local.ticksSince(e.deferredTick) < minDeferralTicks || e.awaitsCandidate(e.deferredTick)
	return e.deferredTerm == e.raft.term()+1 && isRecent
}

func (e *election) receiveTransferOrder(order *peerpb.RaftMessage) {
	e.transferOrder, e.transferOrderTick = order, e.local.tickCount
	e.followTransferOrder()
}

// followTransferOrder follows the order of a leader that transfers its leadership.
// Raft ignores that order while a committed system entry is unapplied, so it is
// repeated after each apply, until the term changes or the leader gives up.
func (e *election) followTransferOrder() {
	if e.transferOrder == nil || e.transferOrder.Term < e.raft.term() ||
		e.local.ticksSince(e.transferOrderTick) >= electionTicks {
		e.transferOrder = nil
		return
	}
	e.raft.stepPeerMessage(e.transferOrder)
}

// postponeCampaign gives the candidate that received this replica's
// vote, possibly the replica itself, time to win.
func (e *election) postponeCampaign() {
	if !e.raft.hasLeader() {
		e.scheduleCampaign(electionTimeout << min(e.voteCount, maxVoteBackoff))
		e.voteCount, e.voteTick = e.voteCount+1, e.local.tickCount
	}
}

// observeLogSync extends the wait for an election's result, because the other voters may sync their votes as slowly.
func (e *election) observeLogSync(duration time.Duration) {
	if e.raft.hasLeader() || e.voteCount == 0 {
		return
	}
	delay := min(voteSyncFactor*duration, electionTimeout<<maxVoteBackoff)
	e.voteSyncEndTime = time.Now().Add(delay)
	if e.voteSyncEndTime.After(e.deadline) {
		e.scheduleCampaign(delay)
	}
}

// awaitsVoteSyncs reports whether the election in which this replica has voted may still wait for a disk.
func (e *election) awaitsVoteSyncs() bool {
	return e.voteCount > 0 && (e.isWritingLog() || time.Now().Before(e.voteSyncEndTime))
}

func (e *election) receiveVoteRequest(message *peerpb.RaftMessage) {
	// A replica becomes a voter only after it has installed a snapshot. An empty
	// one that is asked to vote has lost its disk, and with it its earlier votes.
	if e.log.appliedIndex == 0 {
		return
	}
	// A leader that campaigns has stepped down. It may be unable to receive, so this replica does not yield to it.
	isNewCampaign := message.Type == peerpb.RaftMessage_PRE_VOTE && message.Term > e.raft.term()
	if isNewCampaign && message.From == e.raft.leaderID() {
		e.raft.dropLeader()
		e.raft.drainReady()
		return
	}
	if isNewCampaign && e.awaitsVoteSyncs() {
		return
	}
	if message.Type == peerpb.RaftMessage_VOTE {
		e.observeVoteRequest(message)
	}
	e.raft.stepPeerMessage(message)
}

// observeVoteRequest shortens the wait after a split vote.
func (e *election) observeVoteRequest(request *peerpb.RaftMessage) {
	if e.raft.isCandidate() && request.Term == e.raft.term() {
		e.scheduleCampaign(campaignStagger << min(e.voteCount, maxVoteBackoff))
	}
}

func (e *election) receiveVoteResponse(response *peerpb.RaftMessage) {
	if e.isAnswerToCandidate(response) {
		_ = e.raft.Campaign()
		e.raft.drainReady()
	}
	if response.Type == peerpb.RaftMessage_PRE_VOTE_RESPONSE && !response.Reject && e.isDeferring() {
		return
	}
	e.raft.stepPeerMessage(response)
	e.learnCommitFromVoter(response)
}

// preparePreVoteResponse yields after a grant, and adds the applied entry to a refusal.
func (e *election) preparePreVoteResponse(response *peerpb.RaftMessage) {
	if !response.Reject {
		e.yieldToPreCandidate(response)
	} else if term, err := e.log.Term(e.log.appliedIndex); err == nil {
		response.Commit, response.LogTerm = e.log.appliedIndex, term
	}
}

// yieldToPreCandidate gives a replica that was granted a pre-vote time
// to ask for the vote.
func (e *election) yieldToPreCandidate(grant *peerpb.RaftMessage) {
	// Repeated grants do not prolong the deferral, because their recipient may be unable to receive them.
	if grant.To < e.local.id && grant.Term != e.deferredTerm {
		e.deferredTerm, e.deferredTick = grant.Term, e.local.tickCount
	}
	if time.Until(e.deadline) < campaignRetryDelay {
		e.scheduleCampaign(campaignRetryDelay)
	}
}

// learnCommitFromVoter commits the entry that a replica which refuses a
// pre-vote has applied, if the local log has it.
//
// A leader can die after telling only a demoted voter that the joint
// configuration has ended. The others would then wait for a vote that it refuses
// if its log is longer, and it would never campaign itself.
func (e *election) learnCommitFromVoter(response *peerpb.RaftMessage) {
	term, err := e.log.Term(response.Commit)
	// The view may not match raft's log while a write is in progress.
	isInLog := err == nil && term == response.LogTerm && !e.isWritingLog()
	if isInLog && response.Commit > e.raft.commitIndex() && !e.raft.hasLeader() && !e.raft.isCandidate() {
		e.raft.commitWithoutLeader(response.From, response.Commit)
	}
}
