package admission

import "time"

const (
	// A batch is sized to take batchDuration: long enough to amortize a storage
	// view and a yield, and short enough for other cells not to notice it.
	batchDuration   = 500 * time.Microsecond
	minUnitDuration = 2 * time.Microsecond

	// maxWorkers bounds the concurrent disk reads of a cell, and the goroutines
	// that a stalled disk can block.
	maxWorkers = 32

	// The time that a yield takes sets the number of workers. A short one shows an
	// idle processor, because cores are unused or workers wait for the disk, so a
	// worker is added. A long one shows that all are busy, so the worker exits.
	idleYieldDuration = batchDuration / 8
	busyYieldDuration = batchDuration

	// After a long yield a worker runs for as long, up to maxSliceDuration, before
	// it yields again. Otherwise a compaction would starve it on a single core.
	maxSliceDuration = 5 * time.Millisecond

	// Workers that have taken no batch for blockedTimeout are assumed to be blocked.
	blockedTimeout = 4 * batchDuration
)

func (q *Queue[C]) getBatchCostLocked() int {
	return max(1, int(batchDuration/max(q.unitDuration, minUnitDuration)))
}

func (q *Queue[C]) addWorkerLocked() {
	if q.stats.Workers < maxWorkers {
		q.stats.Workers++
		q.batchStartTime = time.Now()
		q.controller.workers.Go(q.runWorker)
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
	defer q.unlock()
	defer func() { q.stats.Workers-- }()

	var batch []C
	now := time.Now()
	sliceEndTime := now.Add(batchDuration / 2)
	for q.canRunLocked() {
		if now.After(sliceEndTime) {
			yieldDuration := q.yieldLocked(now)
			if yieldDuration > busyYieldDuration && q.stats.Workers > 1 {
				return
			}
			if yieldDuration < idleYieldDuration && q.waiting.Len() > 1 {
				q.addWorkerLocked()
			}
			now = now.Add(yieldDuration)
			sliceEndTime = now.Add(min(max(yieldDuration, batchDuration/2), maxSliceDuration))
		}
		var cost int
		batch, cost = q.takeBatchLocked(batch[:0], q.getBatchCostLocked(), now)
		q.stats.WorkerCalls += uint64(len(batch))
		q.batchStartTime = now
		now = q.executeLocked(batch, cost, now)
	}
}

// yieldLocked releases the mutex until a processor is idle, and returns the time since startTime.
func (q *Queue[C]) yieldLocked(startTime time.Time) time.Duration {
	q.unlock()
	defer q.mutex.Lock()
	q.controller.idle.wait()
	return time.Since(startTime)
}
