package scheduling

import (
	"runtime"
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

func TestLoop_ResumesBlockedTasksBeforeItStartsNewOnes(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const roundCount, blockedCount = 200, 4
	runWithLoop(t, 1, func(t *testing.T, loop *Loop) {
		var earlyCount atomic.Int64
		for range roundCount {
			var resumedCount atomic.Int64
			isRead, isObserved := make(chan struct{}), make(chan struct{})
			for range blockedCount {
				loop.Post(func() {
					loop.PrepareToBlock()
					<-isRead
					resumedCount.Add(1)
				})
			}
			synctest.Wait()
			loop.Post(func() {
				close(isRead)
				loop.Post(func() {
					earlyCount.Add(resumedCount.Load())
					close(isObserved)
				})
				loop.PrepareToBlock()
				<-isObserved
			})
			synctest.Wait()
		}
		// The runtime takes one goroutine in 61 from its global queue first.
		require.Greater(t, earlyCount.Load(), int64(roundCount*blockedCount*3/4))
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

func TestLoop_OrdinaryTaskWaitsForAtMostOneDeferredTask(t *testing.T) {
	runWithLoop(t, 1, func(t *testing.T, loop *Loop) {
		for range 10 {
			loop.PostDeferred(func() { time.Sleep(time.Millisecond) })
		}
		time.Sleep(time.Millisecond / 4)
		require.Equal(t, 3*time.Millisecond/4, measureDelay(loop))
	})
}

func TestLoop_BoundsTheDelayOfDeferredTasksUnderSaturation(t *testing.T) {
	const backlogCount, deferredCount, taskDuration = 10, 25, 100 * time.Microsecond
	runWithLoop(t, 1, func(t *testing.T, loop *Loop) {
		endTime := time.Now().Add(time.Second)
		var repeat func()
		repeat = func() {
			if time.Sleep(taskDuration); time.Now().Before(endTime) {
				loop.Post(repeat)
			}
		}
		for range backlogCount {
			loop.Post(repeat)
		}
		startTime, delays := time.Now(), make(chan time.Duration, deferredCount)
		for range deferredCount {
			loop.PostDeferred(func() {
				delays <- time.Since(startTime)
				time.Sleep(taskDuration)
			})
		}
		for i := range time.Duration(deferredCount) {
			require.Equal(t, maxDeferralDuration+(backlogCount+i)*taskDuration, <-delays)
		}
	})
}

func TestTimer_ExpiresOnceAtItsLatestSetting(t *testing.T) {
	runWithLoop(t, 1, func(t *testing.T, loop *Loop) {
		startTime, expirations := time.Now(), make(chan time.Duration, 10)
		startTimer := func(delay time.Duration) *Timer {
			timer := loop.NewTimer(func() { expirations <- time.Since(startTime) })
			timer.Reset(delay)
			return timer
		}
		startTimer(3 * time.Second)
		startTimer(9 * time.Second).Reset(2 * time.Second)
		startTimer(time.Second).Reset(5 * time.Second)
		startTimer(4 * time.Second).Stop()
		time.Sleep(time.Minute)
		for _, expected := range []time.Duration{2 * time.Second, 3 * time.Second, 5 * time.Second} {
			require.Equal(t, expected, <-expirations)
		}
		require.Empty(t, expirations)
	})
}
