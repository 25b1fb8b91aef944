package replica

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// A leader numbers the rounds of its readQueue within its term. Every message to a
// follower carries the latest round, and every response the highest round received, so
// appends and heartbeats confirm reads for free. Once a majority has answered a read's
// round, each of its members was still in this term after the read began, so no newer
// leader existed.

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
			lead.reads.add(r.tickCount, complete)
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

// attachReadRound sets the round of an append or heartbeat, and starts a new one if a read waits for it.
func (l *leadership) attachReadRound(message *peerpb.RaftMessage) {
	if l.reads.needsRound() {
		l.reads.startRound(time.Now())
	}
	message.ReadRound = l.reads.sentRound
	switch recipient := l.peers.byID[message.To]; {
	case recipient == nil:
	case message.Type == peerpb.RaftMessage_HEARTBEAT:
		recipient.recordPromptMessage(message.ReadRound, time.Now())
	default:
		recipient.sentRound = message.ReadRound
	}
}

// advanceReadsLocked completes the confirmed reads, and starts a round for the others.
func (r *Replica) advanceReadsLocked() {
	reads := &r.leading.reads
	if len(reads.waiting) == 0 {
		return
	}
	answeredRound := r.leading.peers.findMajorityValue(func(p *peer) uint64 { return p.answeredRound })
	if answeredRound > reads.sentRound {
		reads.startRound(time.Now()) // The leader is the only voter.
	}
	reads.recordAnswer(min(answeredRound, reads.sentRound), 0)
	r.completeReadsLocked(reads.takeReady(r.log.appliedIndex), nil)
	if reads.needsRound() {
		r.sendTermChecksLocked(time.Now())
	}
}

// sendTermChecksLocked sends a new round to the fastest voters that complete a majority.
// If one of them stays silent, the next round, append or heartbeat reaches the others.
func (r *Replica) sendTermChecksLocked(now time.Time) {
	lead := r.leading
	voters := lead.peers.otherVoters
	slices.SortFunc(voters, func(a, b *peer) int { return cmp.Compare(a.estimateWait(now), b.estimateWait(now)) })
	if !lead.reads.mayStartRound(voters[0].estimateRoundTrip(now), now) {
		return
	}
	round := lead.reads.startRound(now)
	for _, voter := range voters {
		if !voter.connected {
			continue
		}
		voter.recordPromptMessage(round, now)
		r.outbox.message = peerpb.RaftMessage{
			Type: peerpb.RaftMessage_TERM_CHECK, To: voter.id, Term: lead.term, ReadRound: round,
		}
		r.sendLocked(&r.outbox.message)
		if lead.peers.findMajorityValue(func(p *peer) uint64 { return p.sentRound }) == round {
			return
		}
	}
}

// answerTermCheckLocked confirms that this replica has not voted in a later term.
func (r *Replica) answerTermCheckLocked(check *peerpb.RaftMessage) {
	if check.Term < r.hardState.GetTerm() {
		return
	}
	if r.config.Node.GrantLeases {
		r.lease.renewPromise(time.Now())
	}
	r.outbox.message = peerpb.RaftMessage{
		Type:        peerpb.RaftMessage_TERM_CHECK_RESPONSE,
		To:          check.From,
		Term:        check.Term,
		ReadRound:   check.ReadRound,
		GrantsLease: r.config.Node.GrantLeases,
	}
	r.sendLocked(&r.outbox.message)
}

func (r *Replica) completeReadsLocked(reads []pendingRead, err error) {
	if len(reads) > 0 {
		r.counters.ReadRounds++
		r.callbacks = append(r.callbacks, func() { completeReads(reads, err) })
	}
}
