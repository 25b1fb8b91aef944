//go:build long && linux

package controlscale

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"net"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/control"
	"github.com/vokara/cellindex/internal/node"
	"github.com/vokara/cellindex/internal/node/resources"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/testing/faultnet"
)

var largeCellCount = flag.Int("cells", 2048, "Cells of the larger region in TestNodeCostIsIndependentOfRegionSize")

const (
	// smallCellCount is enough for each replica of a node to have peers of its own.
	smallCellCount     = 1024
	simulatedRackCount = 12
	// measurementDuration begins after settleDuration. Both are simulated, and end before the repair delay.
	settleDuration, measurementDuration = 10 * time.Second, 5 * time.Second
	maxCostRatio                        = 1.25
)

// The simulation runs the production code of every node. Its CPU time includes the simulated clock and
// network, whose cost does depend on the region's size, so only the counts are asserted.
func TestNodeCostIsIndependentOfRegionSize(t *testing.T) {
	small, large := measureRegion(t, smallCellCount), measureRegion(t, *largeCellCount)
	for i, expected := range small {
		require.LessOrEqual(t, large[i].writeRate, maxCostRatio*expected.writeRate, "writes/s: %s", expected.phase)
		require.LessOrEqual(t, large[i].byteRate, maxCostRatio*expected.byteRate, "bytes/s: %s", expected.phase)
		require.LessOrEqual(t, large[i].dialRate, maxCostRatio*expected.dialRate+1, "dials/s: %s", expected.phase)
	}
}

// nodeCost has the means of the running data nodes, per simulated second.
type nodeCost struct {
	phase                         string
	writeRate, byteRate, dialRate float64
}

type simulatedNode struct {
	*node.Node
	rack    string
	network *countingNetwork
}

func measureRegion(t *testing.T, cellCount int) (costs []nodeCost) {
	synctest.Test(t, func(t *testing.T) {
		network := faultnet.New(1, 0) // Without latency, events coincide and run on several cores.
		nodes := startSimulatedNodes(t, network, cellCount)
		startTime, startCPUTime := time.Now(), resources.GetProcessUsage().CPUTime
		initializeSimulatedRegion(t, network, nodes, cellCount)
		t.Logf("%d cells on %d nodes: init takes %v, and %v of CPU per cell",
			cellCount, len(nodes), time.Since(startTime),
			(resources.GetProcessUsage().CPUTime-startCPUTime)/time.Duration(cellCount))

		costs = append(costs, measureNodeCost(t, "idle", nodes[control.MinReplicaCount:]))
		isInLostRack := func(n simulatedNode) bool { return n.rack == nodes[0].rack }
		for _, n := range nodes {
			if isInLostRack(n) {
				n.network.Close()
				require.NoError(t, n.Close())
			}
		}
		survivors := slices.DeleteFunc(slices.Clone(nodes[control.MinReplicaCount:]), isInLostRack)
		costs = append(costs, measureNodeCost(t, "one rack down", survivors))
	})
	return costs
}

// startSimulatedNodes returns the control-only nodes first. A data node gets as many replicas as in a full region.
func startSimulatedNodes(t *testing.T, network *faultnet.Network, simulatedCellCount int) (nodes []simulatedNode) {
	formatName := func(index int) string { return fmt.Sprint("node-", index) }
	for i := range control.MinReplicaCount + simulatedCellCount*nodeCount/cellCount {
		added := simulatedNode{
			rack:    fmt.Sprint("rack-", i%simulatedRackCount),
			network: &countingNetwork{Endpoint: network.NewEndpoint(formatName(i))},
		}
		var err error
		added.Node, err = node.Start(node.Config{
			Name:          formatName(i),
			Rack:          added.rack,
			ListenAddress: formatName(i) + ":7001",
			JoinAddresses: []string{formatName(0) + ":7001", formatName(1) + ":7001", formatName(2) + ":7001"},
			ControlOnly:   i < control.MinReplicaCount,
			DataDirectory: "/data",
			Logger:        slog.New(slog.DiscardHandler),
			AuditOutput:   io.Discard,
			FS:            vfs.NewMem(),
			Network:       added.network,
		})
		require.NoError(t, err)
		nodes = append(nodes, added)
	}
	t.Cleanup(func() {
		for _, n := range nodes {
			n.network.Close()
		}
		for _, n := range nodes {
			require.NoError(t, n.Close())
		}
	})
	return nodes
}

// initializeSimulatedRegion returns once every cell serves.
func initializeSimulatedRegion(t *testing.T, network *faultnet.Network, nodes []simulatedNode, cellCount int) {
	endpoint := network.NewEndpoint("operator")
	defer endpoint.Close()
	pool := transport.NewPool(transport.Dialer{Network: endpoint})
	defer pool.Close()
	connection, err := pool.Get(nodes[0].Address())
	require.NoError(t, err)
	request := &cellindexv1.InitializeRegionRequest{CellCount: uint32(cellCount), ReplicaCount: 3, ShardsPerAccount: 2}
	for _, n := range nodes {
		request.Addresses = append(request.Addresses, n.Address())
	}
	_, err = cellindexv1.NewBootstrapServiceClient(connection).InitializeRegion(t.Context(), request)
	require.NoError(t, err)
	service := cellindexv1.NewStatusServiceClient(connection)
	require.Eventually(t, func() bool {
		status, err := service.GetStatus(t.Context(), &cellindexv1.GetStatusRequest{})
		return err == nil && len(status.Cells) == cellCount &&
			!slices.ContainsFunc(status.Cells, func(cell *cellindexv1.CellStatus) bool { return !cell.Serving })
	}, time.Minute, time.Second)
}

func measureNodeCost(t *testing.T, phase string, nodes []simulatedNode) nodeCost {
	time.Sleep(settleDuration)
	for _, n := range nodes {
		n.network.resetCounts()
	}
	startCPUTime := resources.GetProcessUsage().CPUTime
	time.Sleep(measurementDuration)
	nodeSeconds := float64(len(nodes)) * measurementDuration.Seconds()
	coreCount := (resources.GetProcessUsage().CPUTime - startCPUTime).Seconds() / nodeSeconds
	cost, maxWriteCount := nodeCost{phase: phase}, int64(0)
	for _, n := range nodes {
		cost.writeRate += float64(n.network.writeCount.Load()) / nodeSeconds
		cost.byteRate += float64(n.network.byteCount.Load()) / nodeSeconds
		cost.dialRate += float64(n.network.dialCount.Load()) / nodeSeconds
		maxWriteCount = max(maxWriteCount, n.network.writeCount.Load())
	}
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	t.Logf("%s, per node: %.0f writes/s (at most %.0f), %.0f bytes/s, %.1f dials/s, "+
		"%d goroutines, %d KiB of heap, %.4f cores",
		phase, cost.writeRate, float64(maxWriteCount)/measurementDuration.Seconds(), cost.byteRate, cost.dialRate,
		runtime.NumGoroutine()/len(nodes), int(memory.HeapAlloc>>10)/len(nodes), coreCount)
	return cost
}

// countingNetwork counts the dials of one node, and the writes to its connections.
type countingNetwork struct {
	*faultnet.Endpoint
	dialCount, writeCount, byteCount atomic.Int64
}

func (n *countingNetwork) resetCounts() {
	n.dialCount.Store(0)
	n.writeCount.Store(0)
	n.byteCount.Store(0)
}

func (n *countingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	n.dialCount.Add(1)
	return n.wrapConnection(n.Endpoint.Dial(ctx, address))
}

func (n *countingNetwork) Listen(address string) (net.Listener, error) {
	listener, err := n.Endpoint.Listen(address)
	return countingListener{listener, n}, err
}

func (n *countingNetwork) wrapConnection(connection net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return countingConnection{connection, n}, nil
}

type countingListener struct {
	net.Listener
	network *countingNetwork
}

func (l countingListener) Accept() (net.Conn, error) {
	return l.network.wrapConnection(l.Listener.Accept())
}

type countingConnection struct {
	net.Conn
	network *countingNetwork
}

func (c countingConnection) Write(data []byte) (int, error) {
	c.network.writeCount.Add(1)
	c.network.byteCount.Add(int64(len(data)))
	return c.Conn.Write(data)
}
