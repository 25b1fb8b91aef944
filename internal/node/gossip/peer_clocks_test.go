package gossip

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOneFastClockNeverRaisesTheReachedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var clocks PeerClocks
		for count := range 2 * maxClockSampleCount {
			clocks.recordSample("fast", time.Now().Add(time.Hour).Round(0))
			require.Equal(t, count == 0, clocks.GetReachedTime().IsZero())
			clocks.recordSample(fmt.Sprint("node-", count), time.Now().Round(0))
			time.Sleep(time.Second)
			require.WithinDuration(t, time.Now(), clocks.GetReachedTime(), 0)
			estimate, isKnown := clocks.EstimateTime([]string{"fast"})
			require.True(t, isKnown)
			require.WithinDuration(t, time.Now(), estimate, 0)
		}
		require.Len(t, clocks.loadSamples(), maxClockSampleCount)
	})
}
