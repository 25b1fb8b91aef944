package client_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/control/bootstrap"
	"github.com/vokara/cellindex/internal/node"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/storage/faultfs"
)

// TestMain runs a region of one cell in this process, for the examples.
func TestMain(m *testing.M) {
	const nodeCount = 3
	var addresses []string
	for i := range nodeCount {
		started, err := node.Start(node.Config{
			Name:          fmt.Sprintf("node-%d", i),
			Rack:          fmt.Sprintf("rack-%d", i),
			ListenAddress: "127.0.0.1:0",
			DataDirectory: "data",
			FS:            faultfs.New(0),
			Logger:        slog.New(slog.DiscardHandler),
		})
		exitOnError(err)
		defer started.Close()
		addresses = append(addresses, started.Address())
	}
	initializer := bootstrap.Service{Pool: transport.NewPool(transport.Dialer{})}
	defer initializer.Pool.Close()
	_, err := initializer.InitializeRegion(context.Background(), &cellindexv1.InitializeRegionRequest{
		Addresses:                     addresses,
		CellCount:                     1,
		ReplicaCount:                  nodeCount,
		ShardsPerAccount:              1,
		GarbageGracePeriodNanoseconds: int64(time.Hour),
	})
	exitOnError(err)
	exitOnError(os.Setenv("CELLINDEX_ENDPOINTS", strings.Join(addresses, ",")))
	m.Run()
}
