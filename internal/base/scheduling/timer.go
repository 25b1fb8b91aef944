package scheduling

import (
	"container/heap"
	"sync"
	"time"
)

// alarm is a *time.Timer, or a timer of the kernel that behaves like one.
type alarm interface {
	Reset(time.Duration) bool
	Stop() bool
}

// NewStoppedTimer is time.AfterFunc for a timer that runs only after Reset.
func NewStoppedTimer(expire func()) *time.Timer {
	timer := time.AfterFunc(time.Hour, expire)
	timer.Stop()
	return timer
}

// Timer posts a task to a Loop after a delay. In a polling loop it wakes no other thread, whereas a
// time.Timer wakes up to three. It is safe for concurrent use.
type Timer struct {
	loop    *Loop
	task    func()
	dueTime time.Duration
	// heapIndex is -1 unless the timer is pending.
	heapIndex int
}

// NewTimer returns a stopped timer.
func (l *Loop) NewTimer(task func()) *Timer { return &Timer{loop: l, task: task, heapIndex: -1} }

// Reset replaces any pending expiration by one after delay. It neither blocks nor calls the task.
func (t *Timer) Reset(delay time.Duration) {
	set, now := &t.loop.timers, t.loop.readClock()
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.removeLocked(t)
	t.dueTime = now + delay
	heap.Push(&set.pending, t)
	set.armLocked(now)
}

// Stop cancels any pending expiration. A task that has been posted still runs.
func (t *Timer) Stop() {
	set := &t.loop.timers
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.removeLocked(t)
}

// timerSet serves all timers of a loop with one alarm.
type timerSet struct {
	mutex   sync.Mutex
	pending timerHeap
	// alarm is nil once the loop is closed.
	alarm alarm
	// Invariant: if a timer is pending, isArmed is true and alarmTime is at most its dueTime.
	// The alarm may be earlier, because postponing it would cost a system call.
	isArmed   bool
	alarmTime time.Duration
}

func (s *timerSet) removeLocked(timer *Timer) {
	if timer.heapIndex >= 0 {
		heap.Remove(&s.pending, timer.heapIndex)
	}
}

func (s *timerSet) armLocked(now time.Duration) {
	if s.alarm != nil && len(s.pending) > 0 && (!s.isArmed || s.pending[0].dueTime < s.alarmTime) {
		s.isArmed, s.alarmTime = true, s.pending[0].dueTime
		s.alarm.Reset(s.alarmTime - now)
	}
}

func (s *timerSet) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.alarm != nil {
		s.alarm.Stop()
		s.alarm = nil
	}
}

// postDueTimers follows each expiration of the alarm.
func (l *Loop) postDueTimers() {
	set := &l.timers
	set.mutex.Lock()
	defer set.mutex.Unlock()
	now := l.readClock()
	for len(set.pending) > 0 && set.pending[0].dueTime <= now {
		l.Post(heap.Pop(&set.pending).(*Timer).task)
	}
	set.isArmed = false
	set.armLocked(now)
}

// timerHeap implements heap.Interface, whose signatures require the type any.
type timerHeap []*Timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].dueTime < h[j].dueTime }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *timerHeap) Push(timer any) {
	timer.(*Timer).heapIndex = len(*h)
	*h = append(*h, timer.(*Timer))
}

func (h *timerHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	last.heapIndex, (*h)[lastIndex] = -1, nil
	*h = (*h)[:lastIndex]
	return last
}
