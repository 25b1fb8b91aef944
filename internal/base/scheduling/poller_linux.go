package scheduling

import (
	"errors"
	"os"
	"runtime"
	"runtime/metrics"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hangUpEvents = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
	// maxWaitMilliseconds bounds the delay of a garbage collection if GODEBUG has turned off
	// the signals with which the runtime interrupts a wait.
	maxWaitMilliseconds = 50
)

// poller is an epoll instance. One goroutine at a time may call poll.
//
// That goroutine waits in a raw system call, and so keeps its Go processor, which is added for
// the purpose. Input then wakes one thread. Through Go's own poller it would also wake a second
// one to look for work, and the next system call would wake the runtime's monitor thread.
type poller struct {
	descriptor, interruptDescriptor int
	events                          [256]unix.EpollEvent
	handlers                        []func()
	runnableCount                   [1]metrics.Sample

	mutex   sync.Mutex
	watches map[int32]*Watch
}

func newPoller() (*poller, error) {
	p := &poller{watches: make(map[int32]*Watch)}
	p.runnableCount[0].Name = runnableMetric
	reserveProcessors(1)
	var epollErr, eventErr error
	p.descriptor, epollErr = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.interruptDescriptor, eventErr = unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err := errors.Join(epollErr, eventErr, p.register(p.interruptDescriptor, unix.EPOLLIN)); err != nil {
		p.close()
		return nil, err
	}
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
		p.watches[int32(watch.descriptor)] = watch
	}
	return err
}

func (p *poller) remove(watch *Watch) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.watches, int32(watch.descriptor))
	// It fails only if the watch has not started.
	_ = unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_DEL, watch.descriptor, nil)
}

// poll returns the tasks of the watches that have become ready. They are valid until the next call.
func (p *poller) poll(mayWait bool) []func() {
	var timeoutMilliseconds uintptr
	if mayWait {
		timeoutMilliseconds = maxWaitMilliseconds
		p.yieldToRunnableGoroutines()
	}
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.descriptor),
		uintptr(unsafe.Pointer(&p.events)), uintptr(len(p.events)), timeoutMilliseconds, 0, 0)
	if errno != 0 {
		return nil // With valid arguments, the only error is EINTR.
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.handlers = p.handlers[:0]
	for _, event := range p.events[:count] {
		watch := p.watches[event.Fd]
		if watch == nil {
			continue
		}
		if event.Events&hangUpEvents != 0 {
			watch.isHungUp.Store(true)
		}
		if watch.recordEvent() {
			p.handlers = append(p.handlers, watch.task)
		}
	}
	return p.handlers
}

// yieldToRunnableGoroutines runs the goroutines that tasks have woken. They are queued
// on the caller's processor, and would stay there while all others are busy.
func (p *poller) yieldToRunnableGoroutines() {
	metrics.Read(p.runnableCount[:])
	if p.runnableCount[0].Value.Uint64() > 0 {
		runtime.Gosched()
	}
}

// interrupt ends the current or the next wait. Each write is an edge, so the counter need not be read.
func (p *poller) interrupt() {
	increment := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(p.interruptDescriptor),
		uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
}

func (p *poller) close() {
	_, _ = unix.Close(p.descriptor), unix.Close(p.interruptDescriptor)
	reserveProcessors(-1)
}

// yieldThread gives the caller's core to a thread that input has woken, if there is one.
func yieldThread() { _, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }
