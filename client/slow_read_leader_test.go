package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/callpb"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

// The leader answers pings and probes, as one does whose disk only reads slowly.
func TestClient_LeavesThrottledReadsWithASlowLeader(t *testing.T) {
	countFailures := func(hasRefused bool) (failureCount int) {
		runWithRegion(t, func(t *testing.T, region *fakeRegion) {
			c, account := connectAndWrite(t, region, Config{})
			if hasRefused {
				refuseAccount(region, account, cellindexv1.Error_OVERLOADED)
				results := startPuts(c, account, 1)
				time.Sleep(backoffInterval)
				region.updateState(func() { region.refuse = nil })
				require.NoError(t, <-results)
			}
			region.updateState(func() { region.cells[1].nodes[0].replyDelay = 2 * DefaultCallTimeout })
			for range 2 * callpb.MaxFollowerReadCount {
				if _, err := c.GetObject(t.Context(), newGet(account)); err != nil {
					require.ErrorIs(t, err, cellindexv1.Error_UNAVAILABLE)
					failureCount++
				}
			}
		})
		return failureCount
	}
	require.Zero(t, countFailures(false), "the followers answer the hedges of an account that is not throttled")
	knownissue.ExpectFailure(t, "slow-read-leader", countFailures(true) > 0)
}
