package scheduling

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A poller is idle from a wait of idleWaitDuration until none has lasted as long for idleHoldDuration.
const (
	idleWaitDuration = 10 * time.Millisecond
	idleHoldDuration = 250 * time.Millisecond
)

// parking lets the goroutine of an idle poller wait in Go's own poller, and so release its processor.
// For as long as any processor is in use, the runtime's monitor thread wakes 100 times per second.
type parking struct {
	// file duplicates the epoll instance. It is nil unless the poller is idle, because
	// every event of a registered instance wakes a thread of the runtime.
	file         *os.File
	raw          syscall.RawConn
	longWaitTime time.Time
}

func (p *parking) isActive() bool { return p.file != nil }

// start has no effect if the process has no free descriptor.
func (p *parking) start(epollDescriptor int) {
	duplicate, err := unix.FcntlInt(uintptr(epollDescriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return
	}
	p.file, p.longWaitTime = os.NewFile(uintptr(duplicate), "epoll"), time.Now()
	if p.raw, err = p.file.SyscallConn(); err != nil {
		p.stop()
	}
}

// waitUntil calls isReady now and after each event, until it returns true or parking fails.
func (p *parking) waitUntil(isReady func(uintptr) bool) {
	startTime := time.Now()
	err := p.raw.Read(isReady)
	if time.Since(startTime) >= idleWaitDuration {
		p.longWaitTime = time.Now()
	}
	if err != nil || startTime.Sub(p.longWaitTime) >= idleHoldDuration {
		p.stop()
	}
}

func (p *parking) stop() {
	if p.file != nil {
		p.file.Close()
		p.file = nil
	}
}
