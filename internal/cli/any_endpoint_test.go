package cli

import (
	"context"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/requestlimit"
	"github.com/vokara/cellindex/internal/rpc/security"
)

// auditedNode has the interceptors of a node. Its audit log blocks until the test receives from auditLines.
type auditedNode struct {
	cellindexv1.UnimplementedRoutingServiceServer
	cellindexv1.UnimplementedBackupServiceServer

	ctx         context.Context
	address     string
	probeDelay  time.Duration
	routingMap  *cellindexv1.RoutingMap
	auditLines  chan string
	updateCount atomic.Int32
}

func startAuditedNode(t *testing.T, probeDelay time.Duration, bufferedLineCount int) *auditedNode {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	node := &auditedNode{
		ctx: t.Context(), address: listener.Addr().String(), probeDelay: probeDelay,
		auditLines: make(chan string, bufferedLineCount), routingMap: newRegionMap(t, "test").Proto(),
	}
	options := security.ServerOptions(security.NewAuditLog(node))
	server := requestlimit.NewGRPCServer(insecure.NewCredentials(), options...)
	cellindexv1.RegisterRoutingServiceServer(server, node)
	cellindexv1.RegisterBackupServiceServer(server, node)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return node
}

func (n *auditedNode) Write(line []byte) (int, error) {
	select {
	case n.auditLines <- string(line):
	case <-n.ctx.Done():
	}
	return len(line), nil
}

func (n *auditedNode) GetRoutingMap(
	context.Context, *cellindexv1.GetRoutingMapRequest,
) (*cellindexv1.RoutingMapUpdate, error) {
	time.Sleep(n.probeDelay)
	return &cellindexv1.RoutingMapUpdate{Full: n.routingMap}, nil
}

func (n *auditedNode) UpdateRetention(
	context.Context, *cellindexv1.UpdateRetentionRequest,
) (*cellindexv1.UpdateRetentionResponse, error) {
	n.updateCount.Add(1)
	return &cellindexv1.UpdateRetentionResponse{Settings: &cellindexv1.RetentionSettings{GarbagePaused: true}}, nil
}

func TestCommandLeavesANodeWhoseAuditLogIsStalled(t *testing.T) {
	stalled, healthy := startAuditedNode(t, 0, 0), startAuditedNode(t, 300*time.Millisecond, 2)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	arguments := []string{"garbage", "pause", "--endpoints", stalled.address + "," + healthy.address}
	require.EqualValues(t, exitSuccess, Run(ctx, arguments, io.Discard, t.Output()))
	require.Zero(t, stalled.updateCount.Load())
	require.EqualValues(t, 1, healthy.updateCount.Load())
}

func TestCallThatIsRefusedBeforeItsDecodingIsAudited(t *testing.T) {
	node := startAuditedNode(t, 0, 2)
	connection, err := grpc.NewClient(node.address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	request := &cellindexv1.RestoreBucketRequest{Bucket: strings.Repeat("b", 17<<20)}
	_, err = cellindexv1.NewBackupServiceClient(connection).RestoreBucket(t.Context(), request)
	require.ErrorContains(t, err, "expected at most")
	require.Len(t, node.auditLines, 2)
	require.Contains(t, <-node.auditLines, "RestoreBucket")
	require.Contains(t, <-node.auditLines, "InvalidArgument")
}
