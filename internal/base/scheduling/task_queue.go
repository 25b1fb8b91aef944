package scheduling

import (
	"slices"
	"time"
)

const (
	// While both classes have tasks, the ordinary ones get ordinaryTimeRatio times as much time as the deferred ones.
	ordinaryTimeRatio = 3
	// They get equal times once the loop has run for maxBacklogDuration without finishing the deferred ones. Followers
	// need more than a quarter of a saturated loop to apply their logs, and their reads wait for that.
	maxBacklogDuration = 10 * time.Millisecond
	// deferralDuration is how long ordinary tasks may run ahead of a new deferred task.
	deferralDuration = 500 * time.Microsecond
	// maxCountedDuration bounds the effect of a task that has waited for a disk.
	maxCountedDuration = 4 * time.Millisecond
)

// taskList is a FIFO queue.
type taskList struct {
	// tasks[nextIndex:] have not started.
	tasks     []func()
	nextIndex int
}

func (l *taskList) countTasks() int { return len(l.tasks) - l.nextIndex }

func (l *taskList) addTasks(tasks ...func()) { l.tasks = append(l.tasks, tasks...) }

func (l *taskList) takeTask() func() {
	task := l.tasks[l.nextIndex]
	l.nextIndex++
	if 2*l.nextIndex >= len(l.tasks) {
		l.tasks, l.nextIndex = slices.Delete(l.tasks, 0, l.nextIndex), 0
	}
	return task
}

// taskQueue divides the time of a Loop between two classes of tasks, so that neither can starve the other.
type taskQueue struct {
	ordinary, deferred taskList
	// ordinaryExcess is the time that ordinary tasks have used beyond their share.
	ordinaryExcess time.Duration
	// backlogDuration is the time of all tasks since deferred was last empty.
	backlogDuration time.Duration
}

func (q *taskQueue) hasTasks() bool { return q.ordinary.countTasks()+q.deferred.countTasks() > 0 }

func (q *taskQueue) isDeferredNext() bool {
	return q.deferred.countTasks() > 0 && (q.ordinary.countTasks() == 0 || q.ordinaryExcess >= deferralDuration)
}

// takeTask requires hasTasks.
func (q *taskQueue) takeTask() (task func(), isDeferred bool) {
	if q.isDeferredNext() {
		return q.deferred.takeTask(), true
	}
	return q.ordinary.takeTask(), false
}

// recordDuration follows the end of a task.
func (q *taskQueue) recordDuration(duration time.Duration, isDeferred bool) {
	duration = min(duration, maxCountedDuration)
	q.backlogDuration += duration
	switch {
	case isDeferred && q.backlogDuration > maxBacklogDuration:
		duration = -duration
	case isDeferred:
		duration *= -ordinaryTimeRatio
	}
	q.ordinaryExcess = max(q.ordinaryExcess+duration, -ordinaryTimeRatio*maxCountedDuration)
	if q.deferred.countTasks() == 0 {
		q.ordinaryExcess, q.backlogDuration = min(q.ordinaryExcess, 0), 0
	}
}
