//go:build unix

package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/vokara/cellindex/internal/base/scheduling"
)

// polledConn is a TCP connection that a scheduling.Loop watches instead of Go's network poller.
// Only its handler may call Read, which does not block.
type polledConn struct {
	watch *scheduling.Watch
	// isDrained is true if a Read has emptied the socket since the last event.
	isDrained bool
	// events wakes a Write that waits for space in the socket. It is signaled only while isWriting is true.
	isWriting atomic.Bool
	events    chan struct{}

	// mutex is read-locked during a system call, so that none uses the number of a closed descriptor.
	mutex sync.RWMutex
	// descriptor is -1 after Close.
	descriptor int
}

// moveToLoop closes c and returns its replacement. handler runs after each event and after Close.
func (c *rawConn) moveToLoop(loop *scheduling.Loop, handler func()) (watchedConn, error) {
	defer c.Close()
	polled := &polledConn{events: make(chan struct{}, 1)}
	var duplicationErr error
	err := c.raw.Control(func(original uintptr) {
		polled.descriptor, duplicationErr = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0)
	})
	if err := errors.Join(err, os.NewSyscallError("fcntl", duplicationErr)); err != nil {
		return nil, err
	}
	polled.watch = loop.NewWatch(polled.descriptor, func() {
		polled.isDrained = false
		if polled.isWriting.Load() {
			select {
			case polled.events <- struct{}{}:
			default:
			}
		}
		handler()
	})
	return polled, nil
}

func (c *polledConn) getWatch() *scheduling.Watch { return c.watch }

// Read returns errWouldBlock once the socket is empty. After a short read it knows that without a system call.
func (c *polledConn) Read(buffer []byte) (int, error) {
	if c.isDrained && !c.watch.IsHungUp() {
		return 0, errWouldBlock
	}
	count, err := c.transferBytes("read", readNonblocking, buffer)
	c.isDrained = count < len(buffer)
	if count == 0 && err == nil && len(buffer) > 0 {
		return 0, io.EOF
	}
	return count, err
}

func (c *polledConn) tryWrite(data []byte) int {
	count, _ := c.transferBytes("write", writeNonblocking, data) // The Write of the remainder reports any error.
	return count
}

func (c *polledConn) Write(data []byte) (sentSize int, _ error) {
	c.isWriting.Store(true)
	defer c.isWriting.Store(false)
	for sentSize < len(data) {
		count, err := c.transferBytes("write", writeNonblocking, data[sentSize:])
		sentSize += count
		if errors.Is(err, errWouldBlock) {
			<-c.events
		} else if err != nil {
			return sentSize, err
		}
	}
	return sentSize, nil
}

func (c *polledConn) transferBytes(name string, call func(uintptr, []byte) (int, error), buffer []byte) (int, error) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if c.descriptor < 0 {
		return 0, net.ErrClosed
	}
	switch count, err := call(uintptr(c.descriptor), buffer); {
	case err == nil:
		return count, nil
	case errors.Is(err, syscall.EAGAIN):
		return 0, errWouldBlock
	default:
		return 0, os.NewSyscallError(name, err)
	}
}

func (c *polledConn) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	descriptor := c.descriptor
	if descriptor < 0 {
		return net.ErrClosed
	}
	c.descriptor = -1
	c.watch.Stop()
	c.watch.Trigger()
	return unix.Close(descriptor)
}
