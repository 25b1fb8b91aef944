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
				const stepCount, stepDuration = 10_000, 50 * time.Microsecond
				pacer := Pacer{
					yield:      func() bool { time.Sleep(test.yieldDuration); return true },
					getUrgency: func() float64 { return test.urgency },
				}
				startTime := time.Now()
				for range stepCount {
					time.Sleep(stepDuration)
					pacer.YieldIfDue()
				}
				require.InDelta(t,
					test.expectedShare,
					(stepCount*stepDuration).Seconds()/time.Since(startTime).Seconds(),
					0.01,
				)
			})
		})
	}
}
