package control

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/celltest"
	"github.com/vokara/cellindex/internal/rpc/mapstore"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/rpc/transport/transporttest"
)

func TestNewNodeJoinsTheRegionOfMostSeedsOrThePinnedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := transporttest.NewNetwork()
		var addresses []string
		for i, regionID := range []string{"old", "new", "new"} {
			encoded, maps := celltest.NewRoutingMap(t).Proto(), mapstore.Open(mapstore.Config{})
			encoded.RegionId = regionID
			require.NoError(t, maps.Set(routing.MustParseMap(encoded)))
			addresses = append(addresses, fmt.Sprint("seed-", i))
			server, err := transport.Listen(transport.ServerConfig{Network: network, Address: addresses[i]})
			require.NoError(t, err)
			defer server.Stop()
			cellindexv1.RegisterRoutingServiceServer(server.GRPC(), maps)
			server.Serve()
		}
		controller := &Controller{config: Config{Pool: transport.NewPool(transport.Dialer{Network: network})}}
		defer controller.config.Pool.Close()
		for pinnedID, expectedID := range map[string]string{"": "new", "old": "old"} {
			fetched, err := controller.fetchNewerMap(t.Context(), nil, Seeds{Addresses: addresses, RegionID: pinnedID})
			require.NoError(t, err)
			require.Equal(t, expectedID, fetched.RegionID())
		}
	})
}
