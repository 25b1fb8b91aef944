package client

import (
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/requestlimit"
)

func TestClient_LeavesTheBudgetOfItsServerToHealthyCells(t *testing.T) {
	const smallSize, largeSize = 15 << 10, 200 << 10
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, limiter := region.connectClient(Config{}), requestlimit.NewLimiter()
		limiter.FitHeap(1)
		forwardCall := func(account string, size int) error {
			reservation := limiter.Index.NewReservation()
			defer reservation.Release()
			if err := reservation.Grow(size, 0); err != nil {
				return err
			}
			_, err := c.Do(requestlimit.WithReservation(t.Context(), &reservation), newPut(account).Envelope())
			return err
		}
		region.stopCell(1)
		for _, size := range []int{largeSize, smallSize} {
			for i := range 2000 {
				if account := strconv.Itoa(i); c.Locate(account, testBucket) == 1 {
					go func() { _ = forwardCall(account, size) }()
					synctest.Wait()
				}
			}
			require.ErrorIs(t, forwardCall(region.findAccount(1), size), cellindexv1.Error_OVERLOADED)
			require.NoError(t, forwardCall(region.findAccount(2), smallSize))
			require.NoError(t, forwardCall(region.findAccount(2), largeSize))
		}
	})
}

func TestClient_CountsASplitDeletionForTheCellThatItWaitsFor(t *testing.T) {
	for _, healthyDelay := range []time.Duration{0, shareCheckInterval + 50*time.Millisecond} {
		t.Run(healthyDelay.String(), func(t *testing.T) { checkDeletionsBesideLostCell(t, healthyDelay) })
	}
}

func checkDeletionsBesideLostCell(t *testing.T, healthyDelay time.Duration) {
	t.Helper()
	const requestSize = 200 << 10
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		region.splitBucketAt([]string{"m"}).publishRoutes()
		c, limiter := region.connectClient(Config{CallTimeout: 30 * time.Second}), requestlimit.NewLimiter()
		limiter.FitHeap(1)
		forwardCall := func(body cellindexv1.RequestBody) (*cellindexv1.Response, error) {
			reservation := limiter.Index.NewReservation()
			defer reservation.Release()
			if err := reservation.Grow(requestSize, 0); err != nil {
				return nil, err
			}
			return c.Do(requestlimit.WithReservation(t.Context(), &reservation), body.Envelope())
		}
		region.stopCell(2)
		region.delayReplies(1, healthyDelay)
		var deletions sync.WaitGroup
		for range 200 {
			deletions.Go(func() {
				response, err := forwardCall(newSplitDeletion("a", "z"))
				if assert.NoError(t, err) {
					results := describeDeletions(response.GetDeleteObjects())
					assert.Equal(t, []string{"a NO_SUCH_KEY", "z UNAVAILABLE"}, results)
				}
			})
			time.Sleep(100 * time.Millisecond)
		}
		_, err := forwardCall(newPut(region.findAccount(1)))
		require.NoError(t, err)
		deletions.Wait()
	})
}
