package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestClient_LeavesALostCellAlthoughEveryCallEndsEarly(t *testing.T) {
	const timeout = 50 * time.Millisecond
	for _, failCell := range []func(*fakeRegion, CellID){(*fakeRegion).silenceCell, (*fakeRegion).stopCell} {
		runWithRegion(t, func(t *testing.T, region *fakeRegion) {
			c, account := connectAndWrite(t, region, Config{ObserveCall: func(result CallResult) {
				if result.Method != "PutObject" {
					t.Errorf("the client reported its own %s", result.Method)
				}
			}})
			region.completeMove(account, 2)
			failCell(region, 1)
			// A silent cell answers pings, so the search for another owner starts after refreshInterval.
			for range 2 * refreshInterval / timeout {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				_, err := c.PutObject(ctx, newPut(account))
				cancel()
				if err == nil {
					return
				}
			}
			t.Error("every call failed")
		})
	}
}

func TestClient_ConfirmsARouteOnWhichAFollowerAnswered(t *testing.T) {
	const callCount = 100
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{FollowerReads: true})
		region.completeMove(account, 2)
		region.stopCell(1)
		region.updateState(func() { region.cells[2].nodes[0].replyDelay = 100 * time.Millisecond })
		results := make(chan error, callCount)
		for range callCount {
			c.Start(newGet(account).Envelope(), 0, func(_ *cellindexv1.Response, err error) { results <- err })
		}
		for range callCount {
			require.NoError(t, <-results)
		}
	})
}

func TestClient_ForwardsWritesAfterForwardTimeout(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{CallTimeout: forwardTimeout + 100*time.Millisecond})
		region.updateState(func() { region.reachesLeaders = true })
		region.cells[1].nodes[0].pauseProcess()
		requirePut(t, c, account, 2)
	})
}

func TestClient_ForwardsShortWritesAlthoughFollowersAnswerReads(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		region.updateState(func() { region.reachesLeaders = true })
		region.cells[1].nodes[0].server.Stop()
		c, account := region.connectClient(Config{CallTimeout: 500 * time.Millisecond}), region.findAccount(1)
		_, err := c.PutObject(t.Context(), newPut(account))
		require.ErrorIs(t, err, context.DeadlineExceeded)
		requireGet(t, c, account, 0)
		requirePut(t, c, account, 1)
	})
}
