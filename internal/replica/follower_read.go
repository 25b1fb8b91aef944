package replica

import (
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// readIndexTicks is how long a follower waits for one round to complete.
const readIndexTicks = 2

// followerReads holds the callers of AwaitReadIndex. One round is in flight at a
// time, and callers that arrive meanwhile share the next.
type followerReads struct {
	queued, inFlight []pendingRead
	// roundID is random, so that a response from before a restart matches no round.
	roundID, startTick uint64
	// index is 0 until the leader has answered.
	index uint64
}

// readIndexRequest is a follower's round, which the leader answers once it has
// applied index. An index of 0 means that there is none.
type readIndexRequest struct {
	roundID, index uint64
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
		if queued = r.leading == nil && r.softState.Lead != raft.None && r.formsMajorityWithLeader(r.id); queued {
			r.followerReads.queued = append(r.followerReads.queued, pendingRead{complete: complete})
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
	switch {
	case f.inFlight == nil:
	case f.index != 0 && r.log.appliedIndex >= f.index:
		r.finishFollowerRoundLocked(nil)
	case r.tickCount-f.startTick > readIndexTicks:
		r.finishFollowerRoundLocked(r.newNotLeaderError())
	case f.index != 0 && len(r.machine.committed.entries) > 0:
		r.machine.committed.due = true
	}
	if f.inFlight == nil && f.queued != nil {
		*f = followerReads{inFlight: f.queued, roundID: rand.Uint64(), startTick: r.tickCount}
		r.sendLocked(&peerpb.RaftMessage{
			Type: peerpb.RaftMessage_READ_INDEX, To: r.softState.Lead, Term: r.hardState.GetTerm(), ReadRound: f.roundID,
		})
	}
}

func (r *Replica) finishFollowerRoundLocked(err error) {
	reads := r.followerReads.inFlight
	r.followerReads.inFlight = nil
	r.callbacks = append(r.callbacks, func() { completeReads(reads, err) })
}

func (r *Replica) failFollowerReadsLocked() {
	f := &r.followerReads
	f.inFlight, f.queued = append(f.inFlight, f.queued...), nil
	r.finishFollowerRoundLocked(r.newNotLeaderError())
}

// receiveReadIndexRequestLocked accepts a request if it proves that no newer
// leader existed when the follower sent it. The store can be ahead of
// appliedIndex, so the read index is the last entry that was queued for it.
func (r *Replica) receiveReadIndexRequestLocked(request *peerpb.RaftMessage) {
	lead := r.leading
	if lead == nil || !lead.serving || lead.term != request.Term || !r.formsMajorityWithLeader(request.From) {
		return
	}
	if peer := lead.peers.byID[request.From]; peer != nil {
		peer.readIndexRequest = readIndexRequest{request.ReadRound, r.machine.lastQueuedIndex}
		r.answerReadIndexRequestsLocked()
	}
}

func (r *Replica) answerReadIndexRequestsLocked() {
	for id, peer := range r.leading.peers.byID {
		if request := peer.readIndexRequest; request.index != 0 && request.index <= r.log.appliedIndex {
			peer.readIndexRequest = readIndexRequest{}
			r.sendLocked(&peerpb.RaftMessage{
				Type: peerpb.RaftMessage_READ_INDEX_RESPONSE, To: id, Term: r.leading.term, ReadRound: request.roundID, Index: request.index,
			})
		}
	}
}

func (r *Replica) receiveReadIndexLocked(response *peerpb.RaftMessage) {
	if response.ReadRound != r.followerReads.roundID {
		return
	}
	r.followerReads.index = response.Index
	if response.Index > r.hardState.GetCommit() {
		// The response doubles as a commit notice. A serving leader's applied entry is of its own term.
		r.stepPeerMessageLocked(&peerpb.RaftMessage{
			Type: peerpb.RaftMessage_APPEND, From: response.From, To: r.id, Term: response.Term,
			LogTerm: response.Term, Index: response.Index, Commit: response.Index,
		})
	}
}
