package cli

import (
	"context"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// zonelessControlLeader ignores NodeSelector.Zones, as a node of protocol version 4 does.
type zonelessControlLeader struct {
	cellindexv1.UnimplementedRoutingServiceServer
	cellindexv1.UnimplementedAdminServiceServer

	routingMap     *cellindexv1.RoutingMap
	operationCount atomic.Int32
}

func (l *zonelessControlLeader) GetRoutingMap(
	context.Context, *cellindexv1.GetRoutingMapRequest,
) (*cellindexv1.RoutingMapUpdate, error) {
	return &cellindexv1.RoutingMapUpdate{Full: l.routingMap}, nil
}

func (*zonelessControlLeader) ListOperations(
	context.Context, *cellindexv1.ListOperationsRequest,
) (*cellindexv1.ListOperationsResponse, error) {
	return &cellindexv1.ListOperationsResponse{}, nil
}

func (l *zonelessControlLeader) StartOperation(
	context.Context, *cellindexv1.StartOperationRequest,
) (*cellindexv1.Operation, error) {
	l.operationCount.Add(1)
	return nil, context.Canceled
}

func TestZoneIsNotSentToARegionThatWouldIgnoreIt(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	leader, server := &zonelessControlLeader{routingMap: newRegionMap(t, "test").Proto()}, grpc.NewServer()
	leader.routingMap.Nodes[0].Address = listener.Addr().String()
	for _, cell := range leader.routingMap.Cells {
		cell.Nodes = cell.Nodes[:1]
	}
	cellindexv1.RegisterRoutingServiceServer(server, leader)
	cellindexv1.RegisterAdminServiceServer(server, leader)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	var message strings.Builder
	arguments := []string{"maintenance", "begin", "node-1", "--zone", "a", "--endpoints", listener.Addr().String()}
	require.NotEqualValues(t, exitSuccess, Run(t.Context(), arguments, io.Discard, &message))
	require.Zero(t, leader.operationCount.Load())
	require.Contains(t, message.String(), "the region has no zones")
}
