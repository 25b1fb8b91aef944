package callserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFramePeriod_AdjustInterval(t *testing.T) {
	const congested, uncongested, millisecond = 10 * maxSchedulingDelay, maxSchedulingDelay / 2, time.Millisecond
	now := time.Now()
	for _, test := range []struct {
		name                               string
		frameCount, connectionCount        int
		schedulingDelay, current, expected time.Duration
	}{
		{"stays off without congestion", 1000, 100, uncongested, 0, 0},
		{"starts", 1000, 100, congested, 0, 2 * millisecond},
		{"doubles", 1000, 100, congested, 8 * millisecond, 16 * millisecond},
		{"stops at the maximum", 1000, 100, congested, maxFrameInterval, maxFrameInterval},
		{"is limited by the number of connections", 1000, 4, congested, 8 * millisecond, 4 * time.Second / cheapFrameRate},
		{"shrinks if frames are not the cause", 30, 30, congested, 16 * millisecond, 15 * millisecond},
		{"shrinks without congestion", 1000, 100, uncongested, 16 * millisecond, 15 * millisecond},
		{"shrinks if long for the delay", 1000, 100, 2 * millisecond, 32 * millisecond, 30 * millisecond},
		{"ends", 1000, 100, uncongested, millisecond, 0},
	} {
		period := framePeriod{now.Add(-congestionPeriod), test.frameCount, test.connectionCount}
		require.Equal(t, test.expected, period.adjustInterval(test.current, test.schedulingDelay, 1, now), test.name)
	}
}
