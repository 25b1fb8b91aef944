package callstats

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

func TestExcessDelayExcludesTheBaselineAndRareCalls(t *testing.T) {
	const millisecond = time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		node := NewNode(Config{})
		meter := node.NewExcessDelayMeter()
		for _, step := range []struct {
			name                        string
			callCount, slowCallCount    int
			queued, committed, expected time.Duration
		}{
			{"no calls", 0, 0, 0, 0, 0},
			{"slow disk from the start", 1000, 0, 0, 20 * millisecond, 0},
			{"queue", 1000, 0, 10 * millisecond, 20 * millisecond, 10 * millisecond},
			{"disk becomes slower", 1000, 0, 0, 70 * millisecond, 40 * millisecond},
			{"one cell waits for a move", 1000, 100, 0, 20 * millisecond, 0},
			{"one slow call", 1, 0, 0, 130 * millisecond, millisecond},
		} {
			for range step.callCount {
				node.GetCell(1).Queue.Add(step.queued)
				node.GetCell(1).Commit.Add(step.committed)
			}
			for range step.slowCallCount {
				node.GetCell(2).Commit.Add(time.Second)
			}
			time.Sleep(time.Second)
			tolerance := float64(step.expected/5 + millisecond/10)
			require.InDelta(t, step.expected, meter.MeasureExcessDelay(), tolerance, step.name)
		}
	})
}

func TestFailedFractionCountsEachReportedOverloadOnce(t *testing.T) {
	node := NewNode(Config{})
	meter, report := node.NewExcessDelayMeter(), &callpb.Call{OverloadedAccount: "acme"}
	for _, failure := range []cellindexv1.Error_Reason{cellindexv1.Error_OVERLOADED, cellindexv1.Error_UNAVAILABLE} {
		(*callpb.Results)(&report.Results).Add(callpb.NewResult("PutObject", failure, 0))
	}
	node.GetCell(1).Clients.AddReport(report, time.Now())
	for _, expected := range []float64{0.25, 0} {
		for range 3 {
			node.GetCell(1).Queue.Add(time.Millisecond)
		}
		meter.MeasureExcessDelay()
		require.InDelta(t, expected, meter.MeasureFailedFraction(), 0.001)
	}
}
