package scheduling

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacer_SharesProcessor(t *testing.T) {
	for name, test := range map[string]struct {
		yieldDuration time.Duration
		priority      Priority
		expectedShare float64
	}{
		"idle node":                 {0, Priority{}, 1},
		"short competing work":      {100 * time.Microsecond, Priority{}, 0.2},
		"long competing work":       {8 * time.Millisecond, Priority{}, 0.2},
		"urgent on a loaded node":   {time.Millisecond, Priority{Urgency: 1}, 0.8},
		"throttled on an idle node": {0, Priority{IsThrottled: true}, 0.1},
		"throttled and half urgent": {0, Priority{Urgency: 0.5, IsThrottled: true}, 0.28},
		"throttled and overdue":     {0, Priority{Urgency: 3, IsThrottled: true}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const stepCount, stepDuration = 10_000, 50 * time.Microsecond
				pacer := Pacer{
					yield:       func() bool { time.Sleep(test.yieldDuration); return true },
					getPriority: func() Priority { return test.priority },
				}
				pacer.startSlice(0)
				startTime := time.Now()
				for range stepCount {
					time.Sleep(stepDuration)
					pacer.YieldIfDue()
				}
				require.InDelta(t, test.expectedShare, (stepCount*stepDuration).Seconds()/time.Since(startTime).Seconds(), 0.01)
			})
		})
	}
}
