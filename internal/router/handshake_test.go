package router

import (
	"crypto/tls"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/rpc/security"
	"github.com/vokara/cellindex/internal/rpc/transport/transporttest"
)

// burstListener withholds the input of its connections until released is closed.
type burstListener struct {
	net.Listener
	released chan struct{}
	// answeredCount counts the connections on which the server has written.
	answeredCount atomic.Int64
	// answeredCountAtLastStart is answeredCount when the last connection returned its first input.
	answeredCountAtLastStart atomic.Int64
}

func (l *burstListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &burstConn{Conn: conn, listener: l}, nil
}

type burstConn struct {
	net.Conn
	listener              *burstListener
	firstRead, firstWrite sync.Once
}

func (c *burstConn) Read(buffer []byte) (int, error) {
	defer c.firstRead.Do(func() {
		<-c.listener.released
		c.listener.answeredCountAtLastStart.Store(c.listener.answeredCount.Load())
	})
	return c.Conn.Read(buffer)
}

func (c *burstConn) Write(data []byte) (int, error) {
	c.firstWrite.Do(func() { c.listener.answeredCount.Add(1) })
	return c.Conn.Write(data)
}

// Without the limit, the last runnable goroutine waits for the key exchange of every other, and so would a call.
func TestBurstOfHandshakesYieldsToOtherGoroutines(t *testing.T) {
	const handshakeCount = 100
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		identity := newCredentialsIssuer(t)(security.RoleFrontend, nil, []string{"router"})
		network := transporttest.NewNetwork()
		source, err := network.Listen("router")
		require.NoError(t, err)
		listener, result := &burstListener{Listener: source, released: make(chan struct{})}, make(chan error)
		config := Config{Execute: executeStub, Credentials: identity, Logger: slog.New(slog.DiscardHandler)}
		go func() { result <- Serve(t.Context(), listener, config) }()
		t.Cleanup(func() {
			require.NoError(t, <-result)
			time.Sleep(time.Second) // The accept loop must end its backoff before the simulated clock stops.
		})

		var handshakes sync.WaitGroup
		for range handshakeCount {
			conn, clientConfig := simulatedRouter{t, network}.dialSocket(), identity.ClientConfig()
			clientConfig.ServerName = "router"
			handshakes.Go(func() { assert.NoError(t, tls.Client(conn, clientConfig).HandshakeContext(t.Context())) })
		}
		synctest.Wait()
		close(listener.released)
		handshakes.Wait()
		require.Less(t, listener.answeredCountAtLastStart.Load(), int64(handshakeCount/2))
	})
}
