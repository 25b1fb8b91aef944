package admission

import "time"

const (
	// A batch is sized to take batchDuration: long enough to amortize a storage
	// view, and short enough for other cells not to notice it.
	batchDuration = 500 * time.Microsecond
	// A batch may also take as long as the cell has waited for it, up to maxBatchDuration. Otherwise
	// a saturated loop would spend its time on reading calls that it does not execute.
	maxBatchDuration = 4 * time.Millisecond
	minUnitDuration  = 2 * time.Microsecond
	// minBatchCost is a lower bound, because preemption inflates unitDuration under overload.
	minBatchCost = 8

	// maxBatches bounds the concurrent disk reads of a node. A cell may have
	// reservedBatches regardless, because a stalled cell can hold all the others.
	maxBatches      = 32
	reservedBatches = 4
)

// postBatchLocked gives the cell its next turn on the loop, if it has calls that can run.
func (q *Queue[C]) postBatchLocked() {
	isAllowed := q.stats.Batches < reservedBatches || q.controller.batchCount.Load() < maxBatches
	if !q.isBatchPosted && isAllowed && q.canRunLocked() {
		q.isBatchPosted, q.waitStartTime = true, time.Now()
		q.countBatchesLocked(1)
		q.controller.loop.Post(q.batchTask)
	}
}

func (q *Queue[C]) countBatchesLocked(change int) {
	q.stats.Batches += change
	q.controller.batchCount.Add(int32(change))
	q.controller.batches.Add(change)
}

// runBatch posts the next batch before it executes its own. The loop runs the two
// concurrently if it has a core to spare, or if this one waits for the disk.
func (q *Queue[C]) runBatch() {
	q.mutex.Lock()
	startTime := time.Now()
	duration := min(max(startTime.Sub(q.waitStartTime), batchDuration), maxBatchDuration)
	costLimit := max(minBatchCost, int(duration/max(q.unitDuration, minUnitDuration)))
	batch, cost := q.takeBatchLocked(q.spareBatch, costLimit, startTime)
	q.isBatchPosted, q.spareBatch = false, nil
	q.stats.ExecutedCalls += uint64(len(batch))
	if len(batch) > 0 {
		q.dispatchAndUnlock()
		q.executor.Execute(batch)
		clear(batch)
		q.mutex.Lock()
		q.waitStartTime = time.Now()
		// The bound on a sample keeps one preemption from shrinking many batches.
		sample := min(q.waitStartTime.Sub(startTime)/time.Duration(cost), 4*q.unitDuration+minUnitDuration)
		q.unitDuration += (sample - q.unitDuration) / 4
	}
	q.spareBatch = batch[:0]
	q.countBatchesLocked(-1)
	q.dispatchAndUnlock()
}
