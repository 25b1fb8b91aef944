package gossip

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/routing"
)

func findRack(node string) routing.Domain {
	name, _, _ := strings.Cut(node, "/")
	return routing.Domain{Name: name}
}

// recordRack records ten nodes of rack, as seen from the node own/1.
func recordRack(clocks *PeerClocks, rack string, offset time.Duration) {
	for number := range 10 {
		clocks.recordSample("own/1", fmt.Sprint(rack, "/", number), time.Now().Add(offset).Round(0), findRack)
	}
}

func TestOneWrongDomainNeverChangesTheReachedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for wrongRack, offset := range map[string]time.Duration{"own": -time.Hour, "fast": time.Hour} {
			var clocks PeerClocks
			require.True(t, clocks.GetReachedTime().IsZero())
			recordRack(&clocks, "first", 0)
			require.WithinDuration(t, time.Now(), clocks.GetReachedTime(), 0)
			for number := range 2 * maxClockDomainCount {
				recordRack(&clocks, fmt.Sprint("rack-", number), 0)
				recordRack(&clocks, wrongRack, offset)
				time.Sleep(time.Hour)
				require.WithinDuration(t, time.Now(), clocks.GetReachedTime(), 0)
			}
			require.Len(t, clocks.loadSamples().sorted, maxClockDomainCount)
		}
	})
}

func TestDomainsOfTheVotersNeverBreakTheirTie(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var clocks PeerClocks
		voters := []string{"own/1", "slow/1"}
		recordRack(&clocks, "own", -time.Hour)
		recordRack(&clocks, "slow", -time.Hour)
		_, isKnown := clocks.FindLatestTime(voters)
		require.False(t, isKnown)

		recordRack(&clocks, "correct", 0)
		recordRack(&clocks, "second-slow", -time.Hour)
		recordRack(&clocks, "third-slow", -time.Hour)
		latest, _ := clocks.FindLatestTime(voters)
		require.WithinDuration(t, time.Now(), latest, 0)
	})
}

func TestOneNodeDoesNotSpeakForItsDomain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var clocks PeerClocks
		recordRack(&clocks, "other", 0)
		for _, offset := range []time.Duration{time.Hour, time.Hour, -time.Hour} {
			time.Sleep(time.Second)
			clocks.recordSample("own/1", "other/wrong", time.Now().Add(offset).Round(0), findRack)
			require.WithinDuration(t, time.Now(), clocks.GetReachedTime(), 0)
		}
	})
}
