package scheduling

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIdleWaiter_ResumesReadersOnOneProcessor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var waiter IdleWaiter
	defer waiter.Close()
	readEnd, writeEnd, err := os.Pipe()
	require.NoError(t, err)
	defer readEnd.Close()

	var readCount atomic.Int64
	var reader sync.WaitGroup
	defer reader.Wait()
	defer writeEnd.Close()
	reader.Go(func() {
		for buffer := make([]byte, 1); ; readCount.Add(1) {
			if _, err := readEnd.Read(buffer); err != nil {
				return
			}
		}
	})
	// The runtime's monitor thread polls too, and can be descheduled while it holds an event.
	const maxLateCount = 5
	lateCount := 0
	for writeCount := range int64(100) {
		_, err := writeEnd.Write([]byte{0})
		require.NoError(t, err)
		// One poll resumes both goroutines, in either order.
		for range 10 {
			waiter.Wait()
		}
		if readCount.Load() == writeCount {
			lateCount++
		}
		for readCount.Load() == writeCount {
			waiter.Wait()
		}
	}
	require.LessOrEqual(t, lateCount, maxLateCount)
}
