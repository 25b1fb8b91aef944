package scheduling

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReliefWork_LeavesCallsTheirTimeUnlessTheyAreOverloaded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var excessDelay time.Duration
		budget := &Budget{coreCount: 1, measureExcessDelay: func() time.Duration { return excessDelay }}
		for _, step := range []struct {
			name                  string
			excessDelay, duration time.Duration
			expectedShare         float64
		}{
			{"slow calls", 20 * time.Millisecond, 2 * time.Second, 0.6},
			{"a backlog", 150 * time.Millisecond, 500 * time.Millisecond, 0.1},
			{"the backlog has drained", 50 * time.Millisecond, 3 * time.Second, 0.3},
			{"an overload", 200 * time.Millisecond, 2 * time.Second, 0.6},
			{"clients back off", 50 * time.Millisecond, 2 * time.Second, 0.6},
			{"the overload has ended", 10 * time.Millisecond, 2 * time.Second, 0.6},
			{"another backlog", 150 * time.Millisecond, 500 * time.Millisecond, 0.1},
		} {
			var share float64
			excessDelay = step.excessDelay
			for range step.duration / budgetUpdateInterval {
				time.Sleep(budgetUpdateInterval)
				_, share = budget.chargeWork(ReliefWork, 0, time.Now(), 0)
			}
			require.InDelta(t, step.expectedShare, share, 0.01, step.name)
		}
	})
}
