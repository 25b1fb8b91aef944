package replica

import (
	"runtime"
	"time"

	"go.etcd.io/raft/v3"
)

// runTicker drives all timeouts.
//
// The replicas of a process tick and send heartbeats at the same instants. An
// idle process therefore wakes once per interval, and its heartbeats share
// frames, however many replicas it has.
func (r *Replica) runTicker() error {
	// The wall clock sets the phase once. Intervals are monotonic.
	start := time.Now()
	origin := start.Add(-(time.Duration(start.UnixNano()) % (heartbeatTicks * tickInterval)).Abs())
	getDelay := func() time.Duration { return tickInterval - time.Since(origin)%tickInterval }
	timer := time.NewTimer(getDelay())
	defer timer.Stop()
	defer r.election.timer.Stop()
	var lastPeriod time.Duration
	for {
		select {
		case <-timer.C:
			timer.Reset(getDelay())
			period := time.Since(origin).Truncate(heartbeatTicks * tickInterval)
			r.runTick(period != lastPeriod)
			lastPeriod = period
		case <-r.election.timer.C:
			r.update(r.campaignLocked)
		case <-r.ctx.Done():
			return nil
		}
	}
}

func (r *Replica) runTick(heartbeatDue bool) {
	var addresses []string
	r.update(func() {
		r.tickLocked(heartbeatDue)
		r.drainReadyLocked()
		if len(r.outbox.addresses) > 0 {
			addresses, r.outbox.addresses = r.outbox.addresses, nil
		}
	})
	if len(addresses) > 0 {
		runtime.Gosched() // The other replicas queue their heartbeats meanwhile.
		r.flushMessages(addresses)
	}
}

func (r *Replica) tickLocked(heartbeatDue bool) {
	r.tickCount++
	r.machine.committed.due = len(r.machine.committed.responses) > 0
	r.scheduleTruncationLocked()
	switch {
	case r.leading != nil:
		r.tickLeaderLocked(heartbeatDue)
	case r.softState.Lead != raft.None:
		r.probeVotersLocked()
		r.election.silentTicks++
		if r.election.silentTicks >= electionTicks {
			r.forgetLeaderLocked()
		}
	}
}
