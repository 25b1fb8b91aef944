package transport

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// congestedLink reports a fixed queueing delay, and counts the frames that it is given.
type congestedLink struct {
	link
	queueingDelay time.Duration
	frameCount    int
}

func (l *congestedLink) getQueueingDelay() time.Duration { return l.queueingDelay }

func (l *congestedLink) tryWrite([]byte) (bool, error) {
	l.frameCount++
	return true, nil
}

func TestStream_PacesFramesByQueueingDelay(t *testing.T) {
	// The peer never answers, so without a pause the window stays closed after two frames.
	for queueingDelay, expectedFrameCount := range map[time.Duration]int{
		toleratedQueueingDelay:                         2,
		toleratedQueueingDelay + maxPause/4/pauseRatio: 2 + 20,
		time.Second: 2 + 5,
	} {
		synctest.Test(t, func(t *testing.T) {
			congested, stream := &congestedLink{queueingDelay: queueingDelay}, newStream("peer", newDirectWriteLimiter())
			defer stream.stopLivenessTimer()
			stream.link, stream.writing = congested, false
			stream.EnableFrameWindow()
			for range 52 {
				require.NoError(t, stream.Send(textMessage("x")))
				time.Sleep(maxPause / 10)
				synctest.Wait()
			}
			stream.Close()
			require.Equal(t, expectedFrameCount, congested.frameCount, "queueing delay %s", queueingDelay)
		})
	}
}

func TestFrameWindow_PacedFrameEndsWithPing(t *testing.T) {
	message := textMessage("x")
	frame, err := appendMessage(nil, message, message.SizeVT())
	require.NoError(t, err)
	expected := appendRecordHeader(slices.Clone(frame), recordPing, 0)

	window := frameWindow{enabled: true, delayed: true, paused: true}
	require.Equal(t, expected, window.recordFrame(frame))
	require.False(t, window.closed)
}
