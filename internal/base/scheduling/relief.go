package scheduling

import "time"

// See journal/split-relief.md.
const (
	// The share of ReliefWork is inversely proportional to an excess delay above toleratedReliefDelay.
	maxReliefShare       = 0.6
	toleratedReliefDelay = 25 * time.Millisecond
	// OverloadedDelay is the excess delay from which a node's calls alone need about all of its time.
	OverloadedDelay = 100 * time.Millisecond
	// From that delay on, ReliefWork has minReliefShare, so that a backlog which it has caused can drain. The calls
	// are overloaded if the delay then does not fall to drainedFraction within overloadPeriod.
	minReliefShare  = 0.01
	overloadPeriod  = 2 * time.Second
	drainedFraction = 0.9
)

// GetMoveClass returns the class of a move or a split.
func GetMoveClass(relievesLoad bool) WorkClass {
	if relievesLoad {
		return ReliefWork
	}
	return MoveWork
}

// overloadDetector tells an overload by calls from a backlog that ReliefWork or a stall has caused.
type overloadDetector struct {
	// startTime is zero unless the delay is at least OverloadedDelay, or isConfirmed is true.
	startTime time.Time
	// peakDelay is the highest delay since startTime.
	peakDelay   time.Duration
	isConfirmed bool
}

func (d *overloadDetector) observeDelay(excessDelay time.Duration, now time.Time) {
	isDraining := float64(excessDelay) < drainedFraction*float64(d.peakDelay)
	switch {
	case excessDelay <= toleratedReliefDelay, excessDelay < OverloadedDelay && !d.isConfirmed:
		*d = overloadDetector{}
	case d.isConfirmed:
	case d.startTime.IsZero():
		d.startTime, d.peakDelay = now, excessDelay
	case now.Sub(d.startTime) < overloadPeriod:
		d.peakDelay = max(d.peakDelay, excessDelay)
	case isDraining:
		d.startTime, d.peakDelay = now, excessDelay
	default:
		d.isConfirmed = true
	}
}

// getReliefShareLocked leaves the calls what they need, unless they need everything. In such an overload
// calls fail until the work has ended, so a larger share fails fewer of them. The delay exceeds
// toleratedReliefDelay.
func (b *Budget) getReliefShareLocked() float64 {
	switch {
	case b.overload.isConfirmed:
		return maxReliefShare
	case !b.overload.startTime.IsZero():
		return minReliefShare
	}
	return maxReliefShare * float64(toleratedReliefDelay) / float64(b.excessDelay)
}
