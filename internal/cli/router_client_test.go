package cli

import (
	"log/slog"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/celltest"
	"github.com/vokara/cellindex/internal/rpc/mapstore"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/rpc/transport/transporttest"
)

func newRegionMap(t *testing.T, regionID string) *routing.Map {
	encoded := celltest.NewRoutingMap(t).Proto()
	encoded.RegionId = regionID
	return routing.MustParseMap(encoded)
}

func serveRegionMap(t *testing.T, network transport.Network, address, regionID string) (stop func()) {
	maps := mapstore.Open(mapstore.Config{})
	require.NoError(t, maps.Set(newRegionMap(t, regionID)))
	server, err := transport.Listen(transport.ServerConfig{Network: network, Address: address})
	require.NoError(t, err)
	cellindexv1.RegisterRoutingServiceServer(server.GRPC(), maps)
	server.Serve()
	return server.Stop
}

// After a power loss, a node of an earlier region can be the first to return.
func TestRouterThatStartedFromAMinorityYieldsOnlyToAMajority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := transporttest.NewNetwork()
		stopFirst := serveRegionMap(t, network, "a", "first")
		region := startRouterClient(t.Context(), client.Config{
			Endpoints: []string{"a", "b", "c"}, Network: network, Logger: slog.New(slog.DiscardHandler),
		})
		defer region.close()
		stopFirst()

		for _, step := range []struct{ address, expectedRegion string }{{"b", "first"}, {"c", "second"}} {
			defer serveRegionMap(t, network, step.address, "second")()
			time.Sleep(2 * maxRegionCheckInterval)
			require.Equal(t, step.expectedRegion, region.current.Load().Map().RegionId)
		}
	})
}

func TestRouterLeavesItsCachedRegionOnlyUntilANodeConfirmsIt(t *testing.T) {
	for isConfirmed, expectedRegion := range map[bool]string{false: "restored", true: "cached"} {
		synctest.Test(t, func(t *testing.T) {
			network, path := transporttest.NewNetwork(), filepath.Join(t.TempDir(), "map")
			serveMapForAMinute := func(regionID string) {
				defer serveRegionMap(t, network, "endpoint", regionID)()
				time.Sleep(time.Minute)
			}
			require.NoError(t, mapstore.WriteMap(mapstore.LocalFile(path), newRegionMap(t, "cached")))
			region := startRouterClient(t.Context(), client.Config{
				Endpoints: []string{"endpoint"}, Network: network, MapCacheFile: path,
				Logger: slog.New(slog.DiscardHandler),
			})
			defer region.close()

			if isConfirmed {
				serveMapForAMinute("cached")
			}
			serveMapForAMinute("restored")
			require.Equal(t, expectedRegion, region.current.Load().Map().RegionId)
		})
	}
}

func TestRouterKeepsItsCacheIfANodeOfAnotherRegionReturnsFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, path := transporttest.NewNetwork(), filepath.Join(t.TempDir(), "map")
		require.NoError(t, mapstore.WriteMap(mapstore.LocalFile(path), newRegionMap(t, "cached")))
		region := startRouterClient(t.Context(), client.Config{
			Endpoints: []string{"a", "b", "c"}, Network: network, MapCacheFile: path,
			Logger: slog.New(slog.DiscardHandler),
		})
		defer region.close()

		defer serveRegionMap(t, network, "a", "earlier")()
		time.Sleep(time.Minute)
		require.Equal(t, "cached", region.current.Load().Map().RegionId)
		require.Equal(t, "cached", mapstore.Open(mapstore.Config{File: mapstore.LocalFile(path)}).Current().RegionID())
	})
}
