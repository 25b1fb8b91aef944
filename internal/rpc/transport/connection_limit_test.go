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
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/security"
	"github.com/vokara/cellindex/internal/rpc/transport/transporttest"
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

const peerProtocol = "peer"

// limitedServer accepts as many connections as its limit, less what it has reserved.
type limitedServer struct {
	*Server
	t                  *testing.T
	dialer, nodeDialer Dialer
	routing            blockingRoutingService
	limit              atomic.Int64
}

func startLimitedServer(t *testing.T, limit int64) *limitedServer {
	authority, err := security.CreateAuthority(time.Hour)
	require.NoError(t, err)
	network, node := transporttest.NewNetwork(), issueCredentials(t, authority, security.RoleNode)
	server, err := Listen(ServerConfig{Network: network, Address: "127.0.0.1:1", TLS: node.ServerConfig("h2")})
	require.NoError(t, err)
	t.Cleanup(server.Stop)
	s := &limitedServer{Server: server, t: t, routing: blockingRoutingService{steps: make(chan bool)}}
	s.dialer = Dialer{Network: network, TLS: issueCredentials(t, authority, security.RoleFrontend).ClientConfig}
	s.nodeDialer = Dialer{Network: network, TLS: node.ClientConfig}
	s.limit.Store(limit)
	server.connections.getLimit = func(reservedCount int) int { return int(s.limit.Load()) - reservedCount }
	cellindexv1.RegisterRoutingServiceServer(server.GRPC(), s.routing)
	cellindexv1.RegisterIndexServiceServer(server.GRPC(), cellindexv1.UnimplementedIndexServiceServer{})
	cellindexv1.RegisterStatusServiceServer(server.GRPC(), cellindexv1.UnimplementedStatusServiceServer{})
	server.HandleCalls(testProtocol, MaxMessageSize, newEchoReceiver().acceptStream)
	server.Handle(peerProtocol, newEchoReceiver().acceptStream)
	server.Serve()
	return s
}

type echoStream struct {
	*Stream
	receiver *testReceiver
}

func (s *limitedServer) openStream(protocol Protocol) echoStream {
	receiver := newTestReceiver()
	stream := s.dialer.OpenStream(s.Address(), protocol, receiver)
	s.t.Cleanup(stream.Close)
	return echoStream{stream, receiver}
}

// isServed sends a message, and waits for its echo or for the end of the stream.
func (s echoStream) isServed() bool {
	if s.Send(textMessage("a")) != nil {
		return false
	}
	select {
	case <-s.receiver.messages:
		return true
	case <-s.Done():
		return false
	}
}

// openClients returns the streams that are served, of count that it opens.
func (s *limitedServer) openClients(count int) (served []echoStream) {
	for range count {
		if stream := s.openStream(testProtocol); stream.isServed() {
			served = append(served, stream)
		}
	}
	return served
}

func countServed(streams []echoStream) (count int) {
	for _, stream := range streams {
		if stream.isServed() {
			count++
		}
	}
	return count
}

func (s *limitedServer) dialGRPC() *grpc.ClientConn {
	pool := NewPool(s.dialer)
	s.t.Cleanup(pool.Close)
	connection, err := pool.Get(s.Address())
	require.NoError(s.t, err)
	return connection
}

func TestServer_EvictsOnlyIdleClientsForANewClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startLimitedServer(t, 100)
		peer, routing := server.openStream(peerProtocol), cellindexv1.NewRoutingServiceClient(server.dialGRPC())
		require.True(t, peer.isServed())
		callResult := make(chan error, 1)
		go func() {
			_, err := routing.GetRoutingMap(t.Context(), &cellindexv1.GetRoutingMapRequest{})
			callResult <- err
		}()
		receiveValue(t, server.routing.steps)
		clients := server.openClients(2)
		busy, idle := clients[0], clients[1]
		time.Sleep(2 * minIdleDuration)
		require.NoError(t, idle.Err(), "evicted far from the limit")

		require.True(t, busy.isServed())
		server.limit.Store(4)
		require.Len(t, server.openClients(1), 1)
		require.Error(t, receiveValue(t, idle.receiver.causes))
		for range 3 {
			time.Sleep(minIdleDuration - time.Second)
			require.True(t, busy.isServed())
		}
		require.True(t, peer.isServed())
		receiveValue(t, server.routing.steps)
		require.NoError(t, receiveValue(t, callResult))
		require.Len(t, server.openClients(1), 1)
	})
}

func TestConnectionLimiter_KeepsAnHTTPCallInProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, network, dialer := newObservedConfig(t, func() {})
		source, err := network.Listen("127.0.0.1:1")
		require.NoError(t, err)
		limiter := NewConnectionLimiter()
		limiter.getLimit = func(int) int { return 1 }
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

// A limit of 32 connections has 2 provisional ones.
const testConnectionLimit, testClientLimit = 32, 30

func TestServer_AcceptsPeersAndOperatorsWhileActiveClientsFillTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startLimitedServer(t, testConnectionLimit)
		clients := server.openClients(testClientLimit + 5)
		require.Len(t, clients, testClientLimit)
		refused := server.openStream(testProtocol)
		require.False(t, refused.isServed())
		require.False(t, refused.IsUnreachable(0), "that would cause a leadership transfer")
		_, err := cellindexv1.NewIndexServiceClient(server.dialGRPC()).
			GetObject(t.Context(), &cellindexv1.GetObjectRequest{})
		require.ErrorContains(t, err, "ulimit -Hn")
		// These hold the provisional slots, and send nothing.
		for range 2 {
			silent, err := server.dialer.Network.Dial(t.Context(), server.Address())
			require.NoError(t, err)
			defer silent.Close()
		}

		startTime := time.Now()
		peers := []echoStream{server.openStream(peerProtocol), server.openStream(peerProtocol)}
		require.Equal(t, len(peers), countServed(peers))
		_, err = cellindexv1.NewStatusServiceClient(server.dialGRPC()).
			GetStatus(t.Context(), &cellindexv1.GetStatusRequest{})
		require.Equal(t, codes.Unimplemented, status.Code(err))
		require.Less(t, time.Since(startTime), time.Second)
		require.Equal(t, testClientLimit-len(peers)-1, countServed(clients))

		server.dialer = server.nodeDialer
		require.Len(t, server.openClients(1), 1, "a proxy")
	})
}

func TestServer_ClosesActiveClientsWhenMoreDescriptorsAreReserved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startLimitedServer(t, testConnectionLimit)
		peer := server.openStream(peerProtocol)
		require.True(t, peer.isServed())
		clients := server.openClients(testClientLimit)
		server.connections.ReserveDescriptors(testConnectionLimit / 2)
		require.Equal(t, testClientLimit/2-1, countServed(clients))
		require.True(t, peer.isServed())
	})
}
