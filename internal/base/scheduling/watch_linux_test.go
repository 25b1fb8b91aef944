package scheduling

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func startPollingLoop(t *testing.T) *Loop {
	loop, err := NewPollingLoop()
	require.NoError(t, err)
	t.Cleanup(loop.Close)
	return loop
}

// watchEvents returns a function that causes an event for handler.
func watchEvents(t *testing.T, loop *Loop, handler func()) (signal func()) {
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK)
	require.NoError(t, err)
	watch := loop.NewWatch(descriptor, handler)
	require.NoError(t, watch.Start())
	t.Cleanup(func() {
		watch.Stop()
		assert.NoError(t, unix.Close(descriptor))
	})
	return func() {
		_, err := unix.Write(descriptor, []byte{1, 0, 0, 0, 0, 0, 0, 0})
		assert.NoError(t, err)
	}
}

func TestWatch_BlockedHandlerDelaysOnlyItsOwnEvents(t *testing.T) {
	loop := startPollingLoop(t)
	entered, resume, repeated := make(chan struct{}), make(chan struct{}), make(chan struct{})
	var runCount atomic.Int32
	signalBlocked := watchEvents(t, loop, func() {
		switch runCount.Add(1) {
		case 1:
			close(entered)
			<-resume
		case 2:
			close(repeated)
		}
	})
	signalBlocked()
	<-entered
	signalBlocked()

	handled := make(chan struct{})
	watchEvents(t, loop, sync.OnceFunc(func() { close(handled) }))()
	<-handled
	assert.EqualValues(t, 1, runCount.Load())
	close(resume)
	<-repeated
}

func TestPollingLoop_AddsAProcessorThatIsNotACore(t *testing.T) {
	processorCount := runtime.GOMAXPROCS(0)
	t.Cleanup(func() { require.Equal(t, processorCount, runtime.GOMAXPROCS(0)) })
	startPollingLoop(t)
	require.Equal(t, processorCount+1, runtime.GOMAXPROCS(0))
	require.Equal(t, processorCount, GetCoreCount())
}

// waitUntilParked returns once a task finds that the poller of loop is idle.
func waitUntilParked(loop *Loop) {
	for actual := make(chan bool); ; time.Sleep(3 * idleWaitDuration) {
		loop.Post(func() {
			loop.mutex.Lock()
			matches := !loop.isPolling && loop.poller.isIdle()
			loop.mutex.Unlock()
			actual <- matches
		})
		if <-actual {
			return
		}
	}
}

func TestPollingLoop_ServesEventsTimersAndStallsWhileParked(t *testing.T) {
	loop := startPollingLoop(t)
	handled := make(chan struct{}, 1)
	signal := watchEvents(t, loop, func() { handled <- struct{}{} })
	<-handled // The descriptor is writable.

	waitUntilParked(loop)
	signal()
	<-handled

	waitUntilParked(loop)
	startTime, expired := time.Now(), make(chan time.Duration)
	loop.NewTimer(func() { expired <- time.Since(startTime) }).Reset(5 * time.Millisecond)
	assert.GreaterOrEqual(t, <-expired, 5*time.Millisecond)

	waitUntilParked(loop)
	resumed := make(chan struct{})
	loop.Post(func() {
		loop.Post(func() { close(resumed) })
		<-resumed
	})
	<-resumed
}

func TestParking_EndsOnceNoWaitHasBeenLong(t *testing.T) {
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	var actual parking
	actual.start(descriptor)
	require.True(t, actual.isActive())
	defer actual.stop()
	actual.longWaitTime = time.Now().Add(time.Hour)
	actual.waitUntil(func(uintptr) bool { return true })
	require.True(t, actual.isActive())

	actual.longWaitTime = time.Now().Add(-idleHoldDuration)
	actual.waitUntil(func(uintptr) bool { return true })
	// A pause of the test's thread counts as a long wait.
	require.Equal(t, time.Since(actual.longWaitTime) < idleHoldDuration, actual.isActive())
}
