package scheduling

import (
	"runtime"
	"runtime/debug"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const measuredDuration = 10 * time.Second

// newOneCoreBudget returns a budget whose calls have had excessDelay for backlogPeriod.
func newOneCoreBudget(excessDelay time.Duration) *Budget {
	budget := &Budget{coreCount: 1, measureExcessDelay: func() time.Duration { return excessDelay }}
	budget.GetExcessDelay()
	time.Sleep(backlogPeriod)
	return budget
}

// measureShare returns the fraction of simulated time for which pacer lets work run.
func measureShare(pacer *Pacer) float64 {
	const stepDuration = 250 * time.Microsecond
	var work time.Duration
	for startTime := time.Now(); time.Since(startTime) < measuredDuration; work += stepDuration {
		time.Sleep(stepDuration)
		pacer.YieldIfDue()
	}
	return work.Seconds() / measuredDuration.Seconds()
}

type testWorker struct {
	class                  WorkClass
	urgency, expectedShare float64
}

func TestBudget_DividesTheTimeThatCallsLeave(t *testing.T) {
	const overload = OverloadedDelay
	for name, test := range map[string]struct {
		excessDelay, yieldDuration time.Duration
		workers                    []testWorker
	}{
		"idle node":     {0, 0, []testWorker{{MaintenanceWork, 0, 1}}},
		"delayed calls": {4 * toleratedDelay, 0, []testWorker{{MaintenanceWork, 0, 0.25}}},
		"one budget for all classes": {
			2 * toleratedDelay, 0, []testWorker{{MoveWork, 0, 0.5 / 3}, {RepairWork, 0, 1.0 / 3}},
		},
		"one guarantee for all workers": {overload, 0, []testWorker{{MoveWork, 0, 0.05}, {MoveWork, 0, 0.05}}},
		"guarantees in an overload": {overload, time.Millisecond, []testWorker{
			{OptionalWork, 0, 0.01}, {MaintenanceWork, 0, 0.03}, {RepairWork, 0, 0.2}, {CompactionWork, 0, 0.2},
		}},
		"compaction in a deep overload": {
			time.Second, time.Millisecond, []testWorker{{RepairWork, 0, 0.2}, {CompactionWork, 0, 0.025}},
		},
		"urgent compaction in a deep overload": {
			time.Second, time.Millisecond, []testWorker{{CompactionWork, 1, 0.8}},
		},
		"long run queue":         {overload, 8 * time.Millisecond, []testWorker{{RepairWork, 0, 0.2}}},
		"half urgent compaction": {overload, 3 * time.Millisecond, []testWorker{{CompactionWork, 0.5, 0.4}}},
		"urgent compaction beside another": {
			overload, time.Millisecond, []testWorker{{CompactionWork, 1, 0.8}, {CompactionWork, 0, 0.2}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				budget, shares := newOneCoreBudget(test.excessDelay), make([]float64, len(test.workers))
				var workers sync.WaitGroup
				for i, worker := range test.workers {
					pacer := budget.NewUrgentPacer(worker.class, func() float64 { return worker.urgency })
					pacer.yield = func() { time.Sleep(test.yieldDuration) }
					workers.Go(func() { shares[i] = measureShare(pacer) })
				}
				workers.Wait()
				for i, worker := range test.workers {
					require.InEpsilon(t, worker.expectedShare, shares[i], 0.05, "worker %d", i)
				}
			})
		})
	}
}

// A move encodes a table while it scans.
func TestPacer_DoesNotChargeTheWaitsOfAnotherPacerOnItsGoroutine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stepCount, stepDuration = 10_000, 10 * time.Microsecond
		budget, startTime := newOneCoreBudget(time.Second), time.Now()
		pacers := []*Pacer{budget.NewPacer(MoveWork), budget.NewPacer(MoveWork)}
		for i := range stepCount {
			time.Sleep(stepDuration)
			pacer := pacers[i%len(pacers)]
			pacer.yield = func() { time.Sleep(time.Millisecond) }
			pacer.YieldIfDue()
		}
		require.Greater(t, (stepCount*stepDuration).Seconds()/time.Since(startTime).Seconds(), 0.04)
	})
}

func TestBudget_FallsAtOnceAndRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var excessDelay time.Duration
		budget := &Budget{coreCount: 2, measureExcessDelay: func() time.Duration { return excessDelay }}
		measureCopyRate := func() (bytesPerSecond int) {
			const chunkSize = 256 << 10
			for startTime := time.Now(); time.Since(startTime) < time.Second; bytesPerSecond += chunkSize {
				require.NoError(t, budget.WaitForWork(t.Context(), MoveWork, EstimateCopyTime(chunkSize)))
			}
			return bytesPerSecond
		}
		excessDelay = 90 * time.Millisecond
		require.InEpsilon(t, 2*0.1*copiedBytesPerSecond, measureCopyRate(), 0.1)
		excessDelay = 0
		measureCopyRate()
		require.Less(t, budget.GetExcessDelay(), 5*time.Millisecond)
		require.Greater(t, measureCopyRate(), 2*copiedBytesPerSecond)
	})
}

func TestPacer_OnlyOptionalWorkYieldsToLoopWhileProcessorsAreIdle(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(16))
	// A garbage collection would occupy the idle processors.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	for name, test := range map[string]struct {
		class                      WorkClass
		isLoopBusy, expectsToYield bool
	}{
		"optional work, busy loop": {OptionalWork, true, true},
		"optional work, idle loop": {OptionalWork, false, false},
		"other work, busy loop":    {MaintenanceWork, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				budget := NewBudget(BudgetConfig{Loop: &Loop{poller: &poller{}, needsInterrupt: !test.isLoopBusy}})
				defer budget.Close()
				startTime := time.Now()
				budget.NewPacer(test.class).yield()
				require.Equal(t, test.expectsToYield, time.Since(startTime) > 0)
			})
		})
	}
}
