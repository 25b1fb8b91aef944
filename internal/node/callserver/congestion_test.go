package callserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFramePeriod_AdjustInterval(t *testing.T) {
	const congested, uncongested, millisecond = 10 * maxSchedulingDelay, idleSchedulingDelay / 2, time.Millisecond
	now := time.Now()
	for _, test := range []struct {
		name                               string
		frameCount, connectionCount        int
		schedulingDelay, current, expected time.Duration
	}{
		{"stays off without congestion", 1000, 100, uncongested, 0, 0},
		{"starts", 1000, 100, congested, 0, 16 * millisecond},
		{"doubles", 1000, 100, congested, 20 * millisecond, 40 * millisecond},
		{"grows little with a small excess", 1000, 100, 3 * millisecond, 20 * millisecond, 23 * millisecond},
		{"stops at the maximum", 1000, 100, congested, maxFrameInterval, maxFrameInterval},
		{"is limited by the number of connections", 1000, 4, congested, 8 * millisecond, 4 * time.Second / cheapFrameRate},
		{"shrinks if frames are not the cause", 30, 30, congested, 64 * millisecond, 63 * millisecond},
		{"shrinks without congestion", 1000, 100, uncongested, 16 * millisecond, 15 * millisecond},
		{"shrinks slowly if long for the delay", 1000, 100, 2 * millisecond, 64 * millisecond, 63 * millisecond},
		{"ends", 1000, 100, uncongested, millisecond, 0},
	} {
		period := framePeriod{now.Add(-congestionPeriod), test.frameCount, test.connectionCount}
		require.Equal(t, test.expected, period.adjustInterval(test.current, test.schedulingDelay, 1, now), test.name)
	}
}
