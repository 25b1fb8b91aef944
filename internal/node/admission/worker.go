package admission

import "time"

const (
	// A batch is sized to take batchDuration: long enough to amortize a storage
	// view and a yield, and short enough for other cells not to notice it.
	batchDuration   = 500 * time.Microsecond
	minUnitDuration = 2 * time.Microsecond
	// minBatchCost is a lower bound, because preemption inflates unitDuration under overload.
	minBatchCost = 8

	// maxWorkers bounds the concurrent disk reads of a node. A cell may have
	// reservedWorkers regardless, because a stalled cell can hold all the others.
	maxWorkers      = 32
	reservedWorkers = 4

	// A yield below idleYieldDuration shows that cores are unused or that workers wait for the disk, and
	// in both cases another worker helps. One above busyYieldDuration shows that other work needs the
	// processors, and the cell falls back to workers for half of them. In between, it may have one worker
	// per processor.
	idleYieldDuration = batchDuration / 16
	busyYieldDuration = batchDuration
	// Calls that take longer than maxCachedUnitDuration wait for the disk, so the same
	// share of the processors needs proportionally more workers.
	maxCachedUnitDuration = 100 * time.Microsecond

	// A worker runs for sliceDuration between yields. sliceDuration is sliceToYieldRatio
	// times yieldDuration, or else the readers of an overloaded node would starve the cell.
	// A slice also delays every reply and Raft message, and lengthens the other workers'
	// yields, so it is at most lastQueueDelay / queueDelayToSliceRatio. The result is
	// clamped to [minSliceDuration, maxSliceDuration].
	sliceToYieldRatio      = 4
	queueDelayToSliceRatio = 8
	minSliceDuration       = batchDuration / 2
	maxSliceDuration       = 20 * time.Millisecond

	// Workers that have taken no batch for blockedTimeout are assumed to be blocked.
	blockedTimeout = 4 * batchDuration
)

func (q *Queue[C]) getBatchCostLocked() int {
	return max(minBatchCost, int(batchDuration/max(q.unitDuration, minUnitDuration)))
}

func (q *Queue[C]) addWorkerLocked() {
	if q.stats.Workers < reservedWorkers || q.controller.workerCount.Load() < maxWorkers {
		q.controller.workerCount.Add(1)
		q.stats.Workers++
		q.batchStartTime = time.Now()
		q.controller.startTask(q.runWorker)
	}
}

// addWorkerIfBlockedLocked keeps one slow call from delaying those behind it.
func (q *Queue[C]) addWorkerIfBlockedLocked(now time.Time) {
	if q.canRunLocked() && now.Sub(q.batchStartTime) > blockedTimeout {
		q.addWorkerLocked()
	}
}

func (q *Queue[C]) runWorker() {
	q.mutex.Lock()
	defer q.dispatchAndUnlock()
	defer func() { q.stats.Workers-- }()
	defer q.controller.workerCount.Add(-1)

	var batch []C
	now := time.Now()
	sliceEndTime := now.Add(minSliceDuration)
	for q.canRunLocked() {
		if now.After(sliceEndTime) {
			sliceDuration := q.endSliceLocked()
			if sliceDuration == 0 {
				return
			}
			now = time.Now()
			sliceEndTime = now.Add(sliceDuration)
		}
		var cost int
		batch, cost = q.takeBatchLocked(batch[:0], q.getBatchCostLocked(), now)
		q.stats.ExecutedCalls += uint64(len(batch))
		q.batchStartTime = now
		now = q.executeLocked(batch, cost, now)
	}
}

// endSliceLocked adapts the number of workers, and yields if no processor is
// idle. It returns the duration of the calling worker's next slice, or 0 to end it.
func (q *Queue[C]) endSliceLocked() time.Duration {
	var yieldDuration time.Duration
	activeCount, processorCount := q.processors.Read()
	if activeCount >= processorCount {
		yieldDuration = q.yieldLocked()
	}
	guaranteedWorkers := (processorCount + 1) / 2 * int(1+q.unitDuration/maxCachedUnitDuration)
	isOverLimit := q.stats.Workers > reservedWorkers && q.controller.workerCount.Load() > maxWorkers
	if isOverLimit || yieldDuration > busyYieldDuration && q.stats.Workers > guaranteedWorkers {
		return 0
	}
	mayGrow := yieldDuration < idleYieldDuration || q.stats.Workers < guaranteedWorkers ||
		yieldDuration <= busyYieldDuration && q.stats.Workers < processorCount
	if mayGrow && q.waiting.Len() > q.getBatchCostLocked() {
		q.addWorkerLocked()
	}
	sliceDuration := min(sliceToYieldRatio*yieldDuration, q.lastQueueDelay/queueDelayToSliceRatio, maxSliceDuration)
	return max(sliceDuration, minSliceDuration)
}

// yieldLocked releases the mutex until a processor is idle, and returns how long that took.
func (q *Queue[C]) yieldLocked() time.Duration {
	q.dispatchAndUnlock()
	defer q.mutex.Lock()
	startTime := time.Now()
	q.controller.idle.Wait()
	return time.Since(startTime)
}
