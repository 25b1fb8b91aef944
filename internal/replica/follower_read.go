package replica

import (
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

const (
	// readIndexTicks is how long a read waits on a follower.
	readIndexTicks = 2
	// maxReadIndexRequests bounds the rounds of one follower that a leader holds.
	maxReadIndexRequests = 64
)

// followerReads holds the callers of AwaitReadIndex. It mirrors the leader's
// confirmation: the follower numbers the rounds, and the leader answers them.
type followerReads struct {
	readQueue
	leader link
}

// newFollowerReads starts at a random round, so that a response from before a restart matches none.
func newFollowerReads() followerReads {
	firstRound := rand.Uint64() >> 1
	return followerReads{readQueue: readQueue{sentRound: firstRound, answeredRound: firstRound}}
}

// readIndexRequest is a follower's round, which the leader answers once it has applied index.
type readIndexRequest struct {
	round, index uint64
}

// AwaitReadIndex calls complete(nil) once this follower's store includes every
// write that any replica exposed before the call. It needs one exchange with the
// leader, because the two are a majority; in a cell with more than three voters
// it fails.
//
// On failure complete gets a *NotLeaderError. It runs on any goroutine and must not block.
func (r *Replica) AwaitReadIndex(complete func(error)) {
	queued := false
	r.update(func() {
		queued = r.leading == nil && r.softState.Lead != raft.None && r.formsMajorityWithLeader(r.id)
		if queued {
			r.followerReads.add(r.tickCount, complete)
		}
	})
	if !queued {
		complete(r.newNotLeaderError())
	}
}

func (r *Replica) formsMajorityWithLeader(followerID uint64) bool {
	voters := r.TermState().Voters
	return len(voters) <= 3 && slices.Contains(voters, followerID)
}

func (r *Replica) advanceFollowerReadsLocked() {
	f := &r.followerReads
	r.completeReadsLocked(f.takeReady(r.log.appliedIndex), nil)
	if len(f.waiting) == 0 {
		return
	}
	if r.tickCount-f.waiting[0].startTick > readIndexTicks || r.leading != nil || r.softState.Lead == raft.None {
		r.failFollowerReadsLocked()
		return
	}
	if f.waiting[0].index != 0 && len(r.machine.committed.entries) > 0 {
		r.machine.committed.due = true
	}
	if now := time.Now(); f.needsRound() && f.mayStartRound(f.leader.estimateRoundTrip(now), now) {
		round := f.startRound(now)
		f.leader.recordPromptMessage(round, now)
		r.sendLocked(&peerpb.RaftMessage{
			Type: peerpb.RaftMessage_READ_INDEX, To: r.softState.Lead, Term: r.hardState.GetTerm(), ReadRound: round,
		})
	}
}

func (r *Replica) failFollowerReadsLocked() {
	r.completeReadsLocked(r.followerReads.waiting, r.newNotLeaderError())
	r.followerReads = newFollowerReads()
}

// receiveReadIndexRequestLocked accepts a request if it proves that no newer
// leader existed when the follower sent it. The store can be ahead of
// appliedIndex, so the read index is the last entry that was queued for it.
func (r *Replica) receiveReadIndexRequestLocked(request *peerpb.RaftMessage) {
	lead := r.leading
	if lead == nil || !lead.serving || lead.term != request.Term || !r.formsMajorityWithLeader(request.From) {
		return
	}
	if peer := lead.peers.byID[request.From]; peer != nil && len(peer.readIndexRequests) < maxReadIndexRequests {
		accepted := readIndexRequest{request.ReadRound, r.machine.lastQueuedIndex}
		peer.readIndexRequests = append(peer.readIndexRequests, accepted)
		r.answerReadIndexRequestsLocked()
	}
}

func (r *Replica) answerReadIndexRequestsLocked() {
	for id, peer := range r.leading.peers.byID {
		var latest readIndexRequest
		for len(peer.readIndexRequests) > 0 && peer.readIndexRequests[0].index <= r.log.appliedIndex {
			latest, peer.readIndexRequests = peer.readIndexRequests[0], peer.readIndexRequests[1:]
		}
		if latest.index != 0 {
			r.sendLocked(&peerpb.RaftMessage{
				Type:      peerpb.RaftMessage_READ_INDEX_RESPONSE,
				To:        id,
				Term:      r.leading.term,
				ReadRound: latest.round,
				Index:     latest.index,
			})
		}
	}
}

func (r *Replica) receiveReadIndexLocked(response *peerpb.RaftMessage) {
	if !r.followerReads.recordAnswer(response.ReadRound, response.Index) {
		return
	}
	r.followerReads.leader.recordAnswer(response.ReadRound, time.Now())
	if response.Index > r.hardState.GetCommit() {
		// The response doubles as a commit notice. A serving leader's applied entry is of its own term.
		r.stepPeerMessageLocked(&peerpb.RaftMessage{
			Type: peerpb.RaftMessage_APPEND, From: response.From, To: r.id, Term: response.Term,
			LogTerm: response.Term, Index: response.Index, Commit: response.Index,
		})
	}
}
