package transport

import (
	"context"
	"crypto/tls"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/rpc/transport/transporttest"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

// newObservedConfig returns a server's configuration that calls observeHello in each handshake.
func newObservedConfig(t *testing.T, observeHello func()) (*tls.Config, Network, Dialer) {
	credentials, network := newTestCredentials(t), transporttest.NewNetwork()
	config := credentials.ServerConfig("h2")
	getConfig := config.GetConfigForClient
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if hello.Conn != nil { // Otherwise a trustWatch asks.
			observeHello()
		}
		return getConfig(hello)
	}
	return config, network, Dialer{Network: network, TLS: credentials.ClientConfig}
}

// startTLSServer returns a server on the simulated clock that calls observeHello in each handshake.
func startTLSServer(t *testing.T, observeHello func()) (address string, _ Dialer) {
	config, network, dialer := newObservedConfig(t, observeHello)
	server, err := Listen(ServerConfig{Network: network, Address: "127.0.0.1:1", TLS: config})
	require.NoError(t, err)
	t.Cleanup(server.Stop)
	grpc_health_v1.RegisterHealthServer(server.GRPC(), health.NewServer())
	server.Handle(testProtocol, func(stream *Stream) (Receiver, error) {
		return &testReceiver{causes: make(chan error, 1)}, stream.Send(textMessage("accepted"))
	})
	server.Serve()
	return server.Address(), dialer
}

// connectStream reports whether a new stream is accepted.
func connectStream(dialer Dialer, address string) bool {
	receiver := &testReceiver{messages: make(chan string, 1), causes: make(chan error, 1)}
	stream := dialer.OpenStream(address, testProtocol, receiver)
	defer stream.Close()
	select {
	case <-receiver.messages:
		return true
	case <-stream.Done():
		return false
	}
}

// connectGRPC reports whether a call on a new connection succeeds.
func connectGRPC(dialer Dialer, address string) bool {
	pool := NewPool(dialer)
	defer pool.Close()
	connection, err := pool.Get(address)
	if err == nil {
		_, err = grpc_health_v1.NewHealthClient(connection).Check(context.Background(), nil)
	}
	return err == nil
}

// countUnconnectedClients starts clients together, whose handshakes need all cores for 9 s.
func countUnconnectedClients(
	t *testing.T, startServer func(*testing.T, func()) (string, Dialer), connect func(Dialer, string) bool,
	maxAttemptCount int,
) int64 {
	const clientsPerCore, sliceCount, sliceDuration = 10, 9, 100 * time.Millisecond
	cores := make(chan struct{}, scheduling.GetCoreCount())
	address, dialer := startServer(t, func() {
		for range sliceCount {
			cores <- struct{}{}
			time.Sleep(sliceDuration)
			<-cores
		}
	})
	var clients sync.WaitGroup
	var unconnectedCount atomic.Int64
	for range clientsPerCore * cap(cores) {
		clients.Go(func() {
			for range maxAttemptCount {
				if connect(dialer, address) {
					return
				}
			}
			unconnectedCount.Add(1)
		})
	}
	clients.Wait()
	return unconnectedCount.Load()
}

// With equal shares of the cores, no handshake would end before handshakeTimeout.
func TestServer_CompletesABurstOfHandshakesThatExceedsTheirTimeout(t *testing.T) {
	for name, connect := range map[string]func(Dialer, string) bool{"stream": connectStream, "gRPC": connectGRPC} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				require.Zero(t, countUnconnectedClients(t, startTLSServer, connect, 3))
			})
		})
	}
}

func TestKnownIssueBurstOfClientsFailsFirstConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unconnectedCount := countUnconnectedClients(t, startTLSServer, connectGRPC, 1)
		knownissue.ExpectFailure(t, "failures-near-capacity", unconnectedCount > 0)
	})
}

func TestServer_SilentPeersDelayNoHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		address, dialer := startTLSServer(t, func() {})
		for range scheduling.GetCoreCount() {
			conn, err := dialer.Network.Dial(t.Context(), address)
			require.NoError(t, err)
			defer conn.Close()
			// The second byte begins a TLS record.
			_, err = conn.Write([]byte{streamMarker, 22})
			require.NoError(t, err)
		}
		synctest.Wait()
		startTime := time.Now()
		require.True(t, connectStream(dialer, address))
		require.Zero(t, time.Since(startTime))
	})
}

func TestServer_StalledHandshakesLoseTheirSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var helloCount atomic.Int64
		address, dialer := startTLSServer(t, func() {
			if helloCount.Add(1) <= int64(scheduling.GetCoreCount()) {
				<-t.Context().Done()
			}
		})
		for range scheduling.GetCoreCount() {
			openTestStream(t, dialer, address)
		}
		synctest.Wait()
		require.True(t, connectStream(dialer, address))
	})
}

func TestServer_IsBusyWithHandshakesOnlyWhileTheyHoldEverySlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const handshakeDuration = maxSlotDuration / 2
		config, network, dialer := newObservedConfig(t, func() { time.Sleep(handshakeDuration) })
		server, err := Listen(ServerConfig{Network: network, Address: "127.0.0.1:1", TLS: config})
		require.NoError(t, err)
		t.Cleanup(server.Stop)
		server.Serve()
		for range scheduling.GetCoreCount() {
			require.False(t, server.IsBusyWithHandshakes())
			openTestStream(t, dialer, server.Address())
			synctest.Wait()
		}
		require.True(t, server.IsBusyWithHandshakes())
		time.Sleep(handshakeDuration)
		synctest.Wait()
		require.False(t, server.IsBusyWithHandshakes())
	})
}

// A router on one core has one processor, so no handshake is interrupted while it holds the slot.
func TestHandshakeLimiter_RunsOtherGoroutinesBeforeABurstOnOneProcessor(t *testing.T) {
	const handshakeCount = 200
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	limiter := &handshakeLimiter{ctx: t.Context(), freeSlotCount: 1}
	var handshakes sync.WaitGroup
	var startedCount, computedCount, computedCountAtLastStart atomic.Int64
	for range handshakeCount {
		handshakes.Go(func() {
			if startedCount.Add(1) == handshakeCount {
				computedCountAtLastStart.Store(computedCount.Load())
			}
			conn, finish := limiter.limitConn(&prefixedConn{prefix: []byte{0}})
			defer finish()
			if _, err := conn.Read(make([]byte, 1)); err == nil {
				computedCount.Add(1)
			}
		})
	}
	handshakes.Wait()
	require.EqualValues(t, handshakeCount, computedCount.Load())
	require.Less(t, computedCountAtLastStart.Load(), int64(handshakeCount/2))
}
