package callserver

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/testing/faultnet"
)

// The nodes are delayed only now and then, as one is whose CPU quota suffices without the forwarded calls.
func TestNodeThatWasRecentlyDelayedForwardsNoCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		region := startProxyRegion(t, 2*hotCallDelay)
		reportDelays := func() {
			for _, server := range region.servers[1:] {
				server.config.NodeDelay.ReportRoundTrip(2*hotCallDelay, time.Now())
				require.False(t, server.hasHeadroom(time.Now()))
			}
		}
		for _, server := range region.servers[1:] {
			server.config.NodeDelay = &scheduling.DelayMeter{}
			link := faultnet.Link{From: server.config.Address[:len("node-1")], To: "node-0"}
			region.network.SetConditions(link, faultnet.Conditions{Delay: 100 * time.Millisecond})
		}
		reportDelays()
		region.offerLoad(hotRate, 3)
		reportDelays()
		require.Zero(t, sumCounts(region.offerLoad(hotRate, 5)))

		region.offerLoad(hotRate, int(refusalLifetime/time.Second))
		require.Greater(t, sumCounts(region.offerLoad(hotRate, 1)), hotRate/2)
		require.Zero(t, region.failedCount.Load())
	})
}
