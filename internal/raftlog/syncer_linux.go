package raftlog

import (
	"os"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Constants of linux/aio_abi.h.
const (
	aioCommandDataSync = 3 // IOCB_CMD_FDSYNC
	aioFlagEventFD     = 1 // IOCB_FLAG_RESFD
)

// aioRequest is struct iocb.
type aioRequest struct {
	_       [2]uint64
	command uint16
	_       int16
	fd      uint32
	_       [4]uint64
	flags   uint32
	eventFD uint32
}

// aioEvent is struct io_event.
type aioEvent struct {
	_      [2]uint64
	result int64
	_      int64
}

// asyncSyncer has a kernel thread run fdatasync, and waits for the result in Go's
// network poller.
//
// A goroutine in a blocking system call keeps its processor until the runtime's
// monitor thread, which polls every 20 µs meanwhile, hands it to another thread.
// With thousands of syncs per second, that costs as much CPU as the syncs
// themselves. See journal/raft-log.md.
type asyncSyncer struct {
	context uintptr
	request aioRequest
	// completions is an eventfd that the kernel signals for each finished request.
	completions *os.File
	poller      syscall.RawConn
}

// newDataSyncer falls back to blocking calls if the kernel refuses asynchronous
// I/O, or if fs is a wrapper, whose SyncData must not be bypassed.
func newDataSyncer(fs vfs.FS) dataSyncer {
	if fs != vfs.Default || os.Getenv("EXPERIMENT_ASYNC_SYNC") != "1" {
		return blockingSyncer{}
	}
	eventFD, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return blockingSyncer{}
	}
	s := &asyncSyncer{
		request:     aioRequest{command: aioCommandDataSync, flags: aioFlagEventFD, eventFD: uint32(eventFD)},
		completions: os.NewFile(uintptr(eventFD), "eventfd"),
	}
	if s.poller, err = s.completions.SyscallConn(); err == nil {
		if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&s.context)), 0); errno == 0 {
			return s
		}
	}
	_ = s.completions.Close()
	return blockingSyncer{}
}

// syncData uses raw system calls, none of which can wait for the disk.
func (s *asyncSyncer) syncData(file vfs.File) error {
	s.request.fd = uint32(file.Fd())
	requests := [...]*aioRequest{&s.request}
	if _, _, errno := unix.RawSyscall(unix.SYS_IO_SUBMIT, s.context, 1, uintptr(unsafe.Pointer(&requests))); errno != 0 {
		return file.SyncData() // Linux before 4.18 lacks the command.
	}
	var event aioEvent
	var errno syscall.Errno
	// The poller is edge-triggered, so the eventfd's counter need not be read.
	err := s.poller.Read(func(uintptr) bool {
		var count uintptr
		var noWait unix.Timespec
		count, _, errno = unix.RawSyscall6(unix.SYS_IO_GETEVENTS, s.context, 0, 1,
			uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&noWait)), 0)
		return count != 0 && errno != unix.EINTR // EINTR implies that there is no event yet.
	})
	switch {
	case err != nil:
		return err
	case errno != 0:
		return os.NewSyscallError("io_getevents", errno)
	case event.result < 0:
		return os.NewSyscallError("fdatasync", syscall.Errno(-event.result))
	}
	return nil
}

func (s *asyncSyncer) close() error {
	_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, s.context, 0, 0) // It fails only for an invalid context.
	return s.completions.Close()
}
