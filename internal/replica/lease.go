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
	// isEnabled is NodeConfig.GrantLeases.
	isEnabled bool
	// promiseEndTime is guarded by executor.mu.
	promiseEndTime time.Time
	// startTime is nil unless the replica leads, and a majority has promised at or after that time.
	startTime atomic.Pointer[time.Time]
}

// restorePromise keeps what an earlier run may have promised, also with another configuration.
func (l *lease) restorePromise(processStartTime time.Time) {
	l.promiseEndTime = processStartTime.Add(LeaseDuration)
	l.renewPromise()
}

// renewPromise must precede each response that grants a lease.
func (l *lease) renewPromise() {
	if l.isEnabled {
		l.promiseEndTime = time.Now().Add(LeaseDuration)
	}
}

func (l *lease) getRemainingPromise() time.Duration { return time.Until(l.promiseEndTime) }

// startsAfter runs without executor.mu.
func (l *lease) startsAfter(earliestStart time.Time) bool {
	startTime := l.startTime.Load()
	return startTime != nil && startTime.After(earliestStart)
}
