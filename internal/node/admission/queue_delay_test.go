package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQueue_DelayIsTheAgeOfTheOldestCallThatHasNotStarted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cell := newTestCell(t)
		started := newMutations("a", 1, 0)
		cell.Enqueue(started)
		time.Sleep(time.Second)
		require.Zero(t, cell.GetDelay(time.Now()))

		// This call stays active, and keeps all others in the queue.
		blocking := newMutations("b", 1, maxActiveSize)
		cell.Enqueue(blocking)
		synctest.Wait()
		cell.Requeue(started[0])
		require.Zero(t, cell.GetDelay(time.Now()))
		for _, account := range []string{"a", "c"} {
			cell.Enqueue(newReads(account, 1))
			time.Sleep(time.Second)
		}
		require.Equal(t, 2*time.Second, cell.GetDelay(time.Now()))

		cell.Release(blocking[0])
		synctest.Wait()
		require.Zero(t, cell.GetDelay(time.Now()))
	})
}
