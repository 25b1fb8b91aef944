package scheduling

import "time"

// See journal/split-relief.md.
const (
	// OverloadedDelay is the excess delay from which a node's calls alone need about all of its time.
	OverloadedDelay = 100 * time.Millisecond
	// From that delay on, deferrable work has only drainingShare. The calls are overloaded if the delay still
	// lasts for backlogPeriod, in which the backlog of a flush drains, or if refusals last for refusalPeriod.
	drainingShare = 0.02
	backlogPeriod = 4 * time.Second
	refusalPeriod = 2 * time.Second
	// An excess delay of refusalDelay counts as a refusal, which a queue of few calls reaches only at 3.5 s.
	refusalDelay = time.Second
	// An overload has ended at an excess delay of drainedDelay.
	drainedDelay = 25 * time.Millisecond
)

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
	hasBacklog := excessDelay >= OverloadedDelay || d.isRefusing(now) ||
		(d.isOverloaded && excessDelay > drainedDelay)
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

func (d *overloadDetector) isRefusing(now time.Time) bool {
	return now.Sub(d.lastRefusalTime) < refusalPeriod
}

// mustYieldLocked reports whether class is guaranteed only drainingShare, unless it is urgent. Deferrable work yields
// to a backlog that can still drain, and to any backlog that ReliefWork is about to end.
func (b *Budget) mustYieldLocked(class WorkClass, now time.Time) bool {
	switch class {
	case MaintenanceWork, MoveWork, CompactionWork:
		return !b.overload.backlogStartTime.IsZero() && (!b.overload.isOverloaded || b.isRelievingLocked(now))
	default:
		return false
	}
}

func (b *Budget) isRelievingLocked(now time.Time) bool {
	return now.Sub(b.paidTimes[ReliefWork]) < maxReliefPause
}
