package scheduling

import "time"

// See journal/split-relief.md.
const (
	// The share of ReliefWork falls with the square of an excess delay above toleratedReliefDelay.
	maxReliefShare       = 0.6
	toleratedReliefDelay = 25 * time.Millisecond
	// OverloadedDelay is the excess delay from which a node's calls alone need about all of its time.
	OverloadedDelay = 100 * time.Millisecond
	// From that delay on, deferrable work has only drainingShare. The calls are overloaded if the delay still
	// lasts for backlogPeriod, in which the backlog of a flush drains, or if refusals last for refusalPeriod.
	drainingShare = 0.02
	backlogPeriod = 4 * time.Second
	refusalPeriod = 2 * time.Second
	// An excess delay of refusalDelay counts as a refusal, which a queue of few calls reaches only at 3.5 s.
	refusalDelay = time.Second
	// maxReliefPause covers the announcement between a split and its move.
	maxReliefPause = 2 * time.Second
)

// GetMoveClass returns the class of a move or a split.
func GetMoveClass(relievesLoad bool) WorkClass {
	if relievesLoad {
		return ReliefWork
	}
	return MoveWork
}

// RecordRefusal reports that a queue of the node has refused a call for overload. It does not block. b may be nil.
func (b *Budget) RecordRefusal() {
	if b != nil {
		b.hasRefusal.Store(true)
	}
}

// overloadDetector distinguishes calls that exceed the node's capacity from a backlog that background work has caused.
type overloadDetector struct {
	// backlogStartTime is zero while the calls have no backlog, and firstRefusalTime until one of it is refused.
	backlogStartTime, firstRefusalTime, lastRefusalTime time.Time
	isOverloaded                                        bool
}

func (d *overloadDetector) addSample(excessDelay time.Duration, hasRefusal bool, now time.Time) {
	if hasRefusal || excessDelay >= refusalDelay {
		d.lastRefusalTime = now
	}
	// Throttled clients hold the backlog themselves, so the delay can be low between refusals.
	hasBacklog := excessDelay >= OverloadedDelay || now.Sub(d.lastRefusalTime) < refusalPeriod ||
		(d.isOverloaded && excessDelay > toleratedReliefDelay)
	if !hasBacklog {
		*d = overloadDetector{}
		return
	}
	if d.backlogStartTime.IsZero() {
		d.backlogStartTime = now
	}
	if d.firstRefusalTime.IsZero() {
		d.firstRefusalTime = d.lastRefusalTime
	}
	d.isOverloaded = now.Sub(d.backlogStartTime) >= backlogPeriod ||
		d.lastRefusalTime.Sub(d.firstRefusalTime) >= refusalPeriod
}

// mustYieldLocked reports whether class is guaranteed only drainingShare, unless it is urgent. Deferrable work yields
// to a backlog that can still drain, and to ReliefWork, whose journal costs the calls time until it has ended.
func (b *Budget) mustYieldLocked(class WorkClass, now time.Time) bool {
	isDraining := !b.overload.backlogStartTime.IsZero() && !b.overload.isOverloaded
	switch class {
	case ReliefWork:
		return isDraining
	case MaintenanceWork, MoveWork, CompactionWork:
		return isDraining || now.Sub(b.paidTimes[ReliefWork]) < maxReliefPause
	default:
		return false
	}
}

// getReliefShareLocked leaves the calls what they need, unless they need everything. In such an overload
// calls fail until the work has ended, so a larger share fails fewer of them.
func (b *Budget) getReliefShareLocked() float64 {
	if b.overload.isOverloaded {
		return urgentShare
	}
	ratio := float64(toleratedReliefDelay) / float64(max(b.excessDelay, toleratedReliefDelay))
	return maxReliefShare * ratio * ratio
}
