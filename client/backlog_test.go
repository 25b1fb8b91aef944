package client

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestClient_RepeatsNoCallWhileItsOwnReadingIsTheBacklog(t *testing.T) {
	const callCount = 3 * maxAccountWindow
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		region.updateState(func() { region.reachesLeaders = true })
		c, account := connectAndWrite(t, region, Config{})
		var calls sync.WaitGroup
		for range callCount {
			calls.Add(1)
			c.Start(newPut(account).Envelope(), MaxCommitTimeout, func(_ *cellindexv1.Response, err error) {
				defer calls.Done()
				assert.NoError(t, err)
				time.Sleep(500 * time.Microsecond)
			})
			time.Sleep(20 * time.Microsecond)
		}
		calls.Wait()
		require.Equal(t, callCount, len(region.takeAttempts()))
	})
}
