package simulation

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/testing/bench"
	"github.com/vokara/cellindex/internal/testing/verify/check"
	"github.com/vokara/cellindex/internal/testing/verify/load"
)

// In a region of thousands of cells, each bucket gets less than one call per second, as here.
func TestSparseLoadOverlapsItsCallsAndAddsFewOthers(t *testing.T) {
	Run(t, Config{CellCount: 4}, func(t *testing.T, region *Region) {
		var sentCount atomic.Int64
		observed := region.connectClient(region.newEndpoint("recorder"), client.Config{
			Endpoints:   region.listAddresses(),
			ObserveCall: func(client.CallResult) { sentCount.Add(1) },
		})
		recorder, err := load.Start(t.Context(), load.Config{
			Clients: []*client.Client{observed}, CallsPerSecond: 2, Share: bench.Share{Index: 1, Count: 2},
		})
		require.NoError(t, err)
		sentCount.Store(0)
		time.Sleep(30 * time.Second)
		sentDuringLoad := int(sentCount.Load())
		recorded, err := recorder.Finish(t.Context())
		require.NoError(t, err)

		report := check.Histories(check.DefaultTimeout, recorded)
		require.Empty(t, report.Violations)
		require.Len(t, report.Cells, 2)
		require.Less(t, sentDuringLoad, len(recorded.Calls)*5/4)
		overlapCount := 0
		for i, call := range recorded.Calls[1:] {
			if previous := recorded.Calls[i]; previous.Bucket == call.Bucket && call.Start < previous.End {
				overlapCount++
			}
		}
		require.Greater(t, overlapCount, len(recorded.Calls)/2)
	})
}
