package admission

import "time"

const (
	minUnitDuration = 2 * time.Microsecond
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
		q.isBatchPosted = true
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
	costLimit := max(minBatchCost, int(q.controller.loop.GetTimeSlice()/max(q.unitDuration, minUnitDuration)))
	batch, cost := q.takeBatchLocked(q.spareBatch, costLimit, startTime)
	q.isBatchPosted, q.spareBatch = false, nil
	q.stats.ExecutedCalls += uint64(len(batch))
	if len(batch) > 0 {
		q.dispatchAndUnlock()
		q.executor.Execute(batch)
		clear(batch)
		q.mutex.Lock()
		// The bound on a sample keeps one preemption from shrinking many batches.
		sample := min(time.Since(startTime)/time.Duration(cost), 4*q.unitDuration+minUnitDuration)
		q.unitDuration += (sample - q.unitDuration) / 4
	}
	q.spareBatch = batch[:0]
	q.countBatchesLocked(-1)
	q.dispatchAndUnlock()
}
