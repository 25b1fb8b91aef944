package client_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/control/bootstrap"
	"github.com/vokara/cellindex/internal/node"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/storage/faultfs"
)

// regionVariable makes the test binary run serveRegion.
const regionVariable = "CELLINDEX_TEST_SERVE_REGION"

// TestMain starts a region for the examples. That gets its own process, because -cpu 1 removes the
// Go processors on which its event loops wait, and they would then hold the one that the tests need.
func TestMain(m *testing.M) {
	if os.Getenv(regionVariable) != "" {
		serveRegion()
		return
	}
	executable, err := os.Executable()
	exitOnError(err)
	region := exec.Command(executable)
	region.Env, region.Stderr = append(os.Environ(), regionVariable+"=1"), os.Stderr
	input, err := region.StdinPipe()
	exitOnError(err)
	output, err := region.StdoutPipe()
	exitOnError(err)
	exitOnError(region.Start())
	var endpoints string
	_, err = fmt.Fscanln(output, &endpoints)
	exitOnError(err)
	exitOnError(os.Setenv("CELLINDEX_ENDPOINTS", endpoints))
	m.Run()
	exitOnError(input.Close())
	exitOnError(region.Wait())
}

// serveRegion prints the endpoints of a region of one cell, and runs it until the standard input ends.
func serveRegion() {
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
	fmt.Println(strings.Join(addresses, ","))
	_, err = io.Copy(io.Discard, os.Stdin)
	exitOnError(err)
}
