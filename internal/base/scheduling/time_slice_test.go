package scheduling

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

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
