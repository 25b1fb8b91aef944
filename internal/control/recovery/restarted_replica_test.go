package recovery

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/routing/routingtest"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/control/status"
	"github.com/vokara/cellindex/internal/rpc/fence"
	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/rpc/transport/transporttest"
)

type fakeHost struct {
	peerpb.UnimplementedHostServiceServer
	replica *peerpb.ReplicaInspection
}

func (h fakeHost) InspectReplicas(context.Context, *peerpb.HostTarget) (*peerpb.InspectReplicasResponse, error) {
	return &peerpb.InspectReplicasResponse{Replicas: []*peerpb.ReplicaInspection{h.replica}}, nil
}

// fakeControl has granted no release limit.
type fakeControl struct {
	peerpb.UnimplementedControlServiceServer
}

func (fakeControl) CloseReleaseLimit(context.Context, *peerpb.CloseReleaseLimitRequest) (*peerpb.ReleaseRecord, error) {
	return &peerpb.ReleaseRecord{ControlEpoch: routing.FirstControlEpoch}, nil
}

// startRegion returns a region of two data cells, whose only node runs host.
func startRegion(t *testing.T, host peerpb.HostServiceServer) Region {
	nodes := []string{"node-1"}
	routingMap, err := routing.NewMap(routing.MapConfig{
		RegionID: "test",
		Version:  routing.Version{ControlEpoch: 1, Sequence: 1},
		Hasher:   routingtest.NewHasher(t, 1),
		Routes:   routing.InitialRoutes(1),
		Nodes:    []routing.Node{{Name: "node-1", Address: "node-1:1"}},
		Cells:    []routing.Cell{{ID: 0, Nodes: nodes}, {ID: 1, Nodes: nodes}, {ID: 2, Nodes: nodes}},
	})
	require.NoError(t, err)
	network, server := transporttest.NewNetwork(), grpc.NewServer()
	peerpb.RegisterHostServiceServer(server, host)
	control, isControl := host.(peerpb.ControlServiceServer)
	if !isControl {
		control = fakeControl{}
	}
	peerpb.RegisterControlServiceServer(server, control)
	if node, isNode := host.(peerpb.NodeServiceServer); isNode {
		peerpb.RegisterNodeServiceServer(server, node)
	}
	if maps, hasMaps := host.(cellindexv1.RoutingServiceServer); hasMaps {
		cellindexv1.RegisterRoutingServiceServer(server, maps)
	}
	listener, err := network.Listen("node-1:1")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	pool := transport.NewPool(transport.Dialer{Network: network})
	t.Cleanup(pool.Close)
	return Region{
		Pool: pool, Fences: fence.Open(fence.Config{}), Map: routingMap, Cells: status.ObserveCells(routingMap, nil),
		WallClock: time.Now,
	}
}

func TestRecoveryReadsAReplicaThatStartedAfterTheStatusReport(t *testing.T) {
	owner := &ownership.State{Cell: 2, Records: []ownership.Record{{Span: routing.FullSpan, Cell: 2, Epoch: 3}}}
	initialState, err := cell.InitialEffects(2, time.Hour)
	require.NoError(t, err)
	ownerEffects, err := cell.RecoveryEffects(ownership.Recovery{State: owner})
	require.NoError(t, err)
	state := slices.Concat(initialState, ownerEffects)

	manifest := &peerpb.ReplicaManifest{Cell: &peerpb.CellDescriptor{}}
	inspection := &peerpb.ReplicaInspection{Manifest: manifest, LastIndex: 9, State: state}
	region := startRegion(t, fakeHost{replica: inspection})
	restart := &Restart{
		region: region, state: sourceState{ReplicaState: newEmptyState(1)}, Summary: &cellindexv1.CellRecoveryPlan{},
	}
	require.NoError(t, restart.correctOwnership(t.Context()))
	require.Empty(t, restart.ownership.State.ListOwned(), "cell 2 also owns the span")
}
