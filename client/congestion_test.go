package client

import (
	"context"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

func TestKnownIssueCallsExpireOnASaturatedLink(t *testing.T) {
	// The link carries about 90 of the 200 calls per second.
	const callInterval, loadDuration, measuredDuration = 5 * time.Millisecond, 60 * time.Second, 30 * time.Second
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		var isThrottled atomic.Bool
		dial := func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := region.network.Dial(ctx, address)
			if err == nil {
				conn = throttledConn{conn, &isThrottled}
			}
			return conn, err
		}
		config := Config{Endpoints: []string{"node-2-1"}, Network: wrappedNetwork(dial), CallTimeout: 20 * time.Second}
		c, err := New(t.Context(), config)
		require.NoError(t, err)
		defer c.Close()
		account := region.findAccount(1)
		requirePut(t, c, account, 1)

		isThrottled.Store(true)
		defer isThrottled.Store(false)
		var calls sync.WaitGroup
		var successCount, unknownOutcomeCount atomic.Int64
		for endTime := time.Now().Add(loadDuration); time.Now().Before(endTime); time.Sleep(callInterval) {
			request, isMeasured := newPut(account), time.Until(endTime) < measuredDuration
			request.UserMetadata = map[string]string{"m": strings.Repeat("x", 1000)}
			calls.Add(1)
			c.Start(request.Envelope(), 0, func(_ *cellindexv1.Response, err error) {
				defer calls.Done()
				if isMeasured && err == nil {
					successCount.Add(1)
				} else if isMeasured && cellindexv1.AsError(err).Reason == cellindexv1.Error_OUTCOME_UNKNOWN {
					unknownOutcomeCount.Add(1)
				}
			})
		}
		calls.Wait()
		t.Logf("%d calls succeeded, and %d have an unknown outcome", successCount.Load(), unknownOutcomeCount.Load())
		hasCollapsed := successCount.Load() < int64(35*measuredDuration.Seconds()) &&
			unknownOutcomeCount.Load() > successCount.Load()
		knownissue.ExpectFailure(t, "saturated-link-collapse", hasCollapsed)
	})
}
