package admission

import "time"

const (
	minUnitDuration = 2 * time.Microsecond
	// minBatchCost is a lower bound, because preemption inflates unitDuration under overload.
	minBatchCost = 8

	// A call ends with its batch. So once calls wait for the disk, those of a flooding account and of others
	// do not share one. See journal/bugs/flood-delays-neighbors.md.
	minSeparatedUnitDuration = time.Millisecond

	// maxBatches bounds the concurrent disk reads of a node. A cell may have
	// reservedBatches regardless, because a stalled cell can hold all the others.
	maxBatches      = 32
	reservedBatches = 4

	// minYieldingBacklog takes several time slices, so a cell within its share does not reach it.
	minYieldingBacklog = 256

	// The batches of a cell grow with its queue delay beyond maxQueueDelay. At fullCatchUpDelay they take
	// maxCatchUpSlice. Calls that wait for the disk get maxCatchUpCost instead, within maxColdBatchTime.
	maxCatchUpSlice  = 8 * time.Millisecond
	maxCatchUpCost   = 6 * minBatchCost
	maxColdBatchTime = 80 * time.Millisecond
	fullCatchUpDelay = time.Second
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
	return q.reads.Len()+q.writes.Len() >= minYieldingBacklog && q.urgency == 0 && !q.controller.loop.HasBacklog()
}

// computeUrgency returns a value from 0 to 1 for a cell whose calls have waited for queueDelay.
//
// With equal batches, the busiest cell would bear the whole deficit of a node that is briefly over its capacity, and
// its calls would time out. A lasting overload has no urgency, because refusals hold its delay at maxQueueDelay.
// See journal/rebuild-near-capacity.md.
func computeUrgency(queueDelay time.Duration) float64 {
	return min(max(float64(queueDelay-maxQueueDelay)/float64(fullCatchUpDelay-maxQueueDelay), 0), 1)
}

func (q *Queue[C]) computeCostLimitLocked() int {
	timeSlice := max(q.controller.loop.GetTimeSlice(), time.Duration(q.urgency*float64(maxCatchUpSlice)))
	unitDuration := max(q.unitDuration, minUnitDuration)
	coldCost := min(int(q.urgency*maxCatchUpCost), int(maxColdBatchTime/unitDuration))
	return max(minBatchCost, coldCost, int(timeSlice/unitDuration))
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
	batch, cost, queueDelay := q.takeBatchLocked(q.spareBatch, q.computeCostLimitLocked(), startTime)
	q.urgency = computeUrgency(queueDelay)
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
