package mapstore

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/rpc/transport/transporttest"
)

func TestForeignNodeIsForgottenOnceTheOwnRegionAnswersAtItsAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, store := transporttest.NewNetwork(), Open(Config{})
		pool := transport.NewPool(transport.Dialer{Network: network})
		defer pool.Close()
		regions := twoRegions("NO.")
		regions.startNodes(t, network)
		require.NoError(t, store.Set(regions.buildMap(t, "new")))
		store.updateForeignNodes(func(regionIDs foreignRegionIDs) {
			regionIDs["0"], regionIDs["1"], regionIDs["2"], regionIDs["removed"] = "old", "old", "old", "old"
		})
		go store.RunForeignNodeChecks(t.Context(), pool)
		time.Sleep(3 * foreignNodeCheckInterval)
		require.Equal(t, foreignRegionIDs{"1": "old", "2": "old"}, store.listForeignNodes())
	})
}
