package admission

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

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

func TestQueue_DelayedCellGetsLongerBatches(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const ordinaryBatchSize, catchUpBatchSize = 250, int(maxCatchUpSlice / minUnitDuration)
	for name, test := range map[string]struct {
		queueDelay        time.Duration
		isOverloaded      bool
		expectedBatchSize int
	}{
		"short delay":     {maxQueueDelay, false, ordinaryBatchSize},
		"medium delay":    {(maxQueueDelay + fullCatchUpDelay) / 2, false, catchUpBatchSize / 2},
		"long delay":      {2 * fullCatchUpDelay, false, catchUpBatchSize},
		"after a refusal": {2 * fullCatchUpDelay, true, catchUpBatchSize},
	} {
		synctest.Test(t, func(t *testing.T) {
			cell, tickets := newTestCell(t), newReads("a", 2*catchUpBatchSize)
			time.Sleep(test.queueDelay)
			if test.isOverloaded {
				cell.delayLimits.shared.recordOverload(time.Now())
			}
			cell.Enqueue(tickets)
			synctest.Wait()
			require.Equal(t, test.expectedBatchSize, cell.maxBatchSize, name)
			require.Len(t, cell.executed, len(tickets), name)
		})
	}
}

func TestQueue_DelayedCellGetsLongerBatchesOfDiskReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cell, tickets := newTestCell(t), newReads("a", 2*maxCatchUpCost)
		cell.callDuration, cell.unitDuration = time.Millisecond, time.Millisecond
		time.Sleep(fullCatchUpDelay)
		cell.Enqueue(tickets)
		time.Sleep(time.Second)
		synctest.Wait()
		require.Equal(t, maxCatchUpCost, cell.maxBatchSize)
	})
}

// batchRecorder is a testCell that records the accounts of each batch.
type batchRecorder struct {
	*testCell
	accountsByBatch []map[string]int
}

func (r *batchRecorder) Execute(calls []*testCall) {
	accounts := map[string]int{}
	for _, call := range calls {
		accounts[call.ticket.Account]++
	}
	r.mutex.Lock()
	r.accountsByBatch = append(r.accountsByBatch, accounts)
	r.mutex.Unlock()
	r.testCell.Execute(calls)
}

func TestQueue_CallSharesNoBatchOfDiskReadsWithABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cell := &batchRecorder{testCell: newTestCell(t)}
		cell.executor, cell.callDuration, cell.unitDuration = cell, 2*time.Millisecond, 2*time.Millisecond
		cell.Enqueue(newReads("flooding", 4*maxBatches*minBatchCost))
		synctest.Wait()
		cell.Enqueue(newReads("neighbor", 1))
		time.Sleep(time.Second)
		synctest.Wait()
		require.Contains(t, cell.accountsByBatch, map[string]int{"neighbor": 1})
	})
}
