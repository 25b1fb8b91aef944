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

func acquireSharedLoop(t *testing.T) *Loop {
	loop, release, err := AcquireSharedLoop()
	require.NoError(t, err)
	t.Cleanup(release)
	return loop
}

func TestWatch_BlockedHandlerDelaysOnlyItsOwnEvents(t *testing.T) {
	t.Run("node", func(t *testing.T) { checkBlockedHandler(t, startPollingLoop(t)) })
	t.Run("shared", func(t *testing.T) { checkBlockedHandler(t, acquireSharedLoop(t)) })
}

func checkBlockedHandler(t *testing.T, loop *Loop) {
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

func TestSharedLoop_AddsNoProcessorAndEndsWithItsLastUser(t *testing.T) {
	processorCount := runtime.GOMAXPROCS(0)
	first, releaseFirst, err := AcquireSharedLoop()
	require.NoError(t, err)
	second, releaseSecond, err := AcquireSharedLoop()
	require.NoError(t, err)
	require.Same(t, first, second)
	require.Equal(t, processorCount, runtime.GOMAXPROCS(0))

	releaseFirst()
	releaseFirst() // A client may be closed twice.
	handled := make(chan struct{})
	second.Post(func() { close(handled) })
	<-handled
	require.False(t, second.isClosed)

	releaseSecond()
	require.True(t, second.isClosed)
	require.Equal(t, processorCount, runtime.GOMAXPROCS(0))
	require.NotSame(t, second, acquireSharedLoop(t))
}

// No single task reaches stallTimeout, as with callbacks that each write to a database.
func TestSharedLoop_ShortBlockingTasksDoNotAddUp(t *testing.T) {
	const taskCount = 1000
	loop, lastStarted := acquireSharedLoop(t), make(chan struct{})
	ticker := time.NewTicker(stallTimeout / 3)
	defer ticker.Stop()
	var tickCount atomic.Int32
	for range taskCount {
		loop.Post(func() {
			select {
			case <-ticker.C:
				tickCount.Add(1)
			case <-lastStarted:
			}
		})
	}
	var precedingCount int32
	loop.Post(func() {
		precedingCount = tickCount.Load()
		close(lastStarted)
	})
	<-lastStarted
	require.Less(t, precedingCount, int32(taskCount/2))
}

// A sparse client would otherwise pay a further wake-up for each reply.
func TestSharedLoop_StopsItsWatchdogAfterARareEvent(t *testing.T) {
	loop := acquireSharedLoop(t)
	handled := make(chan struct{})
	signal := watchEvents(t, loop, func() { handled <- struct{}{} })
	<-handled // The descriptor is writable.
	waitUntilWatchdogStops(loop)
	time.Sleep(stallTimeout / 4)
	signal()
	<-handled
	for isWaiting := false; !isWaiting; runtime.Gosched() {
		loop.mutex.Lock()
		if isWaiting = loop.needsInterrupt; isWaiting {
			assert.Zero(t, loop.postponeTime)
		}
		loop.mutex.Unlock()
	}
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
