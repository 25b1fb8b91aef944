package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// maxReadIndexRequests bounds the rounds of one follower that a leader holds.
const maxReadIndexRequests = 64

// leaderReads confirms the reads of a leader, and gives read indexes to its followers.
//
// A leader numbers the rounds of its readQueue within its term. Every message to a
// follower carries the latest round, and every response the highest round received, so
// appends and heartbeats confirm reads for free. Once a majority has answered a read's
// round, each of its members was still in this term after the read began, so no newer
// leader existed.
type leaderReads struct {
	outbox *outbox
	peers  *peerSet
	term   uint64

	readQueue
}

// attachRound sets the round of an append or heartbeat, and starts a new one if a read waits for it.
func (r *leaderReads) attachRound(message *peerpb.RaftMessage) {
	if r.needsRound() {
		r.startRound(time.Now())
	}
	message.ReadRound = r.sentRound
	switch recipient := r.peers.byID[message.To]; {
	case recipient == nil:
	case message.Type == peerpb.RaftMessage_HEARTBEAT:
		recipient.recordPromptMessage(message.ReadRound, time.Now())
	default:
		recipient.sentRound = message.ReadRound
	}
}

// takeConfirmed removes the reads whose round a majority has answered.
func (r *leaderReads) takeConfirmed(appliedIndex uint64) []pendingRead {
	if len(r.waiting) == 0 {
		return nil
	}
	answeredRound := r.peers.findMajorityValue(func(p *peer) uint64 { return p.answeredRound })
	if answeredRound > r.sentRound {
		r.startRound(time.Now()) // The leader is the only voter.
	}
	r.recordAnswer(min(answeredRound, r.sentRound), 0)
	return r.takeReady(appliedIndex)
}

// sendTermChecks sends a new round to the fastest voters that complete a majority.
// If one of them stays silent, the next round, append or heartbeat reaches the others.
func (r *leaderReads) sendTermChecks(now time.Time) {
	if r.peers.areCongested && r.sentRound > r.answeredRound {
		return
	}
	voters := r.peers.otherVoters
	slices.SortFunc(voters, func(a, b *peer) int { return cmp.Compare(a.estimateWait(now), b.estimateWait(now)) })
	if !r.mayStartRound(voters[0].estimateRoundTrip(now), now) {
		return
	}
	round := r.startRound(now)
	for _, voter := range voters {
		if !voter.connected {
			continue
		}
		voter.recordPromptMessage(round, now)
		r.outbox.message = peerpb.RaftMessage{
			Type: peerpb.RaftMessage_TERM_CHECK, To: voter.id, Term: r.term, ReadRound: round,
		}
		r.outbox.sendMessage(&r.outbox.message)
		if r.peers.findMajorityValue(func(p *peer) uint64 { return p.sentRound }) == round {
			return
		}
	}
}

// readIndexRequest is a follower's round, which the leader answers once it has applied index.
type readIndexRequest struct {
	round, index uint64
}

// addReadIndexRequest reports whether it has queued request, which is to be answered with index.
func (r *leaderReads) addReadIndexRequest(request *peerpb.RaftMessage, index uint64) bool {
	peer := r.peers.byID[request.From]
	if peer == nil || len(peer.readIndexRequests) >= maxReadIndexRequests {
		return false
	}
	peer.readIndexRequests = append(peer.readIndexRequests, readIndexRequest{request.ReadRound, index})
	return true
}

func (r *leaderReads) answerReadIndexRequests(appliedIndex uint64) {
	for id, peer := range r.peers.byID {
		var latest readIndexRequest
		for len(peer.readIndexRequests) > 0 && peer.readIndexRequests[0].index <= appliedIndex {
			latest, peer.readIndexRequests = peer.readIndexRequests[0], peer.readIndexRequests[1:]
		}
		if latest.index != 0 {
			r.outbox.sendMessage(&peerpb.RaftMessage{
				Type:      peerpb.RaftMessage_READ_INDEX_RESPONSE,
				To:        id,
				Term:      r.term,
				ReadRound: latest.round,
				Index:     latest.index,
			})
		}
	}
}
