package scheduling

import (
	"context"
	"runtime"
	"runtime/pprof"
	"sync"
	"time"
)

const (
	// pollInterval is how long tasks may run before the loop looks for new input.
	pollInterval = 500 * time.Microsecond
	// deferredPollInterval replaces pollInterval before a deferred task.
	deferredPollInterval = 50 * time.Microsecond
	// A loop that has not been idle for busyTimeout adds a goroutine, up to one per core.
	busyTimeout = time.Millisecond
	// A loop that needs several cores adds one at once if it has parallelQueueLength queued tasks for each.
	parallelQueueLength = 3
	// If no task has started for stallTimeout, the running ones are assumed to be blocked.
	stallTimeout = 20 * time.Millisecond
	// Beyond maxUnyieldingGoroutinesPerCore, several tasks have blocked, and those that can resume precede new ones.
	maxUnyieldingGoroutinesPerCore = 2
	// taskStackSize is rounded up to 32 KiB, which suffices for a lookup that reads the disk.
	taskStackSize = 16 << 10
)

// Loop is the event loop of a node. It starts tasks in the order in which they were posted, on as
// few goroutines as can keep up with them, because waking a thread costs more than a typical task.
// Tasks can therefore run concurrently, but usually do not. A Loop is safe for concurrent use.
//
// A task should take under a millisecond, or call PrepareToBlock. One that blocks
// without doing so delays the others by up to stallTimeout.
type Loop struct {
	coreCount int
	// poller is nil unless the loop can watch file descriptors.
	poller     *poller
	waitMode   waitMode
	goroutines sync.WaitGroup
	// The times of the loop and its timers count from origin.
	origin time.Time
	timers timerSet

	mutex sync.Mutex
	queue taskQueue
	// runnerCount counts the goroutines that have looked for a task in this generation. Go does
	// not tell which goroutine blocks, so a new generation makes all of them register again.
	runnerCount int
	generation  uint64
	// isPolling is true while a goroutine uses poller, and needsInterrupt while it waits for input.
	isPolling, needsInterrupt bool
	isClosed                  bool
	// goroutineCount includes the goroutines of earlier generations.
	goroutineCount int
	// busyStartTime is when the loop was last idle or last added a goroutine.
	busyStartTime, pollTime time.Duration
	// wasWaitLong is true if the latest wait for input outlasted a postponement of the watchdog.
	wasWaitLong bool
	// hasBacklog is true if the queue has not been empty since the last postponement of the watchdog.
	hasBacklog bool
	// watchdog calls recoverFromStall, unless tasks keep postponing it. They next do at postponeTime.
	watchdog     alarm
	postponeTime time.Duration
	saturation   saturationMeter
}

// NewLoop returns a loop that cannot watch file descriptors. It uses only goroutines and
// package time, so it runs in a simulation, and it holds no resources while it is idle.
func NewLoop() *Loop {
	l := &Loop{coreCount: GetCoreCount(), origin: time.Now()}
	l.watchdog, l.timers.alarm = NewStoppedTimer(l.recoverFromStall), NewStoppedTimer(l.postDueTimers)
	return l
}

// Post queues task. It neither blocks nor calls task, so the caller may hold locks.
func (l *Loop) Post(task func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queue.ordinary.addItems(task)
	l.ensureRunnerLocked()
}

// PostDeferred is Post for work that is long, or that nobody waits for.
// Tasks that are posted within maxDeferralDuration may overtake it.
func (l *Loop) PostDeferred(task func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queue.deferred.addItems(deferredTask{task, l.readClock()})
	l.ensureRunnerLocked()
}

// PrepareToBlock lets another goroutine continue the loop, in case the caller is one of its tasks.
// Call it before waiting for a disk or starting a long computation. It does nothing if l is nil.
func (l *Loop) PrepareToBlock() {
	if l == nil {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.startGenerationLocked()
	l.ensureRunnerLocked()
}

// Close waits for all tasks. A task that a timer posts later never runs. No descriptor may be watched any more.
func (l *Loop) Close() {
	l.timers.close()
	l.mutex.Lock()
	l.isClosed = true
	l.interruptPollLocked()
	l.mutex.Unlock()
	l.goroutines.Wait()
	if l.poller != nil {
		l.poller.close()
	}
}

func (l *Loop) readClock() time.Duration { return time.Since(l.origin) }

func (l *Loop) canPollLocked() bool { return l.poller != nil && !l.isPolling && !l.isClosed }

func (l *Loop) startGenerationLocked() {
	l.generation++
	l.runnerCount = 0
}

func (l *Loop) interruptPollLocked() {
	if l.needsInterrupt {
		l.needsInterrupt = false
		l.poller.interrupt()
	}
}

// ensureRunnerLocked makes a goroutine attend to the queued tasks and to the poller.
func (l *Loop) ensureRunnerLocked() {
	switch {
	case l.isPolling && l.queue.hasTasks():
		l.interruptPollLocked()
	case l.runnerCount == 0 && (l.queue.hasTasks() || l.canPollLocked()):
		l.addRunnerLocked()
	}
}

func (l *Loop) addRunnerLocked() {
	l.busyStartTime = l.readClock()
	l.runnerCount++
	generation := l.generation
	// Go runs a new goroutine before those that return from a system call. A scan of many blocks would then wait
	// for dozens of new tasks after each disk read. See journal/bugs/cold-listing-starves.md.
	mustYield := l.goroutineCount > maxUnyieldingGoroutinesPerCore*l.coreCount
	l.startGoroutineLocked(func() {
		if mustYield {
			runtime.Gosched()
		}
		l.runTasks(generation)
	})
}

// startGoroutineLocked does nothing once Close may have returned.
func (l *Loop) startGoroutineLocked(run func()) {
	if l.isClosed && l.goroutineCount == 0 {
		return
	}
	l.goroutineCount++
	l.goroutines.Go(func() {
		// The goroutine runs the tasks of all replicas, so it must not inherit the labels of one.
		pprof.SetGoroutineLabels(context.Background())
		growStack()
		run()
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.goroutineCount--
	})
}

// growStack makes the runtime copy the caller's stack once, while it is empty. Each disk read
// starts a goroutine, whose stack would otherwise double several times deep inside a task.
//
//go:noinline
func growStack() {
	var frame [taskStackSize]byte
	runtime.KeepAlive(&frame)
}

// runTasks is the body of a goroutine that is counted in generation. It returns once it is not needed.
func (l *Loop) runTasks(generation uint64) {
	l.mutex.Lock()
	for now := l.readClock(); generation == l.generation || l.runnerCount < l.coreCount; {
		if generation != l.generation {
			generation = l.generation
			l.runnerCount++
		}
		switch {
		case l.canPollLocked() && l.isPollDueLocked(now):
			l.pollLocked(now)
			now = l.pollTime
		case !l.queue.hasTasks():
			l.runnerCount--
			l.busyStartTime = now
			l.mutex.Unlock()
			return
		case now >= l.postponeTime:
			l.postponeWatchdogLocked(now)
			l.startGenerationLocked() // Other goroutines may have blocked.
		default:
			now = l.runNextTaskLocked(now)
		}
	}
	l.mutex.Unlock()
}

// postponeWatchdogLocked lets the watchdog of the shared loop expire during a backlog. Its tasks run the
// callbacks of applications, and many that each block for less than stallTimeout would otherwise add up.
func (l *Loop) postponeWatchdogLocked(now time.Duration) {
	if l.waitMode != waitInRuntime || l.postponeTime == 0 || !l.hasBacklog {
		l.watchdog.Reset(stallTimeout)
	}
	l.postponeTime, l.busyStartTime, l.hasBacklog = now+stallTimeout/4, now, true
}

func (l *Loop) isPollDueLocked(now time.Duration) bool {
	interval := pollInterval
	if l.queue.ordinary.countItems() == 0 {
		interval = deferredPollInterval
	}
	return !l.queue.hasTasks() || now-l.pollTime >= interval
}

// runNextTaskLocked releases the mutex during the task.
func (l *Loop) runNextTaskLocked(now time.Duration) (endTime time.Duration) {
	task := l.queue.takeTask(now)
	l.saturation.recordTaskStart(l.queue.ordinary.countItems(), now)
	l.hasBacklog = l.hasBacklog && l.queue.hasTasks()
	if l.runnerCount < l.coreCount && l.needsRunnerLocked(now) {
		l.addRunnerLocked()
	}
	generation := l.generation
	l.mutex.Unlock()
	task()
	l.mutex.Lock()
	endTime = l.readClock()
	// A task that has outlasted its generation may have been blocked.
	if generation == l.generation {
		l.saturation.totalTaskDuration += endTime - now
	}
	return endTime
}

// needsRunnerLocked reports whether a further goroutine would repay its wake-up. A loop that needs
// several cores is idle between bursts too, and would spend most of each waiting for busyTimeout.
func (l *Loop) needsRunnerLocked(now time.Duration) bool {
	return l.queue.hasTasks() && now-l.busyStartTime >= busyTimeout ||
		l.NeedsSeveralCores() && l.queue.ordinary.countItems() >= parallelQueueLength*l.runnerCount
}

// pollLocked queues the handlers of ready descriptors, and waits for one if there is no
// task. It releases the mutex meanwhile.
func (l *Loop) pollLocked(now time.Duration) {
	mayWait := !l.queue.hasTasks()
	isSparse := now >= l.postponeTime+stallTimeout/5 || l.waitMode == waitInRuntime && l.wasWaitLong
	if mayWait && l.postponeTime != 0 && isSparse {
		// Tasks are rare, and the watchdog would expire during the next waits.
		l.postponeTime = 0
		l.watchdog.Stop()
	}
	l.isPolling, l.needsInterrupt = true, mayWait
	l.mutex.Unlock()
	handlers := l.poller.poll(mayWait)
	l.mutex.Lock()
	l.isPolling, l.needsInterrupt, l.pollTime = false, false, l.readClock()
	l.queue.ordinary.addItems(handlers...)
	if mayWait {
		l.busyStartTime, l.wasWaitLong = l.pollTime, l.pollTime-now >= stallTimeout/4
	}
}

// recoverFromStall gives each queued task its own goroutine, because the same cause may block all of them.
func (l *Loop) recoverFromStall() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.queue.hasTasks() {
		l.startGoroutineLocked(l.queue.takeTask(l.readClock()))
	}
	l.postponeTime = 0
	l.startGenerationLocked()
	l.ensureRunnerLocked()
}

// isBusy reports whether a polling loop has no goroutine that waits for input. l may be nil.
func (l *Loop) isBusy() bool {
	if !l.CanWatch() {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return !l.needsInterrupt
}
