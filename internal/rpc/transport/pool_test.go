package transport_test

import (
	"fmt"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"github.com/vokara/cellindex/internal/rpc/transport"
	"github.com/vokara/cellindex/internal/rpc/transport/transporttest"
)

func TestRedialEndsTheBackoffOfAFailedConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := transporttest.NewNetwork()
		pool := transport.NewSlowRedialPool(transport.Dialer{Network: network})
		defer pool.Close()
		connection, err := pool.Get("node:1")
		require.NoError(t, err)
		connection.Connect()
		synctest.Wait()
		require.Equal(t, connectivity.TransientFailure, connection.GetState())

		server, err := transport.Listen(transport.ServerConfig{Network: network, Address: "node:1"})
		require.NoError(t, err)
		server.Serve()
		defer server.Stop()
		connection, err = pool.GetAndRedial("node:1")
		require.NoError(t, err)
		connection.Connect()
		synctest.Wait()
		require.Equal(t, connectivity.Ready, connection.GetState())
	})
}

// The race detector finds the failure.
func TestRedialDoesNotRaceWithTheStartOfAConnection(t *testing.T) {
	pool := transport.NewSlowRedialPool(transport.Dialer{Network: transporttest.NewNetwork()})
	defer pool.Close()
	for i := range 100 {
		address := fmt.Sprint("node:", i)
		connection, err := pool.Get(address)
		require.NoError(t, err)
		var calls sync.WaitGroup
		calls.Go(connection.Connect)
		calls.Go(func() {
			_, err := pool.GetAndRedial(address)
			assert.NoError(t, err)
		})
		calls.Wait()
	}
}

// The race detector finds the failure. The short timeout lets a connection become idle during a redial.
func TestRedialDoesNotRaceWithTheIdleTimeout(t *testing.T) {
	options := []grpc.DialOption{grpc.WithIdleTimeout(200 * time.Microsecond)}
	pool := transport.NewSlowRedialPool(transport.Dialer{Network: transporttest.NewNetwork(), GRPCOptions: options})
	defer pool.Close()
	var callers sync.WaitGroup
	for range 16 {
		callers.Go(func() {
			for range 2000 {
				connection, err := pool.GetAndRedial("node:1")
				assert.NoError(t, err)
				connection.Connect()
				runtime.Gosched()
			}
		})
	}
	callers.Wait()
}
