package replica

import (
	"context"
	"math"

	"go.etcd.io/raft/v3/quorum"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// maxTermChecksInFlight limits the unconfirmed rounds for which the leader sends
// messages of their own. Reads that arrive meanwhile share the next round.
const maxTermChecksInFlight = 2

// readQueue holds the reads that wait for proof of leadership.
//
// The leader numbers rounds within its term. Every message to a follower
// carries the latest round, and every response the highest round received, so
// appends and heartbeats confirm reads for free. A read joins a round that no
// message has carried yet. Once a majority has answered that round, each of its
// members was still in this term after the read began, so no newer leader existed.
type readQueue struct {
	// waiting is sorted by round.
	waiting []pendingRead
	// Invariant: confirmedRound <= sentRound, and every waiting round is in
	// (confirmedRound, sentRound+1].
	sentRound, confirmedRound uint64
}

type pendingRead struct {
	round    uint64
	complete func(error)
}

// ConfirmRead calls complete(nil) once it is certain that the replica was the
// cell's only serving leader, in term, at some time after this call. A read is
// linearizable if it sees TermState().Serving, then opens its view of the store,
// and is confirmed with that state's term.
//
// Otherwise complete gets a *NotLeaderError. It runs on any goroutine and must not block.
func (r *Replica) ConfirmRead(term uint64, complete func(error)) {
	queued := false
	r.update(func() {
		if lead := r.leading; lead != nil && lead.serving && lead.term == term {
			lead.reads.waiting = append(lead.reads.waiting, pendingRead{lead.reads.sentRound + 1, complete})
			queued = true
		}
	})
	if !queued {
		complete(r.newNotLeaderError())
	}
}

// ConfirmLeadership returns nil once the store reflects every write that was
// acknowledged before the call.
func (r *Replica) ConfirmLeadership(ctx context.Context) error {
	result := make(chan error, 1)
	r.ConfirmRead(r.TermState().Term, func(err error) { result <- err })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// attachReadRoundLocked returns the round for a message to replicaID, and starts
// a new round if a read waits for one.
func (r *Replica) attachReadRoundLocked(replicaID uint64) uint64 {
	reads := &r.leading.reads
	if count := len(reads.waiting); count > 0 {
		reads.sentRound = reads.waiting[count-1].round
	}
	if peer := r.leading.peers.byID[replicaID]; peer != nil {
		peer.sentReadRound = reads.sentRound
	}
	return reads.sentRound
}

// advanceReadsLocked completes the confirmed reads and sends term checks for the others.
func (r *Replica) advanceReadsLocked() {
	reads, peers := &r.leading.reads, &r.leading.peers
	if len(reads.waiting) == 0 {
		return
	}
	answeredRound := uint64(peers.voters.CommittedIndex(peers))
	count := 0
	for count < len(reads.waiting) && reads.waiting[count].round <= answeredRound {
		count++
	}
	if count > 0 {
		confirmed := reads.waiting[:count]
		reads.waiting = reads.waiting[count:]
		reads.confirmedRound = min(answeredRound, reads.sentRound)
		r.counters.ReadRounds++
		r.callbacks = append(r.callbacks, func() { completeReads(confirmed, nil) })
	}
	if len(reads.waiting) > 0 {
		r.sendTermChecksLocked()
	}
}

// sendTermChecksLocked sends the latest round to the voters that no append or
// heartbeat has carried it to.
func (r *Replica) sendTermChecksLocked() {
	lead := r.leading
	reads := &lead.reads
	if reads.sentRound-reads.confirmedRound < maxTermChecksInFlight {
		reads.sentRound = reads.waiting[len(reads.waiting)-1].round
	}
	for _, member := range r.Descriptor().Members {
		peer := lead.peers.byID[member.ReplicaId]
		if peer == nil || !member.IsVoter() || !peer.connected || peer.sentReadRound == reads.sentRound {
			continue
		}
		peer.sentReadRound = reads.sentRound
		r.outbox.message = peerpb.RaftMessage{
			Type: peerpb.RaftMessage_TERM_CHECK, To: member.ReplicaId, Term: lead.term, ReadRound: reads.sentRound,
		}
		r.sendLocked(&r.outbox.message)
	}
}

// answerTermCheckLocked confirms that this replica has not voted in a later term.
func (r *Replica) answerTermCheckLocked(check *peerpb.RaftMessage) {
	if check.Term < r.hardState.GetTerm() {
		return
	}
	r.outbox.message = peerpb.RaftMessage{
		Type: peerpb.RaftMessage_TERM_CHECK_RESPONSE, To: check.From, Term: check.Term, ReadRound: check.ReadRound,
	}
	r.sendLocked(&r.outbox.message)
}

// AckedIndex implements quorum.AckedIndexer over read rounds. The leader, which
// has no peer record, answers every round.
func (s *peerSet) AckedIndex(voterID uint64) (quorum.Index, bool) {
	if peer := s.byID[voterID]; peer != nil {
		return quorum.Index(peer.answeredReadRound), true
	}
	return math.MaxUint64, true
}

func completeReads(reads []pendingRead, err error) {
	for _, read := range reads {
		read.complete(err)
	}
	clear(reads)
}
