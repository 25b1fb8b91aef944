package scheduling

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// runtimeWait makes Go's poller watch the epoll instance of a poller.
type runtimeWait struct {
	file *os.File
	raw  syscall.RawConn
	// tryRead is allocated once. It sets eventCount.
	tryRead    func(descriptor uintptr) (isDone bool)
	eventCount int
}

// newRuntimeWait returns a result that must be closed, also with an error.
func newRuntimeWait(p *poller) (_ *runtimeWait, err error) {
	w := &runtimeWait{}
	w.tryRead = func(uintptr) bool {
		w.eventCount = p.readEvents(0)
		return w.eventCount > 0
	}
	// The runtime watches only a nonblocking descriptor.
	err = os.NewSyscallError("fcntl", unix.SetNonblock(p.descriptor, true))
	w.file = os.NewFile(uintptr(p.descriptor), "epoll")
	if err == nil {
		err = w.file.SetReadDeadline(time.Time{}) // It fails if the runtime does not watch the file.
	}
	if err == nil {
		w.raw, err = w.file.SyscallConn()
	}
	return w, err
}

func (w *runtimeWait) waitForEvents() (count int) {
	_ = w.raw.Read(w.tryRead) // The file is open, and has no deadline.
	return w.eventCount
}
