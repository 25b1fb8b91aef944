package scheduling

import "time"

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
	return min(max(time.Duration(l.queue.ordinary.countItems())*socketTaskDuration, minTimeSlice), maxTimeSlice)
}

// HasBacklog reports whether the queued tasks take longer than the shortest time slice.
func (l *Loop) HasBacklog() bool { return l.GetTimeSlice() > minTimeSlice }
