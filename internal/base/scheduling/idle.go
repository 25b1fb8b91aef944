package scheduling

import (
	"errors"
	"os"
	"runtime"
	"sync"
	"time"
)

// IdleWaiter blocks goroutines until a processor has nothing else to run.
//
// The Go runtime polls the network only when a processor is idle, or else every
// 10 ms, and runtime.Gosched does not make one idle. Goroutines that never block
// would therefore add up to 10 ms to every message of every cell. So they
// wait for a pipe that is already readable: the poll that resumes them also
// resumes the reader of every connection with pending data.
//
// The zero IdleWaiter is ready for use. It is safe for concurrent use.
type IdleWaiter struct {
	// Loop may be nil. A polling loop has a processor of its own, so callers compete with it for cores.
	Loop *Loop
	// The pipe is created at its first use.
	readEnd, writeEnd *os.File

	mutex sync.Mutex
	// roundDone is non-nil while a goroutine waits for the pipe on behalf of all.
	roundDone chan struct{}
}

// Wait returns after the runtime has next polled the network. If Loop is busy, it leaves the core to that.
func (w *IdleWaiter) Wait() {
	if hasYielded := w.yieldToLoop(); hasYielded {
		return
	}
	yieldThread()
	w.mutex.Lock()
	if roundDone := w.roundDone; roundDone != nil {
		w.mutex.Unlock()
		<-roundDone
		return
	}
	w.roundDone = make(chan struct{})
	w.mutex.Unlock()

	if err := w.waitForPoll(); err != nil {
		// Out of file descriptors, for example. This affects only fairness.
		runtime.Gosched()
	}

	w.mutex.Lock()
	defer w.mutex.Unlock()
	close(w.roundDone)
	w.roundDone = nil
}

// yieldToLoop sleeps for busyTimeout if Loop is busy, and reports whether it did.
func (w *IdleWaiter) yieldToLoop() bool {
	isBusy := w.Loop.isBusy()
	if isBusy {
		time.Sleep(busyTimeout)
	}
	return isBusy
}

func (w *IdleWaiter) waitForPoll() (err error) {
	if w.readEnd == nil {
		if w.readEnd, w.writeEnd, err = os.Pipe(); err != nil {
			return err
		}
	}
	raw, err := w.readEnd.SyscallConn()
	if err != nil {
		return err
	}
	// Writing inside the callback, and then reporting the pipe as not ready, parks
	// the goroutine until the poller delivers the event.
	var token [1]byte
	written := false
	pollErr := raw.Read(func(uintptr) (done bool) {
		if written {
			return true
		}
		_, err = w.writeEnd.Write(token[:])
		written = err == nil
		return !written
	})
	if pollErr != nil || err != nil {
		return errors.Join(pollErr, err)
	}
	_, err = w.readEnd.Read(token[:])
	return err
}

// Close releases the pipe. No Wait may be in progress.
func (w *IdleWaiter) Close() {
	if w.readEnd != nil {
		w.readEnd.Close()
		w.writeEnd.Close()
	}
}
