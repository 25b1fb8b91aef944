package transport

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/testing/knownissue"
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

func TestServer_EvictsOnlyIdleClientsNearTheDescriptorLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const peerProtocol = "peer"
		config, network, dialer := newObservedConfig(t, func() {})
		server, err := Listen(ServerConfig{Network: network, Address: "127.0.0.1:1", TLS: config})
		require.NoError(t, err)
		defer server.Stop()
		var isNearLimit atomic.Bool
		server.connections.isNearLimit = isNearLimit.Load
		service := blockingRoutingService{steps: make(chan bool)}
		cellindexv1.RegisterRoutingServiceServer(server.GRPC(), service)
		server.HandleCalls(testProtocol, MaxMessageSize, newEchoReceiver().acceptStream)
		server.Handle(peerProtocol, newEchoReceiver().acceptStream)
		server.Serve()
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
		requireEcho(busyStream, busyReceiver)
		idleReceiver := requireEcho(openTestStream(t, dialer, server.Address()))
		time.Sleep(2 * minIdleDuration)
		require.Empty(t, idleReceiver.causes, "evicted far from the limit")

		requireEcho(busyStream, busyReceiver)
		isNearLimit.Store(true)
		requireEcho(openTestStream(t, dialer, server.Address())) // An Accept was in progress.
		require.Error(t, receiveValue(t, idleReceiver.causes))
		for range 3 {
			time.Sleep(minIdleDuration - time.Second)
			requireEcho(busyStream, busyReceiver)
		}
		requireEcho(peerStream, peerReceiver)
		receiveValue(t, service.steps)
		require.NoError(t, receiveValue(t, callResult))
		isNearLimit.Store(false)
		requireEcho(openTestStream(t, dialer, server.Address()))
	})
}

func TestConnectionLimiter_KeepsAnHTTPCallInProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, network, dialer := newObservedConfig(t, func() {})
		source, err := network.Listen("127.0.0.1:1")
		require.NoError(t, err)
		limiter := NewConnectionLimiter()
		var isNearLimit atomic.Bool
		limiter.isNearLimit = func() bool { return isNearLimit.Swap(true) }
		handler := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(3 * minIdleDuration) })
		server := &http.Server{Handler: handler, ConnState: TrackHTTPCalls, ReadHeaderTimeout: time.Hour}
		go func() { _ = server.Serve(limiter.LimitListener(source)) }()
		defer server.Close()

		conn, err := dialer.Network.Dial(t.Context(), source.Addr().String())
		require.NoError(t, err)
		defer conn.Close()
		start := time.Now()
		_, err = io.WriteString(conn, "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")
		require.NoError(t, err)
		response, _ := io.ReadAll(conn) // It ends with the eviction.
		require.Contains(t, string(response), "200 OK")
		require.InDelta(t, 4*minIdleDuration+time.Second, time.Since(start), float64(time.Second))
	})
}

func TestKnownIssueActiveClientsKeepPeersOutNearTheDescriptorLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const peerProtocol = "peer"
		config, network, dialer := newObservedConfig(t, func() {})
		server, err := Listen(ServerConfig{Network: network, Address: "127.0.0.1:1", TLS: config})
		require.NoError(t, err)
		defer server.Stop()
		var isNearLimit atomic.Bool
		server.connections.isNearLimit = isNearLimit.Load
		server.HandleCalls(testProtocol, MaxMessageSize, newEchoReceiver().acceptStream)
		server.Handle(peerProtocol, newEchoReceiver().acceptStream)
		server.Serve()
		synctest.Wait()
		isNearLimit.Store(true)
		client, clientReceiver := openTestStream(t, dialer, server.Address()) // An Accept was in progress.
		require.NoError(t, client.Send(textMessage("a")))
		receiveValue(t, clientReceiver.messages)

		peerReceiver := newTestReceiver()
		peerStream := dialer.OpenStream(server.Address(), peerProtocol, peerReceiver)
		defer peerStream.Close()
		require.NoError(t, peerStream.Send(textMessage("a")))
		for range 10 {
			time.Sleep(minIdleDuration / 2)
			require.NoError(t, client.Send(textMessage("a")))
			receiveValue(t, clientReceiver.messages)
		}
		knownissue.ExpectFailure(t, "descriptor-limit", len(peerReceiver.messages) == 0)
	})
}
