package scheduling

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// In these tests, a short sleep represents computation and a long one a blocked task.

func runWithLoop(t *testing.T, coreCount int, test func(*testing.T, *Loop)) {
	synctest.Test(t, func(t *testing.T) {
		loop := NewLoop()
		loop.coreCount = coreCount
		defer loop.Close()
		test(t, loop)
	})
}

// measureDelay posts tasks at once, and returns the time until a task behind them starts.
func measureDelay(loop *Loop, tasks ...func()) time.Duration {
	startTime, delay := time.Now(), make(chan time.Duration)
	loop.Post(func() {
		for _, task := range tasks {
			loop.Post(task)
		}
		loop.Post(func() { delay <- time.Since(startTime) })
	})
	return <-delay
}

func TestLoop_RunsShortTasksInOrder(t *testing.T) {
	runWithLoop(t, 4, func(t *testing.T, loop *Loop) {
		var actual []int
		for i := range 5 {
			loop.Post(func() {
				time.Sleep(time.Duration(5-i) * time.Microsecond)
				actual = append(actual, i)
			})
		}
		measureDelay(loop)
		require.Equal(t, []int{0, 1, 2, 3, 4}, actual)
	})
}

func TestLoop_ContinuesAtOnceAfterPrepareToBlock(t *testing.T) {
	runWithLoop(t, 1, func(t *testing.T, loop *Loop) {
		block := func() {
			loop.PrepareToBlock()
			time.Sleep(time.Minute)
		}
		require.Zero(t, measureDelay(loop, block, block, block))
	})
}

func TestLoop_BoundsTheDelayBehindAnyNumberOfBlockedTasks(t *testing.T) {
	runWithLoop(t, 1, func(t *testing.T, loop *Loop) {
		block := func() { time.Sleep(time.Minute) }
		for range 3 {
			require.LessOrEqual(t, measureDelay(loop, block, block, block), stallTimeout)
		}
		require.Zero(t, measureDelay(loop))
	})
}

func TestLoop_UsesEveryCoreForABacklogBesideABlockedTask(t *testing.T) {
	const coreCount, taskCount, taskDuration = 4, 10_000, 100 * time.Microsecond
	runWithLoop(t, coreCount, func(t *testing.T, loop *Loop) {
		var finishedCount atomic.Int64
		for i := range 2 * taskCount {
			if i == taskCount/10 {
				loop.Post(func() { time.Sleep(time.Minute) })
			}
			loop.Post(func() {
				time.Sleep(taskDuration)
				finishedCount.Add(1)
			})
		}
		time.Sleep(taskCount * taskDuration / coreCount)
		require.InEpsilon(t, taskCount, finishedCount.Load(), 0.02)
	})
}

func TestLoop_StartsNoGoroutineAfterClose(t *testing.T) {
	runWithLoop(t, 1, func(t *testing.T, loop *Loop) {
		loop.Close()
		var hasRun atomic.Bool
		loop.Post(func() { hasRun.Store(true) })
		loop.recoverFromStall()
		synctest.Wait()
		require.False(t, hasRun.Load())
	})
}
