package replica

import (
	"time"

	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/scheduling"
)

const (
	// The fixed timeouts cover a round trip below minSlowRoundTripTicks.
	minSlowRoundTripTicks = 3
	// maxSlowRoundTripTicks bounds the extension of the timeouts.
	maxSlowRoundTripTicks = 50
)

// roundTripMonitor sets localState.slowRoundTripTicks. It pings the other voters before each
// campaign, and then for as long as a majority answers slowly.
//
// Only answers extend the timeouts. Failed elections do not, because a partition causes them
// too, and must not delay the election that follows it.
type roundTripMonitor struct {
	local  *localState
	outbox *outbox
	quorum *readQuorum

	samples map[uint64]*roundTripSamples
}

// roundTripSamples holds the recent round trips to one voter.
type roundTripSamples struct {
	recent       scheduling.RecentDelay
	responseTick uint64
}

func (s *roundTripSamples) getMedianTicks() uint64 { return uint64(s.recent.Median() / tickInterval) }

// pingVoters sends the current tick, which each response repeats.
func (m *roundTripMonitor) pingVoters() {
	for _, voter := range m.quorum.otherVoters {
		m.outbox.sendMessage(&peerpb.RaftMessage{
			Type: peerpb.RaftMessage_PING, To: voter.id, ReadRound: m.local.tickCount,
		})
	}
}

// receiveResponse takes any PING_RESPONSE, also one for the speedMonitor.
func (m *roundTripMonitor) receiveResponse(response *peerpb.RaftMessage) {
	if response.ReadRound > m.local.tickCount {
		return // It answers an earlier process.
	}
	roundTrip := time.Duration(min(m.local.ticksSince(response.ReadRound), maxSlowRoundTripTicks)) * tickInterval
	samples := m.samples[response.From]
	if samples == nil {
		// Three equal samples make the first response the median.
		samples = &roundTripSamples{}
		samples.recent.Add(roundTrip)
		samples.recent.Add(roundTrip)
		m.samples[response.From] = samples
	}
	samples.recent.Add(roundTrip)
	samples.responseTick = m.local.tickCount
	m.updateRoundTrip()
}

// recordTick forgets the voters that have stopped answering.
func (m *roundTripMonitor) recordTick(heartbeatDue bool) {
	for id, samples := range m.samples {
		if m.local.ticksSince(samples.responseTick) > electionTicks+samples.getMedianTicks() {
			delete(m.samples, id)
		}
	}
	m.updateRoundTrip()
	if heartbeatDue && m.local.slowRoundTripTicks > 0 {
		m.pingVoters()
	}
}

// updateRoundTrip finds the shortest round trip within which a majority answers.
func (m *roundTripMonitor) updateRoundTrip() {
	var shortest uint64
	isKnown := false
	for _, candidate := range m.samples {
		ticks := candidate.getMedianTicks()
		answersInTime := func(voter *respondent) bool {
			return m.samples[voter.id] != nil && m.samples[voter.id].getMedianTicks() <= ticks
		}
		if (!isKnown || ticks < shortest) && m.quorum.hasMajority(true, answersInTime) {
			shortest, isKnown = ticks, true
		}
	}
	if shortest < minSlowRoundTripTicks {
		shortest = 0
	}
	m.local.slowRoundTripTicks = shortest
}
