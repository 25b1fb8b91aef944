package scheduling

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTaskQueue_DelaysOtherTasksByOneSlicePerQueue(t *testing.T) {
	const queueCount, taskCount, taskDuration = 2, 1000, minTimeSlice / 5
	runWithLoop(t, 1, func(t *testing.T, loop *Loop) {
		var finishedCount atomic.Int64
		for range queueCount {
			queue := loop.NewTaskQueue()
			for range taskCount {
				queue.Post(func() {
					time.Sleep(taskDuration)
					finishedCount.Add(1)
				})
			}
		}
		for range 20 {
			// measureDelay waits for the running slice, and then passes through the loop twice.
			require.LessOrEqual(t, measureDelay(loop), (1+2*queueCount)*minTimeSlice)
		}
		time.Sleep(queueCount * taskCount * taskDuration)
		require.EqualValues(t, queueCount*taskCount, finishedCount.Load())
	})
}

func TestTaskQueue_ContinuesBehindABlockedTask(t *testing.T) {
	runWithLoop(t, 1, func(t *testing.T, loop *Loop) {
		queue, startTime, delay := loop.NewTaskQueue(), time.Now(), make(chan time.Duration)
		queue.Post(func() {
			loop.PrepareToBlock()
			time.Sleep(time.Minute)
		})
		queue.Post(func() { delay <- time.Since(startTime) })
		require.Zero(t, <-delay)
	})
}

func TestLoop_TimeSliceGrowsWithTheNumberOfQueuedTasks(t *testing.T) {
	for taskCount, expected := range map[int]time.Duration{0: minTimeSlice, 40: time.Millisecond, 400: maxTimeSlice} {
		runWithLoop(t, 1, func(t *testing.T, loop *Loop) {
			actual := make(chan time.Duration)
			loop.Post(func() {
				for range taskCount {
					loop.Post(func() {})
				}
				actual <- loop.GetTimeSlice()
			})
			require.Equal(t, expected, <-actual)
		})
	}
}
