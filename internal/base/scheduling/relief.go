package scheduling

import "time"

// See journal/split-relief.md.
const (
	// The share of ReliefWork is inversely proportional to an excess delay above toleratedReliefDelay.
	maxReliefShare       = 0.6
	toleratedReliefDelay = 25 * time.Millisecond
	// OverloadedDelay is the excess delay from which a node's calls alone need about all of its time.
	OverloadedDelay = 100 * time.Millisecond
	// overloadPeriod lets a backlog that ReliefWork itself has caused drain under its lower share.
	overloadPeriod = time.Second
)

// GetMoveClass returns the class of a move or a split.
func GetMoveClass(relievesLoad bool) WorkClass {
	if relievesLoad {
		return ReliefWork
	}
	return MoveWork
}

// getReliefShareLocked leaves the calls what they need, unless they need everything. In such an overload
// calls fail until the work has ended, so a larger share fails fewer of them.
func (b *Budget) getReliefShareLocked(now time.Time) float64 {
	if !b.overloadStartTime.IsZero() && now.Sub(b.overloadStartTime) >= overloadPeriod {
		return maxReliefShare
	}
	return maxReliefShare * float64(toleratedReliefDelay) / float64(max(b.excessDelay, toleratedReliefDelay))
}

func (b *Budget) updateOverloadLocked(now time.Time) {
	isConfirmed := now.Sub(b.overloadStartTime) >= overloadPeriod
	switch {
	case b.excessDelay >= OverloadedDelay && b.overloadStartTime.IsZero():
		b.overloadStartTime = now
	case b.excessDelay <= toleratedReliefDelay, b.excessDelay < OverloadedDelay && !isConfirmed:
		b.overloadStartTime = time.Time{}
	}
}
