package scheduling

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runBacklog keeps taskCount tasks of 100 µs each on loop for duration.
func runBacklog(loop *Loop, taskCount int, duration time.Duration) {
	endTime := time.Now().Add(duration)
	var repeat func()
	repeat = func() {
		if time.Sleep(100 * time.Microsecond); time.Now().Before(endTime) {
			loop.Post(repeat)
		}
	}
	for range taskCount {
		loop.Post(repeat)
	}
	time.Sleep(duration)
}

func TestLoop_IsSaturatedOnlyWhileItsQueueIsLong(t *testing.T) {
	runWithLoop(t, 1, func(t *testing.T, loop *Loop) {
		runBacklog(loop, 30, time.Second)
		require.False(t, loop.IsSaturated(), "a pass takes 3 ms")
		runBacklog(loop, 200, saturationWindow/5)
		for range 10 {
			runBacklog(loop, 1, saturationWindow/2)
			require.False(t, loop.IsSaturated(), "the backlog was a burst")
		}
		runBacklog(loop, 50, 2*saturationWindow)
		require.True(t, loop.IsSaturated())
		runBacklog(loop, 1, 3*saturationWindow)
		require.False(t, loop.IsSaturated())
	})
}

func TestLoop_RunsABurstInParallelOnlyWhileItNeedsSeveralCores(t *testing.T) {
	const taskCount, taskDuration = 18, 50 * time.Microsecond
	runWithLoop(t, 3, func(t *testing.T, loop *Loop) {
		burst := slices.Repeat([]func(){func() { time.Sleep(taskDuration) }}, taskCount)
		measureBurst := func(backlogCount int) time.Duration {
			runBacklog(loop, backlogCount, 5*saturationWindow/2)
			time.Sleep(busyTimeout)
			return measureDelay(loop, burst...)
		}
		require.Equal(t, taskCount*taskDuration, measureBurst(1))
		require.Equal(t, taskCount*taskDuration/3, measureBurst(4))
		require.Equal(t, taskCount*taskDuration, measureBurst(1))
	})
}

func TestLoop_BlockedTasksNeedNoCore(t *testing.T) {
	runWithLoop(t, 3, func(t *testing.T, loop *Loop) {
		for range 1000 {
			loop.Post(func() {
				loop.PrepareToBlock()
				time.Sleep(10 * time.Millisecond)
			})
			time.Sleep(time.Millisecond)
			require.False(t, loop.NeedsSeveralCores())
		}
	})
}
