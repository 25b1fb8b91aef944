package bench

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// kernelTimer is a timerfd. The finalizer of file closes it.
type kernelTimer struct {
	descriptor int
	file       *os.File
}

var idleTimers sync.Pool

// SleepPrecisely is time.Sleep with the kernel's resolution. In an idle process, time.Sleep returns up to 1 ms
// late, because the runtime waits in whole milliseconds. It occupies no thread, and does not work on simulated time.
func SleepPrecisely(duration time.Duration) {
	deadline := time.Now().Add(duration)
	if duration > 0 && waitForKernelTimer(duration) != nil {
		time.Sleep(time.Until(deadline))
	}
}

func waitForKernelTimer(duration time.Duration) error {
	timer, isReused := idleTimers.Get().(*kernelTimer)
	if !isReused {
		descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
		if err != nil {
			return err
		}
		timer = &kernelTimer{descriptor, os.NewFile(uintptr(descriptor), "timerfd")}
	}
	defer idleTimers.Put(timer)
	expiration := unix.ItimerSpec{Value: unix.NsecToTimespec(duration.Nanoseconds())}
	if err := unix.TimerfdSettime(timer.descriptor, 0, &expiration, nil); err != nil {
		return err
	}
	var expirationCount [8]byte
	_, err := timer.file.Read(expirationCount[:])
	return err
}
