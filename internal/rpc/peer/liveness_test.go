package peer

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/rpc/transport"
)

func TestCheckStoppedTellsAPausedProcessFromADeadOne(t *testing.T) {
	pool := transport.NewPool(transport.Dialer{})
	defer pool.Close()
	// Like a paused process, the test never accepts a connection.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	nodes := []*cellindexv1.RoutingNode{{Name: "paused-node", Address: listener.Addr().String()}}
	require.ErrorContains(t, CheckStopped(t.Context(), pool, nodes), "it is paused")

	require.NoError(t, listener.Close())
	require.NoError(t, CheckStopped(t.Context(), pool, nodes))
}

// operatorView answers like node-10 does to an operator's certificate.
type operatorView struct {
	peerpb.UnimplementedNodeServiceServer
	cellindexv1.UnimplementedStatusServiceServer
}

func (operatorView) GetNodeReport(context.Context, *peerpb.GetNodeReportRequest) (*peerpb.NodeReport, error) {
	return nil, status.Error(codes.PermissionDenied, "the role is operator, expected node")
}

func (operatorView) GetStatus(context.Context, *cellindexv1.GetStatusRequest) (*cellindexv1.RegionStatus, error) {
	return &cellindexv1.RegionStatus{Observer: "node-10"}, nil
}

func TestCheckStoppedTellsANodeFromAnotherAtItsAddress(t *testing.T) {
	pool := transport.NewPool(transport.Dialer{})
	defer pool.Close()
	server, err := transport.Listen(transport.ServerConfig{Address: "127.0.0.1:0"})
	require.NoError(t, err)
	defer server.Stop()
	peerpb.RegisterNodeServiceServer(server.GRPC(), operatorView{})
	cellindexv1.RegisterStatusServiceServer(server.GRPC(), operatorView{})
	server.Serve()

	nodes := []*cellindexv1.RoutingNode{{Name: "node-9", Address: server.Address()}}
	require.NoError(t, CheckStopped(t.Context(), pool, nodes))
	nodes[0].Name = "node-10"
	require.ErrorContains(t, CheckStopped(t.Context(), pool, nodes), "node-10 answers")
}
