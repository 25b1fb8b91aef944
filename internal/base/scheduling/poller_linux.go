package scheduling

import (
	"errors"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hangUpEvents = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
	// maxWaitMilliseconds ends a wait before the runtime preempts it, which would wake two more threads.
	maxWaitMilliseconds = 9
)

// poller is an epoll instance. One goroutine at a time may call poll.
//
// With waitInKernel, that goroutine waits in a raw system call, and so keeps its Go processor, which is added for
// the purpose. Input then wakes one thread. Through Go's own poller it would also wake a second
// one to look for work, and the next system call would wake the runtime's monitor thread.
type poller struct {
	descriptor, interruptDescriptor int
	events                          [256]unix.EpollEvent
	handlers                        []func()
	// timerAlarm is watched like any descriptor. watchdog must work while nobody polls.
	timerAlarm, watchdog kernelAlarm
	stopWatchdog         func()
	// runtimeWait is nil with waitInKernel, and otherwise owns descriptor.
	runtimeWait *runtimeWait

	mutex sync.Mutex
	// watches is indexed by descriptor.
	watches []*Watch
}

// newPoller replaces the alarms of loop.
func newPoller(loop *Loop) (*poller, error) {
	p := &poller{}
	var epollErr, eventErr, timerErr, watchdogErr, waitErr error
	p.descriptor, epollErr = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if loop.waitMode == waitInRuntime {
		p.runtimeWait, waitErr = newRuntimeWait(p)
	} else {
		reserveProcessors(1)
	}
	p.interruptDescriptor, eventErr = unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	p.timerAlarm, timerErr = newKernelAlarm()
	p.watchdog, watchdogErr = newKernelAlarm()
	p.stopWatchdog = p.watchdog.startNotifying(loop.recoverFromStall)
	err := errors.Join(epollErr, eventErr, timerErr, watchdogErr, waitErr,
		p.register(p.interruptDescriptor, unix.EPOLLIN),
		p.add(loop.NewWatch(int(p.timerAlarm), loop.postDueTimers)))
	if err != nil {
		p.close()
		return nil, err
	}
	loop.timers.alarm, loop.watchdog = p.timerAlarm, p.watchdog
	return p, nil
}

func (p *poller) register(descriptor int, events uint32) error {
	event := unix.EpollEvent{Events: events | unix.EPOLLET, Fd: int32(descriptor)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, &event))
}

func (p *poller) add(watch *Watch) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	err := p.register(watch.descriptor, unix.EPOLLIN|unix.EPOLLOUT|hangUpEvents)
	if err == nil {
		p.watches = append(p.watches, make([]*Watch, max(watch.descriptor+1-len(p.watches), 0))...)
		p.watches[watch.descriptor] = watch
	}
	return err
}

func (p *poller) remove(watch *Watch) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if watch.descriptor < len(p.watches) {
		p.watches[watch.descriptor] = nil
	}
	// It fails only if the watch has not started.
	_ = unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_DEL, watch.descriptor, nil)
}

// readEvents returns the number of events. With valid arguments, the only error is EINTR.
func (p *poller) readEvents(timeoutMilliseconds uintptr) int {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.descriptor),
		uintptr(unsafe.Pointer(&p.events)), uintptr(len(p.events)), timeoutMilliseconds, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(count)
}

// poll returns the tasks of the watches that have become ready. They are valid until the next call.
func (p *poller) poll(mayWait bool) []func() {
	var count int
	switch {
	case !mayWait:
		count = p.readEvents(0)
	case p.runtimeWait != nil:
		count = p.runtimeWait.waitForEvents()
	default:
		yieldProcessor()
		count = p.readEvents(maxWaitMilliseconds)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.handlers = p.handlers[:0]
	for _, event := range p.events[:count] {
		if int(event.Fd) >= len(p.watches) || p.watches[event.Fd] == nil {
			continue
		}
		watch := p.watches[event.Fd]
		if event.Events&hangUpEvents != 0 {
			watch.isHungUp.Store(true)
		}
		if watch.recordEvent() {
			p.handlers = append(p.handlers, watch.task)
		}
	}
	return p.handlers
}

// yieldProcessor runs the goroutines that tasks have woken, which are queued on the caller's processor. It also starts
// a new time slice, so the runtime does not preempt the loop every 10 ms. runtime.Gosched would wake a thread.
//
//go:linkname yieldProcessor runtime.goyield
func yieldProcessor()

// interrupt ends the current or the next wait. Each write is an edge, so the counter need not be read.
func (p *poller) interrupt() {
	increment := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(p.interruptDescriptor),
		uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
}

func (p *poller) close() {
	p.stopWatchdog()
	_, _ = unix.Close(p.interruptDescriptor), unix.Close(int(p.timerAlarm))
	if p.runtimeWait != nil {
		p.runtimeWait.file.Close()
		return
	}
	_ = unix.Close(p.descriptor)
	reserveProcessors(-1)
}

// yieldThread gives the caller's core to a thread that input has woken, if there is one.
func yieldThread() { _, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }
