package scenario

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/testing/bench"
)

// failedSecond in a timeline stands for a second whose calls fail.
const failedSecond = -1

var loadStartTime = time.Unix(1000, 0)

func getInstant(second int) time.Time { return loadStartTime.Add(time.Duration(second) * time.Second) }

// newFaultRecord returns a load with one call per second, and a fault in the seconds 3 and 4 that has check.
func newFaultRecord(check Check, milliseconds ...int) *Record {
	result := &bench.Result{StartTime: loadStartTime, Timeline: make([]bench.Second, len(milliseconds))}
	for second, latency := range milliseconds {
		call := bench.Completion{ScheduledAt: getInstant(second), Latency: time.Duration(latency) * time.Millisecond}
		if latency == failedSecond {
			call.Err = errors.New("timeout")
		}
		result.Record(call)
	}
	return &Record{
		Step: Step{Action: Action{Kind: kindLoad, During: []Action{{Kind: kindPause, Checks: []Check{check}}}}},
		Events: []Event{
			{Start: loadStartTime, End: getInstant(len(milliseconds))},
			{ActionIndex: 1, Start: getInstant(3), End: getInstant(5)},
		},
		Load: &LoadOutcome{Result: result},
	}
}

func evaluateFault(record *Record) Row {
	report := NewReport([]*Record{record})
	return report[len(report)-1]
}

func TestBaselineIsTheSlowestWindowWithoutTheFaultAndItsRecovery(t *testing.T) {
	check := Check{Measure: "other_p99_ratio", Required: new(1.05)}
	row := evaluateFault(newFaultRecord(check, 10, 20, 10, 40, 40, 900, 900, 900, 10, 10, 10))
	ratio, err := strconv.ParseFloat(row.Value, 64)
	require.NoError(t, err)
	require.InEpsilon(t, 2, ratio, 0.03)
	require.Equal(t, Failed, row.Verdict)

	row = evaluateFault(newFaultRecord(check, failedSecond, 10, 10, 40, 40, 10, 10, 10, 10))
	require.Equal(t, "unmeasured", row.Value)
	require.Equal(t, Failed, row.Verdict)
}

func TestRecoveryCountsFromTheRestartAndMustEndDuringTheLoad(t *testing.T) {
	failing := Check{Measure: "failing_seconds"}
	require.Equal(t, "2", evaluateFault(newFaultRecord(failing, 1, 1, 1, 1, 1, 1, failedSecond, 1)).Value)
	require.Equal(t, "infinite", evaluateFault(newFaultRecord(failing, 1, 1, 1, 1, 1, 1, failedSecond)).Value)

	record := newFaultRecord(Check{Measure: "recovery_seconds"}, make([]int, 10)...)
	for endSecond, expected := range map[int]string{8: "3", 15: "infinite"} {
		record.Load.Result.Probes.LastOutage.EndTime = getInstant(endSecond)
		require.Equal(t, expected, evaluateFault(record).Value)
	}
}

func TestFaultThatNoHostPerformedFailsItsScenario(t *testing.T) {
	record := newFaultRecord(Check{Measure: "seconds"}, 1)
	require.True(t, NewReport([]*Record{record}).HasPassed())
	record.Events = record.Events[:1]
	require.False(t, NewReport([]*Record{record}).HasPassed())
}
