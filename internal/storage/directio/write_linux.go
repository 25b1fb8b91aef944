package directio

import (
	"errors"
	"os"
	"runtime"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Constants of linux/aio_abi.h.
const (
	aioCommandWrite = 1 // IOCB_CMD_PWRITE
	aioFlagEventFD  = 1 // IOCB_FLAG_RESFD
)

// aioRequest is struct iocb.
type aioRequest struct {
	_              [2]uint64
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
	_      [2]uint64
	result int64
	_      int64
}

// aioContext performs one write at a time, and waits for it in Go's network poller.
type aioContext struct {
	id uintptr
	// The kernel signals eventFD for each finished request. poller keeps it open.
	eventFD uint32
	poller  syscall.RawConn
}

// idleContexts lasts as long as the process, because destroying a context takes
// tens of milliseconds. It grows to the highest number of concurrent writes.
var idleContexts contextPool

type contextPool struct {
	mutex    sync.Mutex
	contexts []*aioContext
}

func (p *contextPool) get() (*aioContext, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.contexts) == 0 {
		return newAIOContext()
	}
	last := p.contexts[len(p.contexts)-1]
	p.contexts = p.contexts[:len(p.contexts)-1]
	return last, nil
}

func (p *contextPool) put(c *aioContext) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.contexts = append(p.contexts, c)
}

func openForReading(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0)
}

func openDirect(path string) (*os.File, error) {
	c, err := idleContexts.get()
	if err != nil {
		return nil, err
	}
	idleContexts.put(c)
	return os.OpenFile(path, os.O_RDWR|unix.O_DIRECT|unix.O_DSYNC, 0)
}

func writeDurably(file *os.File, data []byte, offset int64) error {
	count := 0
	if c, err := idleContexts.get(); err == nil {
		defer idleContexts.put(c)
		if count, err = c.write(file, data, offset); err != nil {
			return err
		}
	}
	// Data remains if the kernel has no resources for AIO, or after a short write.
	_, err := file.WriteAt(data[count:], offset+int64(count))
	return err
}

func newAIOContext() (*aioContext, error) {
	eventFD, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	c, completions := &aioContext{eventFD: uint32(eventFD)}, os.NewFile(uintptr(eventFD), "eventfd")
	if c.poller, err = completions.SyscallConn(); err != nil {
		return nil, errors.Join(err, completions.Close())
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&c.id)), 0); errno != 0 {
		return nil, errors.Join(os.NewSyscallError("io_setup", errno), completions.Close())
	}
	return c, nil
}

// write returns the number of bytes written, which can be short without an error.
func (c *aioContext) write(file *os.File, data []byte, offset int64) (int, error) {
	var pinner runtime.Pinner
	pinner.Pin(&data[0])
	defer pinner.Unpin()
	request := &aioRequest{
		command: aioCommandWrite, descriptor: uint32(file.Fd()), flags: aioFlagEventFD, eventFD: c.eventFD,
		address: uint64(uintptr(unsafe.Pointer(&data[0]))), size: uint64(len(data)), offset: offset,
	}
	// Submission can block on a stalled disk, so it must not be a raw system call.
	switch _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, c.id, 1, uintptr(unsafe.Pointer(&request))); errno {
	case 0:
		return c.awaitResult()
	case unix.EAGAIN:
		return 0, nil
	default:
		return 0, os.NewSyscallError("io_submit", errno)
	}
}

func (c *aioContext) awaitResult() (int, error) {
	var event aioEvent
	var errno syscall.Errno
	// The poller is edge-triggered, so the counter of eventFD need not be read.
	err := c.poller.Read(func(uintptr) (done bool) {
		var count uintptr
		var noWait unix.Timespec
		count, _, errno = unix.RawSyscall6(unix.SYS_IO_GETEVENTS, c.id, 0, 1,
			uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&noWait)), 0)
		return count != 0 && errno != unix.EINTR // EINTR implies that there is no event yet.
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, os.NewSyscallError("io_getevents", errno)
	case event.result < 0:
		return 0, syscall.Errno(-event.result)
	}
	return int(event.result), nil
}
