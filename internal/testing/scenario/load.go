package scenario

import (
	"context"
	"slices"
	"time"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/testing/bench"
)

const (
	warmupDuration = 3 * time.Second
	// releaseDelay covers the time until every host has learned an agreed time.
	releaseDelay = time.Second
	// selectionLead is how long before a fault its hosts select themselves. A later decision could
	// already see the fault's effect, such as a new leader.
	selectionLead = time.Second
	// A load continues this long after its last action, and longer after a power loss.
	settleDuration          = 3 * time.Second
	powerLossSettleDuration = 15 * time.Second
)

// runLoad performs a load step on any host.
func (e *executor) runLoad(ctx context.Context, step Action) error {
	if e.self.Role == roleGenerator {
		return e.generateLoad(ctx, step)
	}
	start, err := e.awaitBarrier(ctx, loadStart, time.Time{})
	if err != nil {
		return err
	}
	end, err := e.followSchedule(ctx, step, start, nil)
	if err != nil {
		return err
	}
	concurrent.SleepUntil(ctx, end)
	if crash := e.checkServer(); crash != nil {
		// The scenario fails, but the generators still report, and the next scenario starts the server.
		e.expectsServer.Store(false)
		return e.reportEvent(ctx, e.newEvent(0, crash), nil)
	}
	return nil
}

// proposeStartTime returns the earliest start of measurement for a generator that is ready.
func (e *executor) proposeStartTime(step Action) time.Time {
	if step.UsesPrevious {
		return time.Now().Add(e.Layout.StartDelay).Truncate(time.Second)
	}
	earliest := time.Now().Add(releaseDelay + warmupDuration)
	if slices.ContainsFunc(step.During, func(action Action) bool { return action.Kind.isExternal() }) {
		// An operator can then schedule the faults from the start of the command.
		return selectLater(earliest, e.startTime.Add(e.Layout.StartDelay))
	}
	return earliest
}

// getMaxDuration returns the time after which every action during a load has ended or timed out.
func (a Action) getMaxDuration() time.Duration {
	duration := a.Duration
	for _, action := range a.During {
		duration = max(duration, action.At+action.Duration+action.Timeout+hostTimeout+healthTimeout)
	}
	return duration.Truncate(time.Second)
}

// followSchedule performs this host's actions during a load, and returns the agreed end of the load.
// probed is nil unless this host probes cells.
func (e *executor) followSchedule(
	ctx context.Context, step Action, start time.Time, probed *bench.PreparedRun,
) (end time.Time, _ error) {
	end = start.Add(step.Duration)
	if len(step.During) == 0 {
		return end, nil
	}
	followAction := func(ctx context.Context, i int, action Action) error {
		scheduledTime := start.Add(action.At)
		err := e.runScheduledAction(ctx, i+1, action, scheduledTime)
		if err == nil && e.coordinator != nil {
			concurrent.SleepUntil(ctx, scheduledTime.Add(action.Duration)) // No host is overdue before then.
		}
		return err
	}
	err := concurrent.ForEach(ctx, len(step.During), step.During, followAction)
	if err == nil {
		_, err = e.awaitBarrier(ctx, actionsDone, time.Time{})
	}
	if err == nil && e.self.Role == roleGenerator {
		var settledTime time.Time
		settledTime, err = waitForRecovery(ctx, step, probed)
		end = selectLater(end, start.Add(settledTime.Sub(start).Round(time.Second)))
	}
	if err != nil {
		return end, err
	}
	return e.awaitBarrier(ctx, loadEnd, end)
}

func (e *executor) runScheduledAction(ctx context.Context, index int, action Action, scheduledTime time.Time) error {
	switch {
	case slices.Contains(e.rejoin.ReportedActions, index):
		return nil
	case action.Kind.isExternal():
		return e.observeFault(ctx, index, action, scheduledTime)
	case e.rejoin.IsRejoin && scheduledTime.Before(e.startTime):
		return nil
	}
	concurrent.SleepUntil(ctx, scheduledTime.Add(-selectionLead))
	return e.runAction(ctx, index, action, scheduledTime)
}

// waitForRecovery returns the time until which the load must continue. After a power loss it waits for the write
// probes, because a cell can have a leader long before it acknowledges a write.
func waitForRecovery(ctx context.Context, step Action, probed *bench.PreparedRun) (time.Time, error) {
	if !slices.ContainsFunc(step.During, func(action Action) bool { return action.Kind == kindPowerLoss }) {
		return time.Now().Add(settleDuration), nil
	}
	if probed != nil {
		waitContext, cancel := context.WithTimeout(ctx, healthTimeout)
		defer cancel()
		_ = probed.WaitForWriteProbes(waitContext) // After a timeout, the measures show the cells that do not write.
	}
	return time.Now().Add(powerLossSettleDuration), ctx.Err()
}
