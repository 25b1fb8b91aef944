package bootstrap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/mapstore"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/rpc/transport/transporttest"
)

// fakeNode records the replicas that it is told to create.
type fakeNode struct {
	peerpb.UnimplementedNodeServiceServer
	maps   *mapstore.Store
	server *transport.Server

	mutex    sync.Mutex
	report   *peerpb.NodeReport
	replicas map[uint32]*peerpb.BootstrapReplicaRequest
	failure  error
}

func (n *fakeNode) GetNodeReport(context.Context, *peerpb.GetNodeReportRequest) (*peerpb.NodeReport, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if routingMap := n.maps.Current(); routingMap != nil {
		n.report.RoutingMapVersion = routingMap.Version().Proto()
	}
	return n.report.CloneVT(), nil
}

func (n *fakeNode) PushRoutingMap(
	_ context.Context, update *cellindexv1.RoutingMapUpdate,
) (*peerpb.PushRoutingMapResponse, error) {
	return &peerpb.PushRoutingMapResponse{}, n.maps.Apply(update)
}

func (n *fakeNode) BootstrapReplica(
	_ context.Context, request *peerpb.BootstrapReplicaRequest,
) (*peerpb.BootstrapReplicaResponse, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.failure == nil && n.replicas[request.Cell.CellId] == nil {
		n.report.RegionId, n.replicas[request.Cell.CellId] = request.RegionId, request
		n.report.InitialPlacement = cmp.Or(request.InitialPlacement, n.report.InitialPlacement)
		request.InitialPlacement = nil // It belongs to the node, and not to this replica.
	}
	return &peerpb.BootstrapReplicaResponse{}, n.failure
}

type testRegion struct {
	t       *testing.T
	network *transporttest.Network
	nodes   [3]*fakeNode
}

func runInRegion(t *testing.T, test func(*testing.T, *testRegion)) {
	synctest.Test(t, func(t *testing.T) {
		region := &testRegion{t: t, network: transporttest.NewNetwork()}
		for i := range region.nodes {
			region.startEmptyNode(i, nil)
		}
		test(t, region)
	})
}

func (r *testRegion) startEmptyNode(index int, failure error) {
	if previous := r.nodes[index]; previous != nil {
		previous.server.Stop()
	}
	name := fmt.Sprint("node-", index)
	server, err := transport.Listen(transport.ServerConfig{Network: r.network, Address: name})
	require.NoError(r.t, err)
	r.t.Cleanup(server.Stop)
	r.nodes[index] = &fakeNode{
		maps:    mapstore.Open(mapstore.Config{}),
		server:  server,
		failure: failure,
		report: &peerpb.NodeReport{
			Name:    name,
			Rack:    name,
			Address: name,
		},
		replicas: map[uint32]*peerpb.BootstrapReplicaRequest{},
	}
	peerpb.RegisterNodeServiceServer(server.GRPC(), r.nodes[index])
	cellindexv1.RegisterRoutingServiceServer(server.GRPC(), r.nodes[index].maps)
	server.Serve()
}

func (r *testRegion) initializeRegion(cellCount uint32) (*cellindexv1.InitializeRegionResponse, error) {
	service := &Service{Pool: transport.NewPool(transport.Dialer{Network: r.network})}
	defer synctest.Wait()
	defer service.Pool.Close()
	return service.InitializeRegion(r.t.Context(), &cellindexv1.InitializeRegionRequest{
		Addresses: []string{"node-2", "node-0", "node-1"}, CellCount: cellCount, ReplicaCount: 3, ShardsPerAccount: 2,
	})
}

func TestInterruptedCallResumesWithIdenticalReplicas(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *testRegion) {
		r.startEmptyNode(2, errors.New("disk failed"))
		_, err := r.initializeRegion(4)
		require.ErrorContains(t, err, "disk failed")
		require.Nil(t, r.nodes[0].maps.Current(), "no client may write before every replica exists")
		require.Len(t, r.nodes[0].report.InitialPlacement.GetCells(), 5)

		r.startEmptyNode(2, nil)
		_, err = r.initializeRegion(5)
		require.ErrorContains(t, err, "an interrupted init with other nodes or parameters has used node-0")

		response, err := r.initializeRegion(4)
		require.NoError(t, err)
		require.True(t, response.Created)
		require.Len(t, r.nodes[0].replicas, 5)
		for cell, expected := range r.nodes[0].replicas {
			require.True(t, expected.EqualVT(r.nodes[2].replicas[cell]), "cell %d", cell)
		}
	})
}

func TestResumedPlanKeepsItsPlacementAfterANodeIsResized(t *testing.T) {
	request := &cellindexv1.InitializeRegionRequest{CellCount: 16, ReplicaCount: 3, ShardsPerAccount: 2}
	nodes := newSmallNodes(9, 3)
	first, err := planRegion(request, nodes)
	require.NoError(t, err)
	nodes[0].RegionId, nodes[1].Machine.CoreCount = first.routingMap.RegionID(), 16
	_, err = planRegion(request, nodes)
	require.ErrorContains(t, err, "an interrupted init with other nodes or parameters")

	nodes[0].InitialPlacement = encodePlacement(first.routingMap)
	second, err := planRegion(request, nodes)
	require.NoError(t, err)
	require.Equal(t, first.routingMap.Cells(), second.routingMap.Cells())
}

func TestRepeatedCallCreatesNoReplicaOnAWipedNode(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *testRegion) {
		first, err := r.initializeRegion(4)
		require.NoError(t, err)

		r.startEmptyNode(0, nil)
		second, err := r.initializeRegion(4)
		require.NoError(t, err)
		require.False(t, second.Created)
		require.Empty(t, r.nodes[0].replicas)
		require.Equal(t, first.RegionId, r.nodes[0].maps.Current().RegionID())
	})
}

func TestUnreachableNodeStopsTheCallBeforeAnyChange(t *testing.T) {
	runInRegion(t, func(t *testing.T, r *testRegion) {
		r.nodes[1].server.Stop()
		_, err := r.initializeRegion(4)
		require.ErrorContains(t, err, "no node answers at node-1")
		require.Empty(t, r.nodes[0].replicas)
	})
}

func TestPlaceCellsKeepsDataOffControlOnlyNodes(t *testing.T) {
	var nodes []*peerpb.NodeReport
	for i, name := range []string{"a", "b", "c", "x", "y", "z"} {
		nodes = append(nodes, &peerpb.NodeReport{Name: name, Rack: fmt.Sprint(i % 3), ControlOnly: i >= 3})
	}
	cells, err := placeCells(nodes, 1, 3)
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"x", "y", "z"}, cells[routing.ControlCell].Nodes)
	require.ElementsMatch(t, []string{"a", "b", "c"}, cells[1].Nodes)

	_, err = placeCells(nodes[1:], 1, 3)
	require.ErrorContains(t, err, "on 2 data nodes, which must span at least 3 racks")
}

func newSmallNodes(nodeCount, rackCount int) (nodes []*peerpb.NodeReport) {
	for i := range nodeCount {
		name, machine := fmt.Sprint("node-", i), &peerpb.MachineReport{CoreCount: 1, MemoryBytes: 3800 << 20}
		rack := fmt.Sprint(i % rackCount)
		nodes = append(nodes, &peerpb.NodeReport{Name: name, Rack: rack, Address: name + ":1", Machine: machine})
	}
	return nodes
}

func TestPlaceCellsAdmitsTwentyFiveReplicasPerCoreWithoutOneRack(t *testing.T) {
	_, err := placeCells(newSmallNodes(44, 11), 48*25/3, 3)
	require.NoError(t, err)
	_, err = placeCells(newSmallNodes(9, 3), 6000, 3)
	require.ErrorContains(t, err, "suffice for 78 after the loss of a rack")
}

func TestControlCellHasAsManyVotersAsTheDataCells(t *testing.T) {
	nodes := newSmallNodes(9, 3)
	for _, node := range nodes[:3] {
		node.ControlOnly = true
	}
	cells, err := placeCells(nodes, 1, 5)
	require.NoError(t, err)
	require.Len(t, cells[routing.ControlCell].Nodes, 5)
	require.Subset(t, cells[routing.ControlCell].Nodes, []string{"node-0", "node-1", "node-2"})
}
