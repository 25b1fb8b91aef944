package scheduling

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCongestionMeter_PacesHandoversOnlyWhileManyPeersAreSlow(t *testing.T) {
	const peerCount, slowDelay = 8, ordinaryPeerDelay + 10*time.Millisecond
	for slowPeerCount, expectedExcess := range map[int]time.Duration{1: 0, 3: 10 * time.Millisecond} {
		var meter CongestionMeter
		for i := range 100 {
			if i%peerCount < slowPeerCount {
				meter.RecordPeerDelay(slowDelay)
			} else {
				meter.RecordPeerDelay(time.Millisecond)
			}
		}
		require.Equal(t, expectedExcess, meter.GetExcessDelay())
		now := time.Now()
		require.True(t, meter.AllowHandover(now))
		require.Equal(t, expectedExcess == 0, meter.AllowHandover(now))
		require.True(t, meter.AllowHandover(now.Add(2*time.Second)))
	}
}
