package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestClient_LeavesAPartOfMaxCallsToOtherCells(t *testing.T) {
	const maxCalls = 96
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c := region.connectClient(Config{MaxCalls: maxCalls})
		first, second := region.findAccount(1), region.findAccount(2)
		requirePut(t, c, first, 1)
		requirePut(t, c, second, 1)
		countWaitingCalls := func(account string) int {
			results := startPuts(c, account, maxCalls)
			time.Sleep(100 * time.Millisecond)
			return maxCalls - len(results)
		}
		region.silenceCell(1)
		require.Equal(t, maxCalls/2, countWaitingCalls(first))
		require.ErrorIs(t, <-startPuts(c, first, 1), cellindexv1.Error_OVERLOADED)
		requirePut(t, c, second, 2)
		region.silenceCell(2)
		require.Equal(t, maxCalls/4, countWaitingCalls(second))

		time.Sleep(2 * DefaultCallTimeout)
		require.Equal(t, maxCalls/2, countWaitingCalls(second), "expired calls do not count")
	})
}
