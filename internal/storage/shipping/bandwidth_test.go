package shipping

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/scheduling"
)

func TestBandwidthFollowsTheBudgetUpToItsLimit(t *testing.T) {
	coreCount := float64(scheduling.GetCoreCount())
	for name, test := range map[string]struct {
		class                scheduling.WorkClass
		excessDelay          time.Duration
		limitMiB             int64
		expectedMiBPerSecond float64
	}{
		"idle node":             {scheduling.MoveWork, 0, 0, 256},
		"move in an overload":   {scheduling.MoveWork, time.Second, 1 << 20, 25.6 * coreCount},
		"repair in an overload": {scheduling.RepairWork, time.Second, 1 << 20, 51.2 * coreCount},
	} {
		synctest.Test(t, func(t *testing.T) {
			measureDelay := func() time.Duration { return test.excessDelay }
			budget := scheduling.NewBudget(scheduling.BudgetConfig{MeasureExcessDelay: measureDelay})
			// A move yields to a new backlog, and has its guaranteed share once that has lasted.
			budget.GetExcessDelay()
			time.Sleep(time.Minute)
			limit := newBandwidth(Config{BytesPerSecond: test.limitMiB << 20, Budget: budget})
			const duration = 10 * time.Second
			size, startTime := int(test.expectedMiBPerSecond*duration.Seconds())<<20, time.Now()
			require.NoError(t, limit.waitForBytes(t.Context(), test.class, size))
			require.InEpsilon(t, duration, time.Since(startTime), 0.01, name)
		})
	}
}
