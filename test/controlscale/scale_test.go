//go:build long && linux

// Package controlscale checks that a control cell on small machines can manage a full region.
package controlscale

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/control/placement"
	"github.com/vokara/cellindex/internal/rpc/peer"
	"github.com/vokara/cellindex/internal/testing/devcluster/devtest"
)

const (
	nodeCount    = 1000
	rackCount    = 25
	cellCount    = 8192
	copyDuration = 5 * time.Second
)

func TestMain(m *testing.M) { devtest.Main(m) }

func TestControlCellManagesFullRegion(t *testing.T) {
	r := newRegion(t)
	nodes := r.addDataNodes(nodeCount)
	var regionID string
	r.measurePhase("init", func() { regionID = r.initialize() })
	r.startHeartbeats(regionID, nodes...)
	r.measurePhase("first heartbeats", func() { time.Sleep(10 * time.Second) })
	r.measurePhase("idle", func() { time.Sleep(30 * time.Second) })

	r.stopAll()
	require.NoError(t, r.StartNodes(nodes...))
	for _, node := range r.controlNodes {
		r.startControlNode(node)
	}
	r.measurePhase("reconnect after power loss", func() {
		r.startHeartbeats(regionID, nodes...)
		// A rack shares a cell with nearly every node, so this needs their reports.
		r.waitUntil("a rack may be stopped", func() bool {
			_, err := r.runCLI("maintenance", "begin", "--rack", "rack-5", "--dry-run")
			return err == nil
		})
	})
	require.Zero(t, r.Statistics().CopyCount)

	r.measurePhase("plan maintenance", func() { r.requireCLI("maintenance", "plan") })
	rand.New(rand.NewPCG(1, 0)).Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	leaving := nodes[:nodeCount*3/10]
	r.measurePhase("refuse to stop 30%", func() {
		output, err := r.runCLI(append([]string{"maintenance", "begin"}, leaving...)...)
		require.EqualError(t, err, "exit status 3")
		require.Contains(t, output, "would be left without a majority")
	})
	r.measurePhase("drain 30%", func() { r.requireCLI(append([]string{"node", "drain"}, leaving...)...) })
	r.requirePlacementWithout(leaving)
	r.measurePhase("remove 30% and distribute the map", func() {
		r.requireCLI(append([]string{"node", "remove"}, leaving...)...)
		r.waitForNewestMap(nodes[len(leaving):])
	})

	added := r.addDataNodes(len(leaving))
	r.measurePhase("join of 30% at once", func() {
		r.registerConcurrently(added)
		r.waitForNewestMap(added)
	})
}

func (r *region) initialize() (regionID string) {
	var addresses []string
	for _, node := range r.machines {
		addresses = append(addresses, node.Address)
	}
	slices.SortFunc(addresses, r.compareControlFirst)
	r.requireCLI("init", "--cells", strconv.Itoa(cellCount), "--endpoints", strings.Join(addresses, ","))
	return r.fetchReport(r.controlNodes[0]).RegionId
}

// compareControlFirst orders addresses so that a command's first endpoints are real nodes.
func (r *region) compareControlFirst(a, b string) int {
	findIndex := func(address string) int {
		return slices.IndexFunc(r.controlNodes, func(node *machine) bool { return node.Address == address })
	}
	return findIndex(b) - findIndex(a)
}

// measurePhase logs the cost of run for the busiest control node.
func (r *region) measurePhase(name string, run func()) {
	startCPUSeconds := map[string]float64{}
	for _, node := range r.controlNodes {
		startCPUSeconds[node.Name] = r.fetchReport(node).Process.CpuSeconds
	}
	startTime, before := time.Now(), r.Statistics()
	run()
	seconds, after := time.Since(startTime).Seconds(), r.Statistics()
	var cpuSeconds float64
	var peakMemoryKiB int
	for _, node := range r.controlNodes {
		cpuSeconds = max(cpuSeconds, r.fetchReport(node).Process.CpuSeconds-startCPUSeconds[node.Name])
		peakMemoryKiB = max(peakMemoryKiB, r.readPeakMemoryKiB(node))
	}
	r.t.Logf(
		"%s: %.1f s, %.2f cores, peak memory %d MiB, %d reports of %d MiB, "+
			"%d KiB of maps pushed (%d full), %d copies, %d leader transfers",
		name,
		seconds,
		cpuSeconds/seconds,
		peakMemoryKiB>>10,
		after.ReportCount-before.ReportCount,
		(after.ReportBytes-before.ReportBytes)>>20,
		(after.MapBytes-before.MapBytes)>>10,
		after.FullMapCount-before.FullMapCount,
		after.CopyCount-before.CopyCount,
		after.TransferCount-before.TransferCount,
	)
}

// readPeakMemoryKiB avoids the node's report, because getrusage includes the
// memory that this process had when it started the node.
func (r *region) readPeakMemoryKiB(node *machine) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.pid))
	require.NoError(r.t, err)
	_, value, _ := strings.Cut(string(status), "VmHWM:")
	sizeKiB, err := strconv.Atoi(strings.Fields(value)[0])
	require.NoError(r.t, err)
	return sizeKiB
}

func (r *region) requirePlacementWithout(drained []string) {
	var cells []placement.CellPlacement
	for _, cell := range r.ListCells() {
		placed := placement.CellPlacement{ID: routing.CellID(cell.CellId)}
		racks := map[string]bool{}
		for _, member := range cell.Members {
			require.False(r.t, slices.Contains(drained, member.Node), "%s is still on %s", placed.ID, member.Node)
			placed.Nodes, racks[member.Rack] = append(placed.Nodes, member.Node), true
		}
		require.Len(r.t, racks, 3)
		cells = append(cells, placed)
	}
	require.Equal(r.t, 1, placement.FindMaxOverlap(cells))
}

func (r *region) waitForNewestMap(nodes []string) {
	for _, controlNode := range r.controlNodes {
		expected := routing.ParseVersion(r.fetchReport(controlNode).RoutingMapVersion)
		r.waitUntil("every node has map "+expected.String(), func() bool {
			return !slices.ContainsFunc(
				nodes, func(name string) bool { return r.DescribeNode(name).MapVersion.Compare(expected) < 0 },
			)
		})
	}
}

func (r *region) registerConcurrently(nodes []string) {
	ctx, cancel := context.WithTimeout(r.t.Context(), devtest.Timeout)
	defer cancel()
	target := peer.Target{AttemptTimeout: devtest.Timeout}
	for _, node := range r.controlNodes {
		target.Nodes = append(target.Nodes, node.Node)
	}
	var calls errgroup.Group
	for _, name := range nodes {
		request := &peerpb.RegisterNodeRequest{
			IsNew: true,
			Node:  &cellindexv1.RoutingNode{Name: name, Rack: r.machines[name].Rack, Address: r.machines[name].Address},
		}
		calls.Go(func() error {
			_, err := peer.CallLeader(ctx, peer.NewCaller(r.pool), target,
				func(ctx context.Context, connection *grpc.ClientConn) (*peerpb.RegisterNodeResponse, error) {
					return peerpb.NewControlServiceClient(connection).RegisterNode(ctx, request)
				},
			)
			return err
		})
	}
	require.NoError(r.t, calls.Wait())
}
