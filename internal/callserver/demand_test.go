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
		name                 string
		processorShare       float64
		followerReadsPerCall int
		expectedBusy         bool
	}{
		{"below the upper threshold", 0.15, 0, false},
		{"above the upper threshold", 0.25, 0, true},
		{"followers answer most calls", 0.02, 20, true},
		{"above the lower threshold", 0.15, 0, true},
		{"below the lower threshold", 0.05, 0, false},
	} {
		duration := time.Duration(step.processorShare * float64(demandInterval))
		for range runtime.GOMAXPROCS(0) {
			meter.record(demandSample{now, duration, 1000, 1000 * step.followerReadsPerCall})
		}
		now = now.Add(demandInterval)
		meter.record(demandSample{startTime: now, callCount: 1})
		require.Equal(t, step.expectedBusy, meter.busy.Load(), step.name)
	}
}
