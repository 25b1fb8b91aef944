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

// waitUntilWatchdogStops returns once loop has been idle for a while.
func waitUntilWatchdogStops(loop *Loop) {
	for isStopped := false; !isStopped; time.Sleep(time.Millisecond) {
		loop.mutex.Lock()
		isStopped = loop.postponeTime == 0 && loop.needsInterrupt
		loop.mutex.Unlock()
	}
}

func TestPollingLoop_ServesTimersAndRecoversFromStallsAfterBeingIdle(t *testing.T) {
	loop := startPollingLoop(t)
	for range 2 {
		waitUntilWatchdogStops(loop)
		startTime, expired := time.Now(), make(chan time.Duration)
		loop.NewTimer(func() { expired <- time.Since(startTime) }).Reset(5 * time.Millisecond)
		assert.GreaterOrEqual(t, <-expired, 5*time.Millisecond)

		waitUntilWatchdogStops(loop)
		resumed := make(chan struct{})
		loop.Post(func() {
			loop.NewTimer(func() { close(resumed) }).Reset(0)
			<-resumed
		})
		<-resumed
	}
}
