//go:build long

package callserver

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/rpc/security"
)

func TestOverloadedCellStarvesNoClient(t *testing.T) {
	const clientCount, concurrency = 32, 4096
	const callDuration, runDuration = 50 * time.Microsecond, 20 * time.Second
	synctest.Test(t, func(t *testing.T) {
		node := startSlowNode(t, callDuration)
		config, request := node.newClientConfig(security.RoleFrontend), newGet(node.findAccount(1)).Envelope()
		var successCounts [clientCount]atomic.Int64
		for i := range clientCount {
			connected := node.connectClient(config)
			var startNext client.Callback
			startNext = func(_ *cellindexv1.Response, err error) {
				if err == nil {
					successCounts[i].Add(1)
					connected.Start(request, time.Hour, startNext)
				}
			}
			for range concurrency {
				startNext(nil, nil)
			}
			// Later clients find the cell's queue full.
			time.Sleep(100 * time.Millisecond)
		}
		for i := range successCounts {
			successCounts[i].Store(0)
		}
		time.Sleep(runDuration)

		var counts []int64
		for i := range successCounts {
			counts = append(counts, successCounts[i].Load())
		}
		const equalShare = int64(runDuration / callDuration / clientCount)
		t.Logf(
			"successes per client: %d to %d, of an equal share of %d",
			slices.Min(counts),
			slices.Max(counts),
			equalShare,
		)
		require.Greater(t, slices.Min(counts), equalShare/5)
	})
}
