package admission

import (
	"runtime"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestQueue_BatchOfAFloodedCellYieldsUnlessTheLoopHasABacklog(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // The loop then runs one task at a time.
	for name, test := range map[string]struct {
		callCount, earlierTaskCount int
		isOvertaken                 bool
	}{
		"few calls":              {minYieldingBacklog - 1, 0, false},
		"flood":                  {minYieldingBacklog, 0, true},
		"flood, and a busy loop": {minYieldingBacklog, 100, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			cell, executedCounts := newTestCell(t), make(chan uint64)
			loop := cell.controller.loop
			loop.Post(func() {
				for range test.earlierTaskCount {
					loop.Post(func() {})
				}
				cell.Enqueue(newReads("a", test.callCount))
				loop.Post(func() { executedCounts <- cell.Stats().ExecutedCalls })
			})
			require.Equal(t, test.isOvertaken, <-executedCounts == 0, name)
		})
	}
}
