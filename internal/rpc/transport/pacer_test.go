package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// countingLink counts the frames that it is given.
type countingLink struct {
	link
	frameCount int
}

func (l *countingLink) tryWrite([]byte) (bool, error) {
	l.frameCount++
	return true, nil
}

func TestStream_PacesFramesByInterval(t *testing.T) {
	// The peer never answers, so without a pause the window stays closed after two frames.
	for interval, expectedFrameCount := range map[time.Duration]int{
		0:                     2,
		8 * time.Millisecond:  2 + 20,
		32 * time.Millisecond: 2 + 5,
	} {
		synctest.Test(t, func(t *testing.T) {
			counting, stream := &countingLink{}, newStream("peer", newDirectWriteLimiter())
			defer stream.stopLivenessTimer()
			stream.link, stream.writing = counting, false
			stream.EnableFrameWindow()
			stream.SetFrameInterval(interval)
			for range 52 {
				require.NoError(t, stream.Send(textMessage("x")))
				time.Sleep(3200 * time.Microsecond)
				synctest.Wait()
			}
			stream.Close()
			require.Equal(t, expectedFrameCount, counting.frameCount, "interval %s", interval)
		})
	}
}
