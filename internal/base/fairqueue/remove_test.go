package fairqueue

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The removals take milliseconds. With a linear search, they would make 5e11 comparisons.
func TestQueue_RemovesLateItemsWithoutAScan(t *testing.T) {
	const itemCount, timeout = 1_000_000, 30 * time.Second
	queue, startTime := New[int](1), time.Now()
	var handles []Handle
	for item := range itemCount {
		handles = append(handles, queue.Push("key", item))
	}
	for item := itemCount - 1; item > 0 && time.Since(startTime) < timeout; item-- {
		queue.Remove("key", handles[item])
	}
	require.Equal(t, 1, queue.Len())
	require.LessOrEqual(t, len(queue.flows["key"].items), 2, "removed items retain memory")
}
