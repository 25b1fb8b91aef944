package scheduling

import (
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// Up to ordinaryPeerDelay, peers have headroom.
	ordinaryPeerDelay = 15 * time.Millisecond
	// maxExcessDelay bounds how long a stall of many peers is remembered.
	maxExcessDelay = 300 * time.Millisecond
	// congestionHalfLife bridges the seconds in which saturated peers happen to be fast.
	congestionHalfLife = 8 * time.Second
	// The interval between transfers is transferIntervalFactor times the
	// peers' excess delay, up to maxTransferInterval.
	transferIntervalFactor = 50
	maxTransferInterval    = 4 * time.Second
	// A delay of at least minFaultDelay, and of faultFactor times the peers' excess delay, is the node's own fault.
	minFaultDelay = 600 * time.Millisecond
	faultFactor   = 10
)

// CongestionMeter tells a node whether its peers are slow too. Among saturated nodes some
// peer always looks much faster for a moment, and passing work to it only adds to the load.
// A nil CongestionMeter reports no congestion. See journal/deep.md.
type CongestionMeter struct {
	mutex        sync.Mutex
	peerDelays   [64]time.Duration
	nextIndex    int
	excessDelay  time.Duration
	reportTime   time.Time
	transferTime time.Time
}

// RecordPeerDelay adds the delay that any peer has reported for itself.
func (m *CongestionMeter) RecordPeerDelay(delay time.Duration, now time.Time) {
	if m == nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.peerDelays[m.nextIndex] = min(max(delay-ordinaryPeerDelay, 0), maxExcessDelay)
	m.nextIndex = (m.nextIndex + 1) % len(m.peerDelays)
	sorted := m.peerDelays
	slices.Sort(sorted[:])
	decay := math.Exp2(-now.Sub(m.reportTime).Seconds() / congestionHalfLife.Seconds())
	m.excessDelay = max(sorted[len(sorted)*3/4], time.Duration(float64(m.excessDelay)*decay))
	m.reportTime = now
}

// GetExcessDelay returns by how much the upper quartile of the recent reports exceeds an ordinary delay.
func (m *CongestionMeter) GetExcessDelay() time.Duration {
	if m == nil {
		return 0
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.excessDelay
}

// AllowTransfer reports whether the node may pass a leadership that delays calls by delay to a peer now, and if so
// counts that. Congested peers get one at a time, because all at once would overload them in turn.
func (m *CongestionMeter) AllowTransfer(delay time.Duration, now time.Time) bool {
	if m == nil {
		return true
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	interval := min(transferIntervalFactor*m.excessDelay.Truncate(time.Millisecond), maxTransferInterval)
	isFault := delay >= max(minFaultDelay, faultFactor*m.excessDelay)
	if !isFault && interval > 0 && now.Sub(m.transferTime) < interval {
		return false
	}
	m.transferTime = now
	return true
}
