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

func TestRouterLeavesItsCachedRegionOnlyUntilANodeConfirmsIt(t *testing.T) {
	for isConfirmed, expectedRegion := range map[bool]string{false: "restored", true: "cached"} {
		synctest.Test(t, func(t *testing.T) {
			network, path := transporttest.NewNetwork(), filepath.Join(t.TempDir(), "map")
			newMap := func(regionID string) *routing.Map {
				encoded := celltest.NewRoutingMap(t).Proto()
				encoded.RegionId = regionID
				return routing.MustParseMap(encoded)
			}
			serveMapForAMinute := func(regionID string) {
				maps := mapstore.Open(mapstore.Config{})
				require.NoError(t, maps.Set(newMap(regionID)))
				server, err := transport.Listen(transport.ServerConfig{Network: network, Address: "endpoint"})
				require.NoError(t, err)
				defer server.Stop()
				cellindexv1.RegisterRoutingServiceServer(server.GRPC(), maps)
				server.Serve()
				time.Sleep(time.Minute)
			}
			require.NoError(t, mapstore.WriteMap(mapstore.LocalFile(path), newMap("cached")))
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
