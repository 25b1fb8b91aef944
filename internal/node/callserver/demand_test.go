package callserver

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDemandMeter(t *testing.T) {
	var meter demandMeter
	now := time.Now()
	meter.record(demandSample{startTime: now, callCount: 1})
	for _, step := range []struct {
		name                       string
		processorShare             float64
		cost, followerReadsPerCall int
		expectedBusy               bool
	}{
		{"few slow calls", 0.9, 500, 0, false},
		{"below the threshold", 0.17, 2000, 0, false},
		{"above the threshold", 0.25, 2000, 0, true},
		{"followers answer most calls", 0.02, 100, 20, true},
		{"within the hysteresis", 0.17, 2000, 0, true},
		{"below the hysteresis", 0.1, 2000, 0, false},
	} {
		duration := time.Duration(step.processorShare * float64(demandInterval))
		for range runtime.GOMAXPROCS(0) {
			meter.arrivedCost.Add(int64(step.cost))
			meter.record(demandSample{now, duration, 1000, 1000 * step.followerReadsPerCall})
		}
		now = now.Add(demandInterval)
		meter.record(demandSample{startTime: now, callCount: 1})
		require.Equal(t, step.expectedBusy, meter.busy.Load(), step.name)
	}
}
