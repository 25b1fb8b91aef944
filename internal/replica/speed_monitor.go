package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/scheduling"
)

// A member's call delay is what it would add to a call as the leader: the delay of
// its process, one log sync, and the round trip to the nearest other voter. A leader
// transfers the leadership to a member whose call delay is much lower. See journal/slow-leaders.md.
//
// A member's queue delay counts against it as a successor. It is no part of the call delay,
// because a leader's queue would follow the leadership. See journal/bugs/successor-with-backlog.md.
const (
	// A delay is much higher than another if it exceeds slowFactor times that plus slowMargin.
	slowFactor = 2
	slowMargin = 15 * time.Millisecond
	// congestionFactor times the excess delay of the node's peers does not count against a leader.
	congestionFactor = 5
	// Two consecutive log syncs of minSustainedSync show a slow disk.
	minSustainedSync = 250 * time.Millisecond
	// slowTickLimit is the excess of slow ticks over others at which a leader transfers the leadership.
	slowTickLimit = 10
	// declineTicks is how long a replica declines the leadership after the transferPolicy
	// has started a transfer. It bounds the rate of transfers that do not help.
	declineTicks = 300
	// A campaign waits for campaignPenaltyFactor times the call and queue delay beyond slowMargin.
	// maxCampaignPenalty gives the other voters time to repeat a refused pre-vote.
	campaignPenaltyFactor = 4
	maxCampaignPenalty    = 250 * time.Millisecond
)

func isMuchHigher(delay, other time.Duration) bool { return delay > slowFactor*other+slowMargin }

// speedMonitor holds what a replica knows about its own call delay.
type speedMonitor struct {
	local      *localState
	outbox     *outbox
	process    *scheduling.DelayMeter
	congestion *scheduling.CongestionMeter
	disk       *scheduling.DiskMeter

	hasOtherHotReplica func(routing.CellID) bool
	getCellQueueDelay  func(routing.CellID) time.Duration

	logSync logSyncMeter

	// A follower measures its round trips while its leader asks for them, which is isProbingRequested. On a
	// congested link that answer takes seconds, so it also measures them while its node leads no cell.
	probed             map[uint64]*link
	isProbingRequested bool

	slowTickCount  int
	declineEndTick uint64
	// hasLeftSlowDisk declines the leadership while the disk is known to be slow. Without a leader's load it
	// causes no delay, so the balancer would bring that back.
	hasLeftSlowDisk bool
}

func (m *speedMonitor) getLocalDelay() time.Duration {
	return m.process.Delay() + m.logSync.estimateDuration()
}

func (m *speedMonitor) getCellID() routing.CellID {
	return routing.CellID(m.local.descriptor.Load().CellId)
}

// getQueueDelay includes the queue that the load of a leader would form at a disk which is known to be slow.
func (m *speedMonitor) getQueueDelay() time.Duration {
	if m.getCellQueueDelay == nil {
		return m.disk.GetKnownDelay()
	}
	return max(m.getCellQueueDelay(m.getCellID()), m.disk.GetKnownDelay())
}

// getShortestRoundTrip returns the shortest round trip that a follower or its node has measured, or 0.
func (m *speedMonitor) getShortestRoundTrip(now time.Time) (shortest time.Duration) {
	shortest = m.process.ShortestRoundTrip(now)
	for _, probed := range m.probed {
		roundTrip := probed.estimateRoundTrip(now)
		if probed.roundTrip.Median() > 0 && m.isReportable(roundTrip) && (shortest == 0 || roundTrip < shortest) {
			shortest = roundTrip
		}
	}
	return shortest
}

// getLeaderDelay returns the call delay of this replica, which leads.
func (m *speedMonitor) getLeaderDelay(lead *leadership, now time.Time) time.Duration {
	var roundTrip time.Duration
	for i, voter := range lead.peers.otherVoters {
		if estimate := voter.estimateRoundTrip(now); i == 0 || estimate < roundTrip {
			roundTrip = estimate
		}
	}
	return m.getLocalDelay() + roundTrip
}

// publishLeaderDelay returns getLeaderDelay, and updates the round trip of the process.
func (m *speedMonitor) publishLeaderDelay(lead *leadership, now time.Time) time.Duration {
	delay := m.getLeaderDelay(lead, now)
	m.process.ReportRoundTrip(delay-m.getLocalDelay(), now)
	return delay
}

// recordTick reports whether the leader has been slow for long enough for a transfer.
func (m *speedMonitor) recordTick(isSlow bool) bool {
	if isSlow {
		m.slowTickCount++
	} else {
		m.slowTickCount = max(m.slowTickCount-1, 0)
	}
	return isSlow && m.slowTickCount >= slowTickLimit
}

func (m *speedMonitor) declineLeadership() {
	m.slowTickCount = 0
	m.declineEndTick = m.local.tickCount + declineTicks
}

func (m *speedMonitor) isDecliningLeadership() bool {
	m.hasLeftSlowDisk = m.hasLeftSlowDisk && m.disk.GetKnownDelay() > 0
	return m.local.tickCount < m.declineEndTick || m.hasLeftSlowDisk || m.sharesNodeWithHotReplica()
}

func (m *speedMonitor) sharesNodeWithHotReplica() bool {
	return m.hasOtherHotReplica != nil && m.hasOtherHotReplica(m.getCellID())
}

// getCampaignPenalty returns how long this replica lets faster voters replace a lost leader.
func (m *speedMonitor) getCampaignPenalty() time.Duration {
	if m.isDecliningLeadership() {
		return maxCampaignPenalty
	}
	excessDelay := max(m.getLocalDelay()+m.getShortestRoundTrip(time.Now())+m.getQueueDelay()-slowMargin, 0)
	return min(campaignPenaltyFactor*excessDelay, maxCampaignPenalty)
}

// annotateResponse adds a follower's figures to its heartbeat response.
func (m *speedMonitor) annotateResponse(response *peerpb.RaftMessage) {
	response.LocalDelayNanoseconds = int64(m.getLocalDelay())
	response.RoundTripNanoseconds = int64(m.getShortestRoundTrip(time.Now()))
	response.QueueDelayNanoseconds = int64(m.getQueueDelay())
	response.DeclinesLeadership = m.isDecliningLeadership()
}

// observeResponse takes the figures that annotateResponse has added.
func (m *speedMonitor) observeResponse(response *peerpb.RaftMessage) {
	if response.Type == peerpb.RaftMessage_HEARTBEAT_RESPONSE {
		delay := time.Duration(response.LocalDelayNanoseconds + response.RoundTripNanoseconds)
		m.congestion.RecordPeerDelay(delay, time.Now())
	}
}

// isReportable is false for a long round trip while the leader is not slow, because the probed voter explains it.
func (m *speedMonitor) isReportable(roundTrip time.Duration) bool {
	return m.isProbingRequested || roundTrip <= slowMargin
}

// setProbing starts or ends the measurement of a follower's round trips.
func (m *speedMonitor) setProbing(isRequested bool) {
	m.isProbingRequested = isRequested
	if !isRequested && m.process.ShortestRoundTrip(time.Now()) > 0 {
		m.probed = nil
	} else if m.probed == nil {
		m.probed = make(map[uint64]*link)
	}
}

// probeVoters sends a follower's probes: once per tick if they are requested, and otherwise once per heartbeat.
func (m *speedMonitor) probeVoters(leaderID uint64, heartbeatDue bool) {
	if m.probed == nil || !m.isProbingRequested && !heartbeatDue {
		return
	}
	voters := m.local.termState.Load().Voters
	maps.DeleteFunc(m.probed, func(id uint64, probed *link) bool {
		return id == leaderID || !slices.Contains(voters, id) || !m.isReportable(probed.estimateRoundTrip(time.Now()))
	})
	round := m.local.tickCount // The roundTripMonitor reads the responses too.
	for _, id := range voters {
		if id == m.local.id || id == leaderID {
			continue
		}
		if m.probed[id] == nil {
			m.probed[id] = &link{}
		}
		m.probed[id].recordPromptMessage(round, time.Now())
		m.outbox.sendMessage(&peerpb.RaftMessage{Type: peerpb.RaftMessage_PING, To: id, ReadRound: round})
	}
}

func (m *speedMonitor) answerProbe(probe *peerpb.RaftMessage) {
	m.outbox.sendMessage(&peerpb.RaftMessage{
		Type: peerpb.RaftMessage_PING_RESPONSE, To: probe.From, ReadRound: probe.ReadRound,
	})
}

func (m *speedMonitor) receiveProbeResponse(response *peerpb.RaftMessage) {
	if probed := m.probed[response.From]; probed != nil {
		probed.recordAnswer(response.ReadRound, time.Now())
	}
}

// logSyncMeter estimates the duration of the next log sync.
type logSyncMeter struct {
	recent scheduling.RecentDelay
	// sustained is the shorter of the last two samples.
	last, sustained time.Duration
}

func (m *logSyncMeter) addSample(duration time.Duration) {
	m.recent.Add(duration)
	m.last, m.sustained = duration, min(m.last, duration)
}

// estimateDuration does not wait for the third slow sample that the median needs, because an election gives only two.
func (m *logSyncMeter) estimateDuration() time.Duration {
	if m.sustained >= minSustainedSync {
		return max(m.recent.Median(), m.sustained)
	}
	return m.recent.Median()
}
