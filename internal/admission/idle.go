package admission

import (
	"os"
	"sync"
	"syscall"
)

// idleWaiter blocks goroutines until a processor has nothing else to run.
//
// The Go runtime polls the network only when a processor is idle, or else every
// 10 ms, and runtime.Gosched does not make one idle. Workers that never block
// would therefore add up to 10 ms to every message of every other cell. So they
// wait for a pipe that is already readable: the poll that resumes them also
// resumes the reader of every connection with pending data.
type idleWaiter struct {
	readEnd, writeEnd *os.File
	raw               syscall.RawConn

	mutex sync.Mutex
	// roundDone is non-nil while a goroutine waits for the pipe on behalf of all.
	roundDone chan struct{}
}

func newIdleWaiter() (*idleWaiter, error) {
	readEnd, writeEnd, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	w := &idleWaiter{readEnd: readEnd, writeEnd: writeEnd}
	if w.raw, err = readEnd.SyscallConn(); err != nil {
		w.close()
		return nil, err
	}
	return w, nil
}

func (w *idleWaiter) wait() {
	w.mutex.Lock()
	if roundDone := w.roundDone; roundDone != nil {
		w.mutex.Unlock()
		<-roundDone
		return
	}
	w.roundDone = make(chan struct{})
	w.mutex.Unlock()

	w.waitForPoll()

	w.mutex.Lock()
	defer w.mutex.Unlock()
	close(w.roundDone)
	w.roundDone = nil
}

// waitForPoll ignores errors, since returning early affects only fairness.
func (w *idleWaiter) waitForPoll() {
	var token [1]byte
	written := false
	_ = w.raw.Read(func(descriptor uintptr) (done bool) {
		if written {
			_, _ = syscall.Read(int(descriptor), token[:])
			return true
		}
		_, err := w.writeEnd.Write(token[:])
		written = err == nil
		return !written
	})
}

func (w *idleWaiter) close() {
	w.readEnd.Close()
	w.writeEnd.Close()
}
