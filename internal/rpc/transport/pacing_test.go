package transport

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSendPaced_SpacesFramesByTheReplyTime(t *testing.T) {
	for replyTime, expectedBatchSizes := range map[time.Duration][]int{
		15 * time.Millisecond:  slices.Repeat([]int{1}, 12),
		105 * time.Millisecond: {1, 3, 4, 4},
		time.Minute:            {1, 5, 6},
	} {
		synctest.Test(t, func(t *testing.T) {
			received := make(slowReceiver, 100)
			stream := openInMemoryStream(t, func(*Stream) (Receiver, error) { return received, nil })
			synctest.Wait()
			for range 12 {
				require.NoError(t, stream.SendPaced(textMessage("x"), replyTime))
				time.Sleep(9 * time.Millisecond)
			}
			time.Sleep(maxFrameInterval)
			var batchSizes []int
			for len(received) > 0 {
				batchSizes = append(batchSizes, <-received)
			}
			require.Equal(t, expectedBatchSizes, batchSizes, "reply time %v", replyTime)
		})
	}
}

func TestSendPaced_DelaysNoOtherMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream := openInMemoryStream(t, func(*Stream) (Receiver, error) { return make(slowReceiver, 100), nil })
		synctest.Wait()
		for range 3 {
			require.NoError(t, stream.SendPaced(textMessage("x"), time.Second))
			synctest.Wait()
		}
		require.Equal(t, 2*(recordHeaderSize+1), stream.QueuedSize())
		require.NoError(t, stream.Send(textMessage("x")))
		synctest.Wait()
		require.Zero(t, stream.QueuedSize())
	})
}

// The test uses the real clock, because a goroutine that waits for a mutex stops that of synctest.
func TestSendPaced_HoldsNoFrameAfterWaitingForTheMutexPastTheRelease(t *testing.T) {
	stream := newStream("", nil)
	stream.mutex.Lock()
	// No timer is pending, as if releaseFrame had acquired the mutex ahead of SendPaced.
	stream.pacer.frameTime = time.Now().Add(maxFrameInterval)
	result := make(chan error)
	go func() { result <- stream.SendPaced(textMessage("x"), 0) }()
	time.Sleep(maxFrameInterval)
	stream.mutex.Unlock()
	require.NoError(t, <-result)
	require.False(t, stream.pacer.isHolding)
}
