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
			{"a backlog", 150 * time.Millisecond, 500 * time.Millisecond, 0.01},
			{"the backlog has drained", 50 * time.Millisecond, 3 * time.Second, 0.3},
			{"an overload", 200 * time.Millisecond, 3 * time.Second, 0.6},
			{"clients back off", 50 * time.Millisecond, 2 * time.Second, 0.6},
			{"the overload has ended", 10 * time.Millisecond, 2 * time.Second, 0.6},
			{"another backlog", 150 * time.Millisecond, 500 * time.Millisecond, 0.01},
		} {
			var share float64
			excessDelay = step.excessDelay
			for range step.duration / budgetUpdateInterval {
				time.Sleep(budgetUpdateInterval)
				_, share = budget.chargeWork(ReliefWork, 0, time.Now(), 0)
			}
			require.InDelta(t, step.expectedShare, share, 0.005, step.name)
		}
	})
}

// The node is a queue that serves what the calls and the work leave. Calls fail once it holds maxBacklog.
func TestReliefWork_OverloadsNoNodeThatCarriesItsCalls(t *testing.T) {
	const workSeconds, maxBacklog = 6, 3500 * time.Millisecond
	for _, test := range []struct {
		callShare                     float64
		maxExpectedDelay, maxDuration time.Duration
	}{
		{0.7, 500 * time.Millisecond, 30 * time.Second},
		{0.85, 500 * time.Millisecond, time.Minute},
		{0.95, 500 * time.Millisecond, 3 * time.Minute},
		{1.2, maxBacklog, 13 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			var backlog time.Duration
			budget := &Budget{coreCount: 1, measureExcessDelay: func() time.Duration { return backlog }}
			startTime := time.Now()
			for doneSeconds := 0.0; doneSeconds < workSeconds; time.Sleep(budgetUpdateInterval) {
				_, share := budget.chargeWork(ReliefWork, 0, time.Now(), 0)
				doneSeconds += share * budgetUpdateInterval.Seconds()
				growth := time.Duration((test.callShare + share - 1) * float64(budgetUpdateInterval))
				backlog = min(max(backlog+growth, 0), maxBacklog)
				require.LessOrEqual(t, backlog, test.maxExpectedDelay, "calls take %v", test.callShare)
			}
			require.Less(t, time.Since(startTime), test.maxDuration, "calls take %v", test.callShare)
		})
	}
}
