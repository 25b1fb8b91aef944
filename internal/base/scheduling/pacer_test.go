package scheduling

import (
	"runtime"
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// measureShare returns the fraction of simulated time for which pacer lets work run.
func measureShare(pacer *Pacer) float64 {
	const stepCount, stepDuration = 10_000, 50 * time.Microsecond
	startTime := time.Now()
	for range stepCount {
		time.Sleep(stepDuration)
		pacer.YieldIfDue()
	}
	return (stepCount * stepDuration).Seconds() / time.Since(startTime).Seconds()
}

func TestPacer_SharesProcessor(t *testing.T) {
	for name, test := range map[string]struct {
		yieldDuration time.Duration
		urgency       float64
		expectedShare float64
	}{
		"idle node":               {0, 0, 1},
		"short competing work":    {100 * time.Microsecond, 0, 0.2},
		"long competing work":     {8 * time.Millisecond, 0, 0.2},
		"half urgent":             {3 * time.Millisecond, 0.5, 0.4},
		"urgent on a loaded node": {time.Millisecond, 3, 0.8},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				pacer := Pacer{
					yield:      func() bool { time.Sleep(test.yieldDuration); return true },
					getUrgency: func() float64 { return test.urgency },
				}
				require.InDelta(t, test.expectedShare, measureShare(&pacer), 0.01)
			})
		})
	}
}

func TestPacer_OnlyIdleWorkYieldsToLoopWhileProcessorsAreIdle(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(16))
	// A garbage collection would occupy the idle processors.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	newBackgroundPacer := func(idle *IdleWaiter) *Pacer { return NewPacer(idle, func() float64 { return 0 }) }
	for name, test := range map[string]struct {
		newPacer      func(*IdleWaiter) *Pacer
		isLoopBusy    bool
		expectedShare float64
	}{
		"idle work, busy loop":       {newPacer: NewIdlePacer, isLoopBusy: true, expectedShare: 0.003},
		"idle work, idle loop":       {newPacer: NewIdlePacer, isLoopBusy: false, expectedShare: 1},
		"background work, busy loop": {newPacer: newBackgroundPacer, isLoopBusy: true, expectedShare: 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				idle := &IdleWaiter{Loop: &Loop{poller: &poller{}, needsInterrupt: !test.isLoopBusy}}
				defer idle.Close()
				require.InDelta(t, test.expectedShare, measureShare(test.newPacer(idle)), 0.001)
			})
		})
	}
}
