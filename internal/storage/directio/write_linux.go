package directio

import (
	"errors"
	"os"
	"runtime"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/vokara/cellindex/internal/base/scheduling"
)

// Constants of linux/aio_abi.h.
const (
	aioCommandWrite = 1 // IOCB_CMD_PWRITE
	aioFlagEventFD  = 1 // IOCB_FLAG_RESFD
)

// aioRequest is struct iocb.
type aioRequest struct {
	id, _          uint64
	command        uint16
	_              int16
	descriptor     uint32
	address, size  uint64
	offset         int64
	_              uint64
	flags, eventFD uint32
}

// aioEvent is struct io_event.
type aioEvent struct {
	id, _  uint64
	result int64
	_      int64
}

func openForReading(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0)
}

func openDirect(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_RDWR|unix.O_DIRECT|unix.O_DSYNC, 0)
}

// queueDepth is the number of concurrent writes beyond which each may occupy a thread.
const queueDepth = 128

// Queue performs the writes of many files with Linux's asynchronous I/O, and completes
// them on a loop. It is safe for concurrent use.
type Queue struct {
	loop *scheduling.Loop
	// The kernel signals eventFD for each finished request of the AIO context contextID.
	contextID uintptr
	eventFD   int
	watch     *scheduling.Watch

	mutex   sync.Mutex
	pending map[uint64]*pendingWrite
	lastID  uint64
	events  [queueDepth]aioEvent
}

type pendingWrite struct {
	request  aioRequest
	file     *File
	data     []byte
	pinner   runtime.Pinner
	complete func(error)
}

// NewQueue fails if loop cannot watch file descriptors, or if the system refuses asynchronous I/O.
func NewQueue(loop *scheduling.Loop) (*Queue, error) {
	if !loop.CanWatch() {
		return nil, errors.ErrUnsupported
	}
	eventFD, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	q := &Queue{loop: loop, eventFD: eventFD, pending: make(map[uint64]*pendingWrite)}
	q.watch = loop.NewWatch(eventFD, q.collectResults)
	_, _, errno := unix.Syscall(unix.SYS_IO_SETUP, queueDepth, uintptr(unsafe.Pointer(&q.contextID)), 0)
	if errno != 0 {
		return nil, errors.Join(os.NewSyscallError("io_setup", errno), unix.Close(eventFD))
	}
	if err := q.watch.Start(); err != nil {
		q.Close()
		return nil, err
	}
	return q, nil
}

// Close must follow the completion of all writes.
func (q *Queue) Close() {
	q.watch.Stop()
	_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, q.contextID, 0, 0)
	_ = unix.Close(q.eventFD)
}

// CanWrite reports whether StartWrite accepts file. q and file may be nil.
func (q *Queue) CanWrite(file *File) bool { return q != nil && file != nil }

// StartWrite is File.WriteBlocks with its result passed to complete, in a task of the loop.
func (q *Queue) StartWrite(file *File, complete func(error), offset int64, parts ...[]byte) {
	data := file.fillBuffer(parts)
	write := &pendingWrite{file: file, data: data, complete: complete}
	write.pinner.Pin(&data[0])
	request := &write.request
	*request = aioRequest{
		command: aioCommandWrite, descriptor: uint32(file.file.Fd()), flags: aioFlagEventFD, eventFD: uint32(q.eventFD),
		address: uint64(uintptr(unsafe.Pointer(&data[0]))), size: uint64(len(data)), offset: offset,
	}
	q.mutex.Lock()
	q.lastID++
	request.id, q.pending[q.lastID] = q.lastID, write
	q.mutex.Unlock()

	if file.isIntercepted || !q.submitRequest(request) {
		// finishWrite succeeds if the kernel only lacks resources, and otherwise reports the cause.
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.postResultLocked(aioEvent{id: request.id})
	}
}

// submitRequest can block on a stalled disk, so it must not be a raw system call.
func (q *Queue) submitRequest(request *aioRequest) (isAccepted bool) {
	_, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, q.contextID, 1, uintptr(unsafe.Pointer(&request)))
	return errno == 0
}

// collectResults need not read the counter of eventFD, because the watch is edge-triggered.
func (q *Queue) collectResults() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.pending) == 0 {
		return
	}
	var noWait unix.Timespec
	count, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, q.contextID, 0, queueDepth,
		uintptr(unsafe.Pointer(&q.events)), uintptr(unsafe.Pointer(&noWait)), 0)
	if errno != 0 {
		count = 0 // With valid arguments, the only error is EINTR.
	}
	for _, event := range q.events[:count] {
		q.postResultLocked(event)
	}
	if errno != 0 || count == queueDepth {
		q.watch.Trigger()
	}
}

// postResultLocked gives each write its own task, so that a completion that blocks delays no other.
func (q *Queue) postResultLocked(event aioEvent) {
	write := q.pending[event.id]
	delete(q.pending, event.id)
	q.loop.Post(func() { write.complete(q.finishWrite(write, event.result)) })
}

// finishWrite writes whatever the kernel has not. result is a size or a negated error number.
func (q *Queue) finishWrite(write *pendingWrite, result int64) error {
	write.pinner.Unpin()
	switch {
	case result < 0:
		return &os.PathError{Op: "write", Path: write.file.file.Name(), Err: syscall.Errno(-result)}
	case result < int64(len(write.data)):
		q.loop.PrepareToBlock()
		return write.file.write(write.file.file, write.data[result:], write.request.offset+result)
	default:
		return nil
	}
}
