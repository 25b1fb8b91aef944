package bench

import (
	"math"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/bench/workload"
)

func summarizeCalls(calls ...Completion) Summary {
	result := Result{Timeline: make([]Second, 1)}
	for _, call := range calls {
		result.Record(call)
	}
	return result.Summarize(0)
}

func TestLatenciesCountFailuresAsInfinitelySlow(t *testing.T) {
	var latencies Latencies
	for i := range 98 {
		latencies.Record(time.Duration(i+1)*time.Millisecond, nil)
	}
	latencies.FailureCount = 2
	require.InEpsilon(t, 50, float64(latencies.Percentile(50)), 0.01)
	require.InEpsilon(t, 98, float64(latencies.Percentile(98)), 0.01)
	require.True(t, math.IsInf(float64(latencies.Percentile(99)), 1))
}

func TestFailureDuringWarmupFailsTheRun(t *testing.T) {
	summary := summarizeCalls(Completion{}, Completion{ScheduledAt: time.Time{}.Add(-time.Second), Err: os.ErrClosed})
	require.EqualValues(t, 1, summary.Total.Region.CallCount)
	require.EqualValues(t, 1, summary.WarmupErrorCount)
	require.ErrorContains(t, summary.CheckCalls(), "1 failed calls")
}

func TestAddFloorKeepsTheLowestAndAppliesPutToDelete(t *testing.T) {
	summary := summarizeCalls(Completion{Operation: workload.Get}, Completion{Operation: workload.Delete})
	for _, milliseconds := range []time.Duration{30, 20, 40} {
		summary.AddFloor(summarizeCalls(
			Completion{Operation: workload.Get, Err: os.ErrDeadlineExceeded},
			Completion{Operation: workload.Put, Latency: milliseconds * time.Millisecond},
		))
	}
	require.Nil(t, summary.Operations[0].Floor, "an infinite floor would make every ratio 0")
	require.InEpsilon(t, 20, float64(summary.Operations[1].Floor.P99), 0.01)
}
