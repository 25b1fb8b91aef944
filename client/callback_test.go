package client

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestClient_BoundsTheStackOfACallbackThatRepeatsARefusedCall(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		const callLimit, refusalCount = 10, 1000
		c, account := connectAndWrite(t, region, Config{MaxCallsPerCell: callLimit})
		region.updateState(func() { region.cells[1].nodes[0].silent = true })
		startPuts(c, account, callLimit)
		time.Sleep(time.Second)

		frames, frameCounts := make([]uintptr, 4*maxCallbackFrameCount), make(chan int, refusalCount)
		startedCount := 1
		var repeatCall Callback
		repeatCall = func(*cellindexv1.Response, error) {
			frameCounts <- runtime.Callers(0, frames)
			if startedCount < refusalCount {
				startedCount++
				c.Start(newGet(account).Envelope(), 0, repeatCall)
			}
		}
		c.Start(newGet(account).Envelope(), 0, repeatCall)
		for range refusalCount {
			require.Less(t, <-frameCounts, 2*maxCallbackFrameCount)
		}
	})
}
