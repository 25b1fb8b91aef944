package replica

import (
	"os"
	"strconv"
	"time"

	"github.com/vokara/cellindex/internal/peerpb"
)

// These switches select the designs that journal/replication-messages.md and
// journal/read-confirmation.md compare. All nodes need the same values.
var (
	maxEntriesInFlight    = readExperiment("ENTRIES_IN_FLIGHT", 2)
	maxTermChecksInFlight = uint64(readExperiment("TERM_CHECKS_IN_FLIGHT", 2))
	sendsCommitNotices    = readExperiment("COMMIT_NOTICES", 0) == 1
	// usesLease answers reads on the strength of a recent round, and so gives up
	// the immediate election after a closed connection.
	usesLease = readExperiment("LEASE", 0) == 1
	// deferralDelay, if positive, sends appends and term checks at once to one of
	// two followers only. The other gets them merged, after this delay.
	deferralDelay = time.Duration(readExperiment("DEFERRAL_MILLISECONDS", 0)) * time.Millisecond
)

const leaseDuration = 450 * time.Millisecond

func readExperiment(name string, defaultValue int) int {
	if value, err := strconv.Atoi(os.Getenv("EXPERIMENT_" + name)); err == nil {
		return value
	}
	return defaultValue
}

// lease starts when a round is sent, and takes effect when a majority has answered it.
type lease struct {
	round            uint64
	sentTime, expiry time.Time
	// revoked is set by a leadership transfer, whose election ignores leases.
	revoked bool
}

func (r *Replica) hasLeaseLocked() bool {
	l, peers := &r.leading.lease, &r.leading.peers
	if l.round != 0 && uint64(peers.voters.CommittedIndex(peers)) >= l.round {
		l.round, l.expiry = 0, l.sentTime.Add(leaseDuration)
	}
	return !l.revoked && time.Now().Before(l.expiry)
}

func (r *Replica) renewLeaseLocked() {
	lead := r.leading
	if r.hasLeaseLocked(); lead.lease.round == 0 {
		lead.reads.sentRound++
		lead.lease.round, lead.lease.sentTime = lead.reads.sentRound, time.Now()
	}
}

// deferral holds the messages for the slower of two followers.
type deferral struct {
	// preferred is the follower that was last the first to answer.
	preferred                     uint64
	index, round                  uint64
	append, termCheck             *peerpb.RaftMessage
	timer                         *time.Timer
	firstDeferredTime, switchTime time.Time
}

func (d *deferral) observeResponse(response *peerpb.RaftMessage) {
	switch {
	case response.Type == peerpb.RaftMessage_APPEND_RESPONSE && !response.Reject && response.Index > d.index:
		d.index = response.Index
		d.preferFollower(response.From)
	case response.Type == peerpb.RaftMessage_TERM_CHECK_RESPONSE && response.ReadRound > d.round:
		d.preferFollower(response.From)
	}
	d.round = max(d.round, response.ReadRound)
}

// preferFollower ignores the responses that were in flight at the last switch,
// with which the preference would alternate forever.
func (d *deferral) preferFollower(replicaID uint64) {
	if replicaID != d.preferred && time.Since(d.switchTime) > 5*deferralDelay {
		d.preferred, d.switchTime = replicaID, time.Now()
	}
}

// deferMessageLocked reports whether it has taken over sending message.
func (r *Replica) deferMessageLocked(message *peerpb.RaftMessage) bool {
	lead := r.leading
	if lead == nil || len(lead.peers.byID) != 2 || lead.deferral.preferred == 0 {
		return false
	}
	d := &lead.deferral
	isHeld := d.append != nil || d.termCheck != nil
	if isHeld && (d.append.GetTo() == d.preferred || d.termCheck.GetTo() == d.preferred) {
		r.sendDeferredLocked()
		isHeld = false
	}
	switch {
	case message.To == d.preferred:
		return false
	case message.Type == peerpb.RaftMessage_TERM_CHECK:
		d.termCheck = message.CloneVT()
	case len(message.Entries) == 0 || (d.append != nil && d.append.Index+uint64(len(d.append.Entries)) != message.Index):
		r.sendDeferredLocked()
		return false
	default:
		if d.append == nil {
			d.append = &peerpb.RaftMessage{Type: message.Type, To: message.To, Term: message.Term, Index: message.Index, LogTerm: message.LogTerm}
		}
		d.append.Entries = append(d.append.Entries, message.Entries...)
		d.append.Commit, d.append.ReadRound, d.termCheck = message.Commit, message.ReadRound, nil
	}
	if !isHeld {
		d.firstDeferredTime = time.Now()
		d.timer = time.AfterFunc(deferralDelay, func() { r.updateLeadership(lead, r.sendDeferredLocked) })
	} else if time.Since(d.firstDeferredTime) > deferralDelay*2/3 {
		r.sendDeferredLocked() // This saves the timer's wake-up.
	}
	return true
}

func (r *Replica) sendDeferredLocked() {
	d := &r.leading.deferral
	for _, message := range []*peerpb.RaftMessage{d.append, d.termCheck} {
		if message != nil {
			d.timer.Stop()
			r.queueMessageLocked(message)
		}
	}
	d.append, d.termCheck = nil, nil
}
