package client

import (
	"context"
	"math/bits"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

func TestClient_HungCellUsesOnlyItsOwnLimit(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		const callLimit = 64
		c, account := connectAndWrite(t, region, Config{MaxCallsPerCell: callLimit})
		region.updateState(func() { region.cells[1].nodes[0].silent = true })
		accepted := startPuts(c, account, callLimit)
		time.Sleep(time.Second)

		refused := startPuts(c, account, 1)
		require.Len(t, refused, 1)
		requireFailure(t, <-refused, cellindexv1.Error_UNAVAILABLE, cellindexv1.Error_NOT_APPLIED)
		requirePut(t, c, region.findAccount(2), 1)
		require.Empty(t, accepted)
	})
}

func refuseAccount(region *fakeRegion, account string, reason cellindexv1.Error_Reason) {
	region.updateState(func() {
		region.refuse = func(received *callpb.Call) *cellindexv1.Error {
			if received.Request.Account() != account {
				return nil
			}
			return cellindexv1.NewError(reason, "refused by the test")
		}
	})
}

func TestClient_OutlastsTemporaryRefusal(t *testing.T) {
	for _, reason := range []cellindexv1.Error_Reason{
		cellindexv1.Error_OVERLOADED,
		cellindexv1.Error_MOVING,
		cellindexv1.Error_OUTCOME_UNKNOWN,
	} {
		runWithRegion(t, func(t *testing.T, region *fakeRegion) {
			const callCount = 50
			c, account := connectAndWrite(t, region, Config{})
			refuseAccount(region, account, reason)
			results := startPuts(c, account, callCount)
			time.Sleep(time.Second)
			region.updateState(func() { region.refuse = nil })
			for range callCount {
				require.NoError(t, <-results, reason)
			}
			requireGet(t, c, account, 1+callCount)
		})
	}
}

func TestClient_ThrottlesOnlyTheRefusedAccount(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{CallTimeout: MaxCommitTimeout})
		refuseAccount(region, account, cellindexv1.Error_OVERLOADED)
		startPuts(c, account, 2000)
		// The window is halved once per pause, and jitter lengthens a pause by up to half.
		halvingCount := bits.TrailingZeros(maxAccountWindow / minAccountWindow)
		time.Sleep(time.Duration(halvingCount) * overloadInterval * 3 / 2)
		region.takeAttempts()

		const lowRateCallCount = 100
		lowRateAccount := region.findAccount(1, account)
		for range lowRateCallCount {
			requireGet(t, c, lowRateAccount, 0)
			time.Sleep(time.Second / lowRateCallCount)
		}
		require.LessOrEqual(t, len(region.takeAttempts())-lowRateCallCount, 5*minAccountWindow)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := c.PutObject(ctx, newPut(account))
		requireFailure(t, err, cellindexv1.Error_OVERLOADED, cellindexv1.Error_NOT_APPLIED)
	})
}

func TestClient_RetriesSlowlyWhenBudgetIsSpent(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := region.connectClient(Config{}), region.findAccount(1)
		c.getSession(1).throttle.retryBudget = 0
		refuseAccount(region, account, cellindexv1.Error_OVERLOADED)
		results := startPuts(c, account, 1)
		time.Sleep(overloadInterval / 2)
		require.Len(t, region.takeAttempts(), 1)
		requireFailure(t, <-results, cellindexv1.Error_OVERLOADED, cellindexv1.Error_NOT_APPLIED)
	})
}

func TestSession_GrowsWindowByQueueDelayAndNotByLatency(t *testing.T) {
	const initialSize = 100
	growWindow := func(queueDelay time.Duration) int {
		s, window := newSession(nil, 1), &accountWindow{size: initialSize}
		s.now, s.throttle.windows["account"] = time.Second, window
		for range initialSize {
			s.throttle.recordAdmission("account", queueDelay, 0, s.now)
		}
		return window.size
	}
	require.Equal(t, 2*initialSize, growWindow(drainedQueueDelay/2))
	require.Less(t, growWindow(drainedQueueDelay), initialSize*3/2)
}
