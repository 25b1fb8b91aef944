package client

import (
	"bytes"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
)

// wrappedNetwork replaces the connections of a Network.
type wrappedNetwork func(ctx context.Context, address string) (net.Conn, error)

func (n wrappedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	return n(ctx, address)
}

// throttledConn sends 100,000 bytes per second while isThrottled is true.
type throttledConn struct {
	net.Conn
	isThrottled *atomic.Bool
}

func (c throttledConn) Write(data []byte) (count int, err error) {
	for count < len(data) && err == nil {
		var written int
		written, err = c.Conn.Write(data[count:min(count+1000, len(data))])
		count += written
		if c.isThrottled.Load() {
			time.Sleep(time.Duration(written) * 10 * time.Microsecond)
		}
	}
	return count, err
}

func TestClient_LeavesASlowLinkWhileItsWindowIsFull(t *testing.T) {
	const callsPerMillisecond, loadMilliseconds = 4, 5000
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		region.updateState(func() { region.reachesLeaders = true })
		var isThrottled atomic.Bool
		dial := func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := region.network.Dial(ctx, address)
			if err == nil && address == "node-1-1" {
				conn = throttledConn{conn, &isThrottled}
			}
			return conn, err
		}
		c, err := New(t.Context(), Config{Endpoints: []string{"node-2-1"}, Network: wrappedNetwork(dial)})
		require.NoError(t, err)
		defer c.Close()
		account := region.findAccount(1)
		requirePut(t, c, account, 1)

		isThrottled.Store(true)
		defer isThrottled.Store(false)
		var calls sync.WaitGroup
		var failureCount atomic.Int64
		for range loadMilliseconds {
			for range callsPerMillisecond {
				calls.Add(1)
				c.Start(newPut(account).Envelope(), 0, func(_ *cellindexv1.Response, err error) {
					defer calls.Done()
					if err != nil {
						failureCount.Add(1)
					}
				})
			}
			time.Sleep(time.Millisecond)
		}
		calls.Wait()
		require.Zero(t, failureCount.Load())
		require.EqualValues(t, 1, c.Stats().LeadersLost)
	})
}

const longRoundTrip = 2200 * time.Millisecond

// delayedConn delivers each write after longRoundTrip.
type delayedConn struct {
	net.Conn
	ctx context.Context
	// previousDone is closed once the latest write has been delivered.
	previousDone <-chan struct{}
}

func (c *delayedConn) Write(data []byte) (int, error) {
	previousDone, done, data := c.previousDone, make(chan struct{}), bytes.Clone(data)
	c.previousDone = done
	go func() {
		defer close(done)
		if concurrent.Sleep(c.ctx, longRoundTrip) {
			<-previousDone
			_, _ = c.Conn.Write(data)
		}
	}()
	return len(data), nil
}

func TestClient_WorksWithALongRoundTripToEveryNode(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		dial := func(ctx context.Context, address string) (net.Conn, error) {
			if !concurrent.Sleep(ctx, longRoundTrip) {
				return nil, ctx.Err()
			}
			time.Sleep(longRoundTrip) // TLS takes a second round trip, to which the dial's timeout does not apply.
			conn, err := region.network.Dial(t.Context(), address)
			if err != nil {
				return nil, err
			}
			connected := make(chan struct{})
			close(connected)
			return &delayedConn{conn, t.Context(), connected}, nil
		}
		config := Config{Endpoints: []string{"node-1-1"}, Network: wrappedNetwork(dial), CallTimeout: 30 * time.Second}
		c, err := New(t.Context(), config)
		require.NoError(t, err)
		defer c.Close()
		account := region.findAccount(1)
		requirePut(t, c, account, 1)
		requireGet(t, c, account, 1)
		require.NoError(t, c.RefreshMap(t.Context()))
	})
}
