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

	// minYieldingBacklog takes several time slices, so a cell within its share does not reach it.
	minYieldingBacklog = 256
)

// postBatchLocked gives the cell its next turn on the loop, if it has calls that can run.
func (q *Queue[C]) postBatchLocked() {
	isAllowed := q.stats.Batches < reservedBatches || q.controller.batchCount.Load() < maxBatches
	if !q.isBatchPosted && isAllowed && q.canRunLocked() {
		q.isBatchPosted = true
		q.countBatchesLocked(1)
		if q.mustYieldLocked() {
			q.controller.loop.PostDeferred(q.batchTask)
		} else {
			q.controller.loop.Post(q.batchTask)
		}
	}
}

// mustYieldLocked reports whether the cell exceeds its share, so that the calls of other cells may overtake its
// batches. If the loop has a backlog too, the cell keeps its turn, or the node would read calls and execute few.
func (q *Queue[C]) mustYieldLocked() bool {
	return q.reads.Len()+q.writes.Len() >= minYieldingBacklog && !q.controller.loop.HasBacklog()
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
