package scheduling

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// kernelAlarm is the descriptor of a timerfd. Setting it wakes no thread of the runtime.
type kernelAlarm int

func newKernelAlarm() (kernelAlarm, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	return kernelAlarm(descriptor), os.NewSyscallError("timerfd_create", err)
}

func (a kernelAlarm) Reset(delay time.Duration) bool { return a.setDelay(max(delay, time.Nanosecond)) }

func (a kernelAlarm) Stop() bool { return a.setDelay(0) }

func (a kernelAlarm) setDelay(delay time.Duration) bool {
	value := unix.ItimerSpec{Value: unix.NsecToTimespec(delay.Nanoseconds())}
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(a), 0, uintptr(unsafe.Pointer(&value)), 0, 0, 0)
	return errno == 0
}

// startNotifying takes over the descriptor, and calls expire on a goroutine after each expiration.
// The result closes the descriptor and waits for that goroutine.
func (a kernelAlarm) startNotifying(expire func()) (stop func()) {
	file, done := os.NewFile(uintptr(a), "timerfd"), make(chan struct{})
	go func() {
		defer close(done)
		for expirationCount := make([]byte, 8); ; expire() {
			if _, err := file.Read(expirationCount); err != nil {
				return
			}
		}
	}()
	return func() {
		file.Close()
		<-done
	}
}
