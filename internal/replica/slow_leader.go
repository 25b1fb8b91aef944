package replica

import (
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/scheduling"
)

// A member's call delay is what it would add to a call as the leader: the delay of
// its process, one log sync, and the round trip to the nearest other voter. A leader
// hands over to a member whose call delay is much lower. See journal/slow-leaders.md.
const (
	// A delay is much higher than another if it exceeds slowFactor times that plus slowMargin.
	slowFactor = 2
	slowMargin = 15 * time.Millisecond
	// slowTickLimit is the excess of slow ticks over others at which a leader hands over.
	slowTickLimit = 10
	// declineTicks is how long a replica declines the leadership after it has left it for
	// being slow or unreachable. It bounds the rate of handovers that do not help.
	declineTicks = 300
)

func isMuchHigher(delay, other time.Duration) bool { return delay > slowFactor*other+slowMargin }

// speedMonitor holds what a replica knows about its own call delay.
type speedMonitor struct {
	process *scheduling.DelayMeter
	logSync scheduling.RecentDelay

	// A follower measures its round trips only while its leader asks for them.
	probeRound uint64
	probed     map[uint64]*link

	slowTickCount  int
	declineEndTick uint64
	// readDelay is the call delay without the log sync, as of the leader's last tick.
	readDelay atomic.Int64
}

func (m *speedMonitor) getLocalDelay() time.Duration { return m.process.Delay() + m.logSync.Median() }

// getShortestRoundTrip returns the shortest round trip that a follower or its node has measured, or 0.
func (m *speedMonitor) getShortestRoundTrip(now time.Time) (shortest time.Duration) {
	shortest = m.process.ShortestRoundTrip(now)
	for _, probed := range m.probed {
		roundTrip := probed.estimateRoundTrip(now)
		if probed.roundTrip.Median() > 0 && (shortest == 0 || roundTrip < shortest) {
			shortest = roundTrip
		}
	}
	return shortest
}

// recordTick reports whether the leader has been slow for long enough to hand over.
func (m *speedMonitor) recordTick(isSlow bool) bool {
	if isSlow {
		m.slowTickCount++
	} else {
		m.slowTickCount = max(m.slowTickCount-1, 0)
	}
	return isSlow && m.slowTickCount >= slowTickLimit
}

// annotateResponse adds a follower's figures to its heartbeat response.
func (m *speedMonitor) annotateResponse(response *peerpb.RaftMessage, tick uint64) {
	response.LocalDelayNanoseconds = int64(m.getLocalDelay())
	response.RoundTripNanoseconds = int64(m.getShortestRoundTrip(time.Now()))
	response.DeclinesLeadership = tick < m.declineEndTick
}

// setProbing starts or ends the measurement of a follower's round trips.
func (m *speedMonitor) setProbing(enabled bool) {
	if !enabled {
		m.probed = nil
	} else if m.probed == nil {
		m.probed = make(map[uint64]*link)
	}
}

// probeVotersLocked sends a follower's probes, once per tick.
func (r *Replica) probeVotersLocked() {
	m := &r.speed
	if m.probed == nil {
		return
	}
	m.probeRound++
	for _, id := range r.TermState().Voters {
		if id == r.id || id == r.softState.Lead {
			continue
		}
		if m.probed[id] == nil {
			m.probed[id] = &link{}
		}
		m.probed[id].recordPromptMessage(m.probeRound, time.Now())
		r.sendLocked(&peerpb.RaftMessage{Type: peerpb.RaftMessage_PING, To: id, ReadRound: m.probeRound})
	}
}

// getLeaderDelayLocked returns the call delay of this replica, which leads.
func (r *Replica) getLeaderDelayLocked(now time.Time) time.Duration {
	var roundTrip time.Duration
	for i, voter := range r.leading.peers.otherVoters {
		if estimate := voter.estimateRoundTrip(now); i == 0 || estimate < roundTrip {
			roundTrip = estimate
		}
	}
	return r.speed.getLocalDelay() + roundTrip
}

// ReadDelay returns how long a leader currently takes to confirm a read. It does not block.
func (r *Replica) ReadDelay() time.Duration { return time.Duration(r.speed.readDelay.Load()) }

func (r *Replica) handOverIfSlowLocked() {
	lead, now := r.leading, time.Now()
	delay := r.getLeaderDelayLocked(now)
	r.speed.process.ReportRoundTrip(delay-r.speed.getLocalDelay(), now)
	r.speed.readDelay.Store(int64(delay - r.speed.logSync.Median()))
	lead.mayBeSlow = delay > slowMargin
	successor := raft.None
	if lead.mayBeSlow && !lead.transferring {
		successor = r.chooseSuccessorLocked(raft.None)
	}
	isSlow := successor != raft.None && isMuchHigher(delay, r.rankSuccessor(lead.peers.byID[successor], now))
	if r.speed.recordTick(isSlow) {
		r.logger.Warn("transferring leadership because the node is slow",
			"delay", delay,
			"process_delay", r.speed.process.Delay(),
			"log_sync", r.speed.logSync.Median(),
			"successor", successor,
			"successor_delay", lead.peers.byID[successor].estimateCallDelay(now))
		r.counters.SlowHandovers++
		r.declineLeadershipLocked(successor)
	}
}

// ReportLeaderUnreachable tells a follower that neither a client nor its own node can
// connect to the leader's address. It asks the leader, over their open link, to hand over.
func (r *Replica) ReportLeaderUnreachable() {
	r.update(func() {
		if r.leading == nil && r.softState.Lead != raft.None {
			r.sendLocked(&peerpb.RaftMessage{
				Type: peerpb.RaftMessage_LEADER_UNREACHABLE,
				To:   r.softState.Lead,
				Term: r.hardState.GetTerm(),
			})
		}
	})
}

func (r *Replica) handOverToReporterLocked(report *peerpb.RaftMessage) {
	if r.observeResponseLocked(report) == nil || r.leading.transferring {
		return
	}
	if successor := r.chooseSuccessorLocked(report.From); successor != raft.None {
		r.logger.Warn("transferring leadership because the advertised address is unreachable", "successor", successor)
		r.declineLeadershipLocked(successor)
	}
}

func (r *Replica) declineLeadershipLocked(successor uint64) {
	r.speed.slowTickCount = 0
	r.speed.declineEndTick = r.tickCount + declineTicks
	r.startTransferLocked(successor)
}
