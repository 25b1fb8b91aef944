package callstats

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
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
