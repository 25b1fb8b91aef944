package fence

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/base/atomicfile"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/rpc/transport/transporttest"
)

func TestRaiseCountsNoNodeThatFailsOrIsSilent(t *testing.T) {
	network := transporttest.NewNetwork()
	server, err := transport.Listen(transport.ServerConfig{Network: network, Address: "failing:1"})
	require.NoError(t, err)
	defer server.Stop()
	peerpb.RegisterNodeServiceServer(server.GRPC(), peerpb.UnimplementedNodeServiceServer{})
	server.Serve()
	pool := transport.NewPool(transport.Dialer{Network: network})
	defer pool.Close()

	nodes := []routing.Node{{Name: "failing", Address: "failing:1"}, {Name: "stopped", Address: "stopped:1"}}
	require.Empty(t, Open(Config{}).Raise(t.Context(), pool, "east", nodes, &peerpb.Fence{CellId: 1, Incarnation: 2}))
}

func TestFenceTakesEffectButIsNotDurableUntilItsFileIsWritten(t *testing.T) {
	fs := vfs.NewMem()
	file := atomicfile.ChecksummedFile{FS: fs, Path: "missing/fences"}
	config := Config{File: file, Logger: slog.New(slog.DiscardHandler)}
	store := Open(config)
	require.False(t, store.Merge(t.Context(), &peerpb.Fence{CellId: 1, Incarnation: 3}).IsDurable)
	require.EqualValues(t, 3, store.GetIncarnation(1))

	require.NoError(t, fs.MkdirAll("missing", 0o750))
	require.True(t, store.Merge(t.Context(), &peerpb.Fence{CellId: 1, Incarnation: 2}).IsDurable)
	require.EqualValues(t, 3, Open(config).GetIncarnation(1))
}
