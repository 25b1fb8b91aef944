package replica

import (
	"sync/atomic"
	"time"
)

// LeaseDuration is how long a replica with NodeConfig.GrantLeases votes for no
// candidate after a message of its leader.
const LeaseDuration = 600 * time.Millisecond

// transferContext marks the vote request of a successor that its leader has chosen.
// The Raft library defines the value.
const transferContext = "CampaignTransfer"

// lease holds both sides of the promise that lets a leader skip the confirmation of reads.
type lease struct {
	// promiseEndTime is guarded by Replica.mu.
	promiseEndTime time.Time
	// startTime is nil unless the replica leads, and a majority has promised at or after that time.
	startTime atomic.Pointer[time.Time]
}

func (l *lease) renewPromise(now time.Time) { l.promiseEndTime = now.Add(LeaseDuration) }

func (l *lease) getRemainingPromise() time.Duration { return time.Until(l.promiseEndTime) }

// HasLeaseAfter reports whether the replica leads in term, and a majority promised at some
// instant after earliestStart to elect no other leader for LeaseDuration. The caller
// decides by its own clocks whether that duration has passed.
func (r *Replica) HasLeaseAfter(term uint64, earliestStart time.Time) bool {
	startTime := r.lease.startTime.Load()
	return startTime != nil && startTime.After(earliestStart) && r.TermState().Term == term
}

// updateLeaseLocked must follow each change of the voters and of their promises.
func (r *Replica) updateLeaseLocked() {
	lead := r.leading
	// The order to take over can reach a successor at any later time of the term.
	if lead == nil || lead.hasOrderedTakeover {
		r.lease.startTime.Store(nil)
		return
	}
	var startTime *time.Time
	if offset := lead.peers.findMajorityValue(func(p *peer) uint64 { return uint64(p.promiseOffset) }); offset > 0 {
		startTime = new(lead.startTime.Add(time.Duration(offset)))
	}
	r.lease.startTime.Store(startTime)
}
