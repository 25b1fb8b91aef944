package replica

import (
	"context"
	"time"
)

// runTicker calls tick once per tickInterval, and campaign when campaignTimer fires, until ctx ends.
//
// The replicas of a process tick and send heartbeats at the same instants. An
// idle process therefore wakes once per interval, and its heartbeats share
// frames, however many replicas it has.
func runTicker(ctx context.Context, tick func(heartbeatDue bool), campaignTimer *time.Timer, campaign func()) {
	// The wall clock sets the phase once. Intervals are monotonic.
	start := time.Now()
	origin := start.Add(-(time.Duration(start.UnixNano()) % (heartbeatTicks * tickInterval)).Abs())
	getDelay := func() time.Duration { return tickInterval - time.Since(origin)%tickInterval }
	timer := time.NewTimer(getDelay())
	defer timer.Stop()
	defer campaignTimer.Stop()
	var lastPeriod time.Duration
	for {
		select {
		case <-timer.C:
			timer.Reset(getDelay())
			period := time.Since(origin).Truncate(heartbeatTicks * tickInterval)
			tick(period != lastPeriod)
			lastPeriod = period
		case <-campaignTimer.C:
			campaign()
		case <-ctx.Done():
			return
		}
	}
}
