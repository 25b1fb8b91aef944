package transport

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// blockingRoutingService answers a call once it has sent two values to steps.
type blockingRoutingService struct {
	cellindexv1.UnimplementedRoutingServiceServer
	steps chan bool
}

func (s blockingRoutingService) GetRoutingMap(
	ctx context.Context, _ *cellindexv1.GetRoutingMapRequest,
) (*cellindexv1.RoutingMapUpdate, error) {
	for range 2 {
		select {
		case s.steps <- true:
		case <-ctx.Done():
		}
	}
	return &cellindexv1.RoutingMapUpdate{}, nil
}

func TestServer_EvictsOnlyIdleClientsAtItsConnectionLimit(t *testing.T) {
	const limit, peerProtocol = 8, "peer"
	credentials := newTestCredentials(t)
	server, err := Listen(ServerConfig{
		Address: "127.0.0.1:0", TLS: credentials.ServerConfig("h2"), Loop: startLoop(t), MaxConnections: limit,
	})
	require.NoError(t, err)
	defer server.Stop()
	service := blockingRoutingService{steps: make(chan bool)}
	cellindexv1.RegisterRoutingServiceServer(server.GRPC(), service)
	server.HandleCalls(testProtocol, MaxMessageSize, newEchoReceiver().acceptStream)
	server.Handle(peerProtocol, newEchoReceiver().acceptStream)
	server.Serve()
	dialer := Dialer{TLS: credentials.ClientConfig}
	requireEcho := func(stream *Stream, receiver *testReceiver) *testReceiver {
		require.NoError(t, stream.Send(textMessage("a")))
		receiveValue(t, receiver.messages)
		return receiver
	}

	peerReceiver := newTestReceiver()
	peerStream := dialer.OpenStream(server.Address(), peerProtocol, peerReceiver)
	defer peerStream.Close()
	requireEcho(peerStream, peerReceiver)
	pool := NewPool(dialer)
	defer pool.Close()
	connection, err := pool.Get(server.Address())
	require.NoError(t, err)
	callResult := make(chan error, 1)
	go func() {
		routing := cellindexv1.NewRoutingServiceClient(connection)
		_, err := routing.GetRoutingMap(t.Context(), &cellindexv1.GetRoutingMapRequest{})
		callResult <- err
	}()
	receiveValue(t, service.steps)

	busyStream, busyReceiver := openTestStream(t, dialer, server.Address())
	var idleReceivers []*testReceiver
	for range 4 * limit {
		requireEcho(busyStream, busyReceiver)
		idleReceivers = append(idleReceivers, requireEcho(openTestStream(t, dialer, server.Address())))
	}
	for _, receiver := range idleReceivers[:3*limit] {
		require.Error(t, receiveValue(t, receiver.causes))
	}
	requireEcho(peerStream, peerReceiver)
	receiveValue(t, service.steps)
	require.NoError(t, receiveValue(t, callResult))
}
