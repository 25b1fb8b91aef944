package client

import (
	"log/slog"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/mapstore"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

func TestClient_LeavesAStaleMapSourceWhileARouteFails(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		stale := mapstore.Open(mapstore.Config{})
		require.NoError(t, stale.Set(region.maps.Current()))
		server, err := transport.Listen(transport.ServerConfig{Network: region.network, Address: "partitioned"})
		require.NoError(t, err)
		defer server.Stop()
		cellindexv1.RegisterRoutingServiceServer(server.GRPC(), stale)
		server.Serve()
		c, err := New(t.Context(), Config{Endpoints: []string{"partitioned"}, Network: region.network})
		require.NoError(t, err)
		defer c.Close()

		account := region.findAccount(1)
		region.completeMove(account, 2)
		region.stopCell(1)
		requirePut(t, c, account, 1)
	})
}

func TestNew_ReplacesTheCachedMapOfAnotherRegion(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		encoded := region.maps.Current().Proto()
		encoded.RegionId, encoded.Version.Sequence = "lost-region", 1000
		foreign, err := routing.ParseMap(encoded)
		require.NoError(t, err)
		path := filepath.Join(t.TempDir(), "map")
		cache := mapstore.Config{File: mapstore.LocalFile(path)}
		require.NoError(t, mapstore.Open(cache).Set(foreign))

		c, _ := connectAndWrite(t, region, Config{MapCacheFile: path, Logger: slog.New(slog.DiscardHandler)})
		c.Close()
		require.Equal(t, "region-1", mapstore.Open(cache).Current().RegionID())
	})
}

// stalledFile writes once resumeSignal is closed.
type stalledFile struct {
	mapstore.LocalFile
	resumeSignal chan struct{}
}

func (f stalledFile) WriteContent(content []byte) error {
	<-f.resumeSignal
	return f.LocalFile.WriteContent(content)
}

func TestClient_PollsAndClosesWhileItsCacheFileIsStalled(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		file := stalledFile{mapstore.LocalFile(filepath.Join(t.TempDir(), "map")), make(chan struct{})}
		config := Config{Endpoints: []string{"node-1-1"}}.withDefaults()
		poller := newMapPoller(config, transport.Dialer{Network: region.network})
		poller.cacheFile = file
		require.NoError(t, poller.loadInitialMap(t.Context(), config, DefaultCallTimeout))
		for _, cell := range []CellID{1, 2} {
			region.completeMove(region.findAccount(cell), 3-cell)
			require.NoError(t, poller.refreshMap(t.Context()))
			require.Equal(t, region.maps.Current().Version(), poller.store.Current().Version())
		}
		poller.close()
		close(file.resumeSignal)
		synctest.Wait()
		saved := mapstore.Open(mapstore.Config{File: file}).Current()
		require.Equal(t, region.maps.Current().Version(), saved.Version())
	})
}
