package client

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// bufferedConn accepts any number of bytes at once, as the buffers of a kernel and of routers nearly do.
type bufferedConn struct {
	net.Conn
	chunks chan []byte
}

func newBufferedConn(ctx context.Context, conn net.Conn) bufferedConn {
	c := bufferedConn{conn, make(chan []byte, 1<<16)}
	go func() {
		for {
			select {
			case chunk := <-c.chunks:
				_, _ = conn.Write(chunk)
			case <-ctx.Done():
				return
			}
		}
	}()
	return c
}

func (c bufferedConn) Write(data []byte) (int, error) {
	c.chunks <- append([]byte{}, data...)
	return len(data), nil
}

// callTally counts the results of the calls that it starts.
type callTally struct {
	pending    sync.WaitGroup
	mutex      sync.Mutex
	counts     map[cellindexv1.Error_Reason]int
	maxLatency time.Duration
}

const succeeded = cellindexv1.Error_REASON_UNSPECIFIED

// repeatCall starts body at each interval until endTime, and returns once all have ended.
func repeatCall(c *Client, body cellindexv1.RequestBody, interval time.Duration, endTime time.Time) *callTally {
	tally := &callTally{counts: make(map[cellindexv1.Error_Reason]int)}
	for ; time.Now().Before(endTime); time.Sleep(interval) {
		startTime := time.Now()
		tally.pending.Add(1)
		c.Start(body.Envelope(), 0, func(_ *cellindexv1.Response, err error) {
			defer tally.pending.Done()
			tally.mutex.Lock()
			defer tally.mutex.Unlock()
			tally.counts[cellindexv1.AsError(err).GetReason()]++
			tally.maxLatency = max(tally.maxLatency, time.Since(startTime))
		})
	}
	tally.pending.Wait()
	return tally
}

func newLargePut(account string, size int) *cellindexv1.PutObjectRequest {
	request := newPut(account)
	request.UserMetadata = map[string]string{"m": strings.Repeat("x", size)}
	return request
}

func TestClient_KeepsItsThroughputAndItsReadsOnASaturatedLink(t *testing.T) {
	// Each connection carries about 90 calls per second.
	const loadDuration = 20 * time.Second
	for _, test := range []struct {
		callInterval, timeout time.Duration
	}{
		{5 * time.Millisecond, 20 * time.Second},
		{time.Millisecond, 5 * time.Second},
		{2 * time.Millisecond, time.Second},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			runWithRegion(t, func(t *testing.T, region *fakeRegion) {
				var isThrottled atomic.Bool
				dial := func(ctx context.Context, address string) (net.Conn, error) {
					conn, err := region.network.Dial(ctx, address)
					if err == nil {
						conn = newBufferedConn(t.Context(), throttledConn{conn, &isThrottled})
					}
					return conn, err
				}
				c, err := New(t.Context(),
					Config{Endpoints: []string{"node-2-1"}, Network: wrappedNetwork(dial), CallTimeout: test.timeout})
				require.NoError(t, err)
				defer c.Close()
				account := region.findAccount(1)
				neighbor := region.findAccount(1, account)
				requirePut(t, c, account, 1)
				requirePut(t, c, neighbor, 1)

				isThrottled.Store(true)
				defer time.Sleep(time.Second) // A throttled write must end before the test.
				defer isThrottled.Store(false)
				endTime := time.Now().Add(loadDuration)
				var flood, neighborWrites, reads *callTally
				var loads sync.WaitGroup
				loads.Go(func() { flood = repeatCall(c, newLargePut(account, 1000), test.callInterval, endTime) })
				loads.Go(func() { neighborWrites = repeatCall(c, newPut(neighbor), time.Second/5, endTime) })
				loads.Go(func() { reads = repeatCall(c, newGet(account), time.Second/20, endTime) })
				loads.Wait()

				require.Greater(t, flood.counts[succeeded], int(80*loadDuration.Seconds()))
				require.Len(t, flood.counts, 2, "expected only successes and OVERLOADED: %v", flood.counts)
				require.NotZero(t, flood.counts[cellindexv1.Error_OVERLOADED])
				require.Equal(t, map[cellindexv1.Error_Reason]int{succeeded: 100}, neighborWrites.counts)
				require.Equal(t, map[cellindexv1.Error_Reason]int{succeeded: 400}, reads.counts)
				require.Less(t, reads.maxLatency, forwardTimeout)
			})
		})
	}
}

// A paused leader's window fills too, which must neither refuse a write nor delay a read.
func TestClient_FailsNoCallWhileAPausedLeaderHasAFullWindow(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{})
		time.AfterFunc(2500*time.Millisecond, region.cells[1].nodes[0].pauseProcess())
		endTime := time.Now().Add(4 * time.Second)
		var writes, reads *callTally
		var loads sync.WaitGroup
		loads.Go(func() { writes = repeatCall(c, newLargePut(account, 100_000), time.Second/50, endTime) })
		loads.Go(func() { reads = repeatCall(c, newGet(account), time.Second/50, endTime) })
		loads.Wait()
		require.Equal(t, map[cellindexv1.Error_Reason]int{succeeded: 200}, writes.counts)
		require.Equal(t, map[cellindexv1.Error_Reason]int{succeeded: 200}, reads.counts)
		require.Less(t, reads.maxLatency, silenceTimeout)
	})
}

func TestClient_SlowCommitsDoNotFillTheWindow(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		const commitDuration = 3 * time.Second
		c, account := connectAndWrite(t, region, Config{})
		region.updateState(func() { region.cells[1].nodes[0].replyDelay = commitDuration })
		writes := repeatCall(c, newLargePut(account, 10_000), time.Second/200, time.Now().Add(time.Second))
		require.Equal(t, map[cellindexv1.Error_Reason]int{succeeded: 200}, writes.counts)
		require.Equal(t, commitDuration, writes.maxLatency)
	})
}
