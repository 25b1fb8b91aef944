package scheduling

import (
	"sync"
	"time"
)

const (
	// minTimeSlice is long enough to amortize a storage view, and short enough for other cells not to notice it.
	minTimeSlice = 500 * time.Microsecond
	maxTimeSlice = 4 * time.Millisecond
	// socketTaskDuration is the typical time to read or write a frame of one call.
	socketTaskDuration = 25 * time.Microsecond
)

// GetTimeSlice returns how long a task may work on a backlog. It grows with the number of queued tasks, or
// a loop with hundreds of ready connections would spend its time on reading calls that it does not execute.
// It ignores their actual durations, because the slices of two backlogs would then lengthen each other.
func (l *Loop) GetTimeSlice() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return min(max(time.Duration(len(l.tasks)-l.nextIndex)*socketTaskDuration, minTimeSlice), maxTimeSlice)
}

// TaskQueue starts its tasks in order on a Loop, in which it has at most one time slice queued.
// A burst of them therefore delays other tasks by one slice. It is safe for concurrent use.
type TaskQueue struct {
	loop      *Loop
	sliceTask func()

	mutex         sync.Mutex
	tasks         []func()
	isSlicePosted bool
}

// NewTaskQueue returns an empty queue, which needs no closing.
func (l *Loop) NewTaskQueue() *TaskQueue {
	q := &TaskQueue{loop: l}
	q.sliceTask = q.runSlice
	return q
}

// Post queues task. It neither blocks nor calls task.
func (q *TaskQueue) Post(task func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.tasks = append(q.tasks, task)
	q.postSliceLocked()
}

func (q *TaskQueue) postSliceLocked() {
	if !q.isSlicePosted && len(q.tasks) > 0 {
		q.isSlicePosted = true
		q.loop.Post(q.sliceTask)
	}
}

// runSlice posts the next slice before it runs a task, for a spare core or in case the task blocks.
func (q *TaskQueue) runSlice() {
	q.mutex.Lock()
	q.isSlicePosted = false
	deadline := time.Now().Add(q.loop.GetTimeSlice())
	for len(q.tasks) > 0 && time.Now().Before(deadline) {
		task := q.tasks[0]
		q.tasks[0], q.tasks = nil, q.tasks[1:]
		q.postSliceLocked()
		q.mutex.Unlock()
		task()
		q.mutex.Lock()
	}
	q.postSliceLocked()
	q.mutex.Unlock()
}
