package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/testing/verify/load"
)

func TestFollowerReadsAreLinearizableAndSurviveMinorityFailures(t *testing.T) {
	Run(t, Config{}, func(t *testing.T, region *Region) {
		reader := region.connectClient(region.newEndpoint("reader"),
			client.Config{Endpoints: region.listAddresses(), FollowerReads: true})
		recorder, err := load.Start(t.Context(), load.Config{Clients: []*client.Client{reader}, CallsPerSecond: 200})
		require.NoError(t, err)
		t.Cleanup(recorder.Stop)
		recorded := &Load{recorder, region}

		for _, machine := range region.WaitForVoters(faultedCell) {
			heal := region.Isolate(machine)
			time.Sleep(2 * time.Second)
			heal()
			machine.Kill()
			recorded.RequireProgress()
			machine.Start()
			region.WaitUntilHealthy()

			previousCount := reader.Stats().FollowerReads
			time.Sleep(3 * time.Second)
			require.Greater(t, reader.Stats().FollowerReads, previousCount)
		}
		require.Zero(t, recorded.RequireValidHistory().Total.FailedCallCount)
	})
}
