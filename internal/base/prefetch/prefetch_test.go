package prefetch

import (
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func TestQueueHoldsEachLineOfItsMemoryAndFlushesWhenFull(t *testing.T) {
	memory := make([]byte, 1<<20) // A large allocation is aligned.
	start := uintptr(unsafe.Pointer(&memory[0]))
	var queue Queue
	queue.AddBytes(nil)
	queue.AddBytes(memory[LineSize-1 : LineSize+1])
	AddValue(&queue, &memory[5*LineSize])
	require.Equal(t, []uintptr{start, start + LineSize, start + 5*LineSize}, queue.lines[:queue.count])

	queue.AddBytes(memory[:len(queue.lines)*LineSize])
	require.Equal(t, 3, queue.count)
	queue.Flush()
	require.Zero(t, queue.count)

	LoadBytes(nil)
	LoadBytes(memory)
	require.Equal(t, make([]byte, len(memory)), memory)
}
