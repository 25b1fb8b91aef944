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
		isUrgent      bool
		expectedShare float64
	}{
		"idle node":               {0, false, 1},
		"short competing work":    {100 * time.Microsecond, false, 0.2},
		"long competing work":     {8 * time.Millisecond, false, 0.2},
		"urgent on a loaded node": {time.Millisecond, true, 0.8},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const stepCount, stepDuration = 10_000, 50 * time.Microsecond
				pacer := Pacer{
					yield:    func() bool { time.Sleep(test.yieldDuration); return true },
					isUrgent: func() bool { return test.isUrgent },
				}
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
