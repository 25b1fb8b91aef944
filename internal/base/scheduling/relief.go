package scheduling

import (
	"math"
	"time"
)

// See journal/bugs/split-near-saturation.md.
const (
	// The share of ReliefWork starts at initialReliefShare. With each sample it grows by fastShareStep up to an excess
	// delay of smallReliefDelay, and by slowShareStep up to maxReliefDelay. Beyond that it shrinks by shareFactor.
	initialReliefShare = 0.1
	maxReliefShare     = 0.6
	fastShareStep      = 0.02
	slowShareStep      = 0.003
	shareFactor        = 0.6
	smallReliefDelay   = 25 * time.Millisecond
	maxReliefDelay     = 200 * time.Millisecond

	// During a backlog the work has only minReliefShare. That doubles with each refusalDoublingTime for which calls
	// have been refused beside the work, so it also ends on a node that hovers at its capacity. Callers that wait
	// for their replies keep a backlog at any share, so it also doubles with each backlogDoublingTime in which the
	// backlog has failed no call. Its limit is maxBacklogShare.
	minReliefShare      = 0.005
	maxBacklogShare     = 0.3
	refusalDoublingTime = 15 * time.Second
	backlogDoublingTime = 7 * time.Second
	// Work that follows a pause of over maxWorkPause starts anew.
	maxWorkPause = 30 * time.Second

	// The calls are overloaded once minFailedFraction of them has failed for failurePeriod, in which the work
	// has yielded. It then has urgentShare for urgentPeriod, after which it yields again.
	minFailedFraction = 0.02
	failurePeriod     = 3 * time.Second
	urgentPeriod      = 6 * time.Second
	// failureSmoothing is the weight of one sample of the failed fraction.
	failureSmoothing = 0.25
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

// reliefController gives ReliefWork the time that the calls leave. Whatever it takes beyond that fails calls, which
// is right only in an overload, where they fail until the work has ended.
//
// Invariant: only calls that keep failing while the work yields show an overload. Delays and refusals do not,
// because they last for as long as the backlog of a single stall drains.
type reliefController struct {
	// share applies without a backlog, and backlogShare during one.
	share, backlogShare float64
	hasBacklog          bool
	// The backlog has failed no call since backlogStartTime.
	lastActiveTime, backlogStartTime time.Time
	refusalDuration                  time.Duration
	failedFraction                   float64
	// failureStartTime is zero while the calls succeed, and urgentStartTime while the work yields to them.
	failureStartTime, urgentStartTime time.Time
}

// reliefSample describes the calls of one interval.
type reliefSample struct {
	excessDelay    time.Duration
	failedFraction float64
	hasRefusals    bool
	// isActive is true while ReliefWork runs.
	isActive bool
}

func (c *reliefController) addSample(sample reliefSample, now time.Time) {
	c.followFailures(sample, now)
	if now.Sub(c.lastActiveTime) > maxWorkPause {
		c.refusalDuration, c.share = 0, initialReliefShare
	} else if sample.isActive && sample.hasRefusals {
		c.refusalDuration += min(now.Sub(c.lastActiveTime), maxReliefPause)
	}
	hadBacklog, isFailing := c.hasBacklog, !c.failureStartTime.IsZero()
	c.hasBacklog = isFailing || sample.hasRefusals || sample.excessDelay > maxReliefDelay
	if !hadBacklog || isFailing || !sample.isActive {
		c.backlogStartTime = now
	}
	doublingCount := max(c.refusalDuration.Seconds()/refusalDoublingTime.Seconds(),
		now.Sub(c.backlogStartTime).Seconds()/backlogDoublingTime.Seconds())
	c.backlogShare = min(minReliefShare*math.Exp2(doublingCount), maxBacklogShare)
	if !sample.isActive {
		return
	}
	switch c.lastActiveTime = now; {
	case c.hasBacklog:
		c.share = max(c.share*shareFactor, c.backlogShare)
	case sample.excessDelay > smallReliefDelay:
		c.share = min(c.share+slowShareStep, maxReliefShare)
	default:
		c.share = min(c.share+fastShareStep, maxReliefShare)
	}
}

func (c *reliefController) followFailures(sample reliefSample, now time.Time) {
	c.failedFraction += failureSmoothing * (sample.failedFraction - c.failedFraction)
	switch {
	case c.failedFraction < minFailedFraction:
		c.failureStartTime, c.urgentStartTime = time.Time{}, time.Time{}
	case c.failureStartTime.IsZero(), c.isUrgent() && now.Sub(c.urgentStartTime) >= urgentPeriod:
		c.failureStartTime, c.urgentStartTime = now, time.Time{}
	case !c.isUrgent() && sample.isActive && now.Sub(c.failureStartTime) >= failurePeriod:
		c.urgentStartTime = now
	}
}

func (c *reliefController) isUrgent() bool { return !c.urgentStartTime.IsZero() }

func (c *reliefController) getShare() float64 {
	switch {
	case c.isUrgent():
		return urgentShare
	case c.hasBacklog:
		return c.backlogShare
	default:
		return max(c.share, c.backlogShare)
	}
}
