package scheduling

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCongestionMeter_PacesTransfersOnlyWhileManyPeersAreSlow(t *testing.T) {
	const peerCount, slowDelay = 8, ordinaryPeerDelay + 10*time.Millisecond
	for slowPeerCount, expectedExcess := range map[int]time.Duration{1: 0, 3: 10 * time.Millisecond} {
		var meter CongestionMeter
		now := time.Now()
		for i := range 100 {
			if i%peerCount < slowPeerCount {
				meter.RecordPeerDelay(slowDelay, now)
			} else {
				meter.RecordPeerDelay(time.Millisecond, now)
			}
		}
		require.Equal(t, expectedExcess, meter.GetExcessDelay())
		require.True(t, meter.AllowTransfer(100*time.Millisecond, now))
		require.Equal(t, expectedExcess == 0, meter.AllowTransfer(100*time.Millisecond, now))
		require.True(t, meter.AllowTransfer(100*time.Millisecond, now.Add(2*time.Second)))
		require.True(t, meter.AllowTransfer(minFaultDelay, now.Add(2*time.Second)))
	}
}

func TestCongestionMeter_DecaysAfterThePeersRecover(t *testing.T) {
	var meter CongestionMeter
	now := time.Now()
	for range 100 {
		meter.RecordPeerDelay(ordinaryPeerDelay+time.Second, now)
	}
	for range 100 {
		meter.RecordPeerDelay(0, now)
	}
	meter.RecordPeerDelay(0, now.Add(congestionHalfLife))
	require.Equal(t, maxExcessDelay/2, meter.GetExcessDelay())
}
