package callserver

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/rpc/security"
	"github.com/vokara/cellindex/internal/rpc/transport/transporttest"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

// callRecord holds the latencies of successful calls, and the reasons of the others.
type callRecord struct {
	mutex     sync.Mutex
	latencies []time.Duration
	failures  map[cellindexv1.Error_Reason]int
}

// recordCalls starts a GET of account at each interval, and waits for all.
func recordCalls(clients []*client.Client, account string, count int, interval time.Duration) *callRecord {
	return recordRequests(clients, newGet(account).Envelope, count, interval)
}

func recordRequests(
	clients []*client.Client, newRequest func() *cellindexv1.Request, count int, interval time.Duration,
) *callRecord {
	record := &callRecord{failures: map[cellindexv1.Error_Reason]int{}}
	var calls sync.WaitGroup
	for i := range count {
		calls.Add(1)
		startTime := time.Now()
		recordResult := func(_ *cellindexv1.Response, err error) {
			defer calls.Done()
			record.mutex.Lock()
			defer record.mutex.Unlock()
			if err != nil {
				record.failures[cellindexv1.AsError(err).Reason]++
			} else {
				record.latencies = append(record.latencies, time.Since(startTime))
			}
		}
		clients[i%len(clients)].Start(newRequest(), client.DefaultCallTimeout, recordResult)
		time.Sleep(interval)
	}
	calls.Wait()
	return record
}

func (r *callRecord) requireMaxLatency(t *testing.T) time.Duration {
	require.Empty(t, r.failures)
	return slices.Max(r.latencies)
}

// measureLostProxy returns the latency of the slowest call before and after the loss of the busiest proxy.
// That loses power lossDelay after the first of callCount calls.
func measureLostProxy(t *testing.T, callCount int, lossDelay time.Duration) (before, after time.Duration) {
	region := startProxyRegion(t, 2*hotCallDelay)
	region.offerLoad(hotRate, 1)
	forwardedCounts := region.offerLoad(hotRate, 1)
	measureLatency := func() time.Duration {
		return recordCalls(region.clients, "acme", callCount, time.Second/hotRate).requireMaxLatency(t)
	}
	before = measureLatency()
	time.AfterFunc(lossDelay, region.endpoints[slices.Index(forwardedCounts, slices.Max(forwardedCounts))].PowerOff)
	return before, measureLatency()
}

func TestCallsOfALostProxyAreRepeatedPromptly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		before, after := measureLostProxy(t, hotRate, 0)
		require.Less(t, after, 5*before)
	})
}

// Each client sends two calls. The reply to the first ends the silence of its stream, and no message follows.
func TestLastCallIsRepeatedPromptlyIfItsProxyIsLostAfterAnEarlierReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		before, after := measureLostProxy(t, 2*proxyClientCount, 3*hotCallDelay)
		require.Less(t, after, 5*before)
	})
}

func TestKnownIssueLostProxyDelaysTheCallsOfAnotherCell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		before, after := measureLostProxy(t, hotRate, 0)
		knownissue.ExpectFailure(t, "shared-node-latency", after > before+100*time.Millisecond)
	})
}

func TestKnownIssueFloodDelaysAnotherAccount(t *testing.T) {
	const callDuration = 2 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		node := startSlowNode(t, callDuration)
		clients := []*client.Client{node.connectClient(node.newClientConfig(security.RoleFrontend))}
		flooding, neighbor := node.findAccount(1), ""
		for i := 0; neighbor == "" || clients[0].Locate(neighbor, testBucket) != 1; i++ {
			neighbor = fmt.Sprint("neighbor-", i)
		}
		measureLatency := func() time.Duration {
			return recordCalls(clients, neighbor, 100, 10*callDuration).requireMaxLatency(t)
		}
		before := measureLatency()
		var flood sync.WaitGroup
		defer flood.Wait()
		flood.Go(func() { recordCalls(clients, flooding, 3000, callDuration/3) })
		after := measureLatency()
		knownissue.ExpectFailure(t, "shared-node-latency", after > 2*before)
	})
}

// Cold caches, a drain or the loss of a replica each lower the capacity of a cell for a while.
func TestKnownIssueReducedCapacityFailsCalls(t *testing.T) {
	const callDuration = time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		var isReduced atomic.Bool
		disk := make(chan struct{}, 1)
		node := startTestNodeOn(t, transporttest.NewNetwork(), func(*cell.Call) {
			disk <- struct{}{}
			if isReduced.Load() {
				time.Sleep(callDuration)
			}
			time.Sleep(callDuration)
			<-disk
		})
		clients := []*client.Client{node.connectClient(node.newClientConfig(security.RoleFrontend))}
		offerLoad := func() *callRecord { return recordCalls(clients, node.findAccount(1), 8000, callDuration*11/10) }
		require.Empty(t, offerLoad().failures)
		isReduced.Store(true)
		knownissue.ExpectFailure(t, "failures-near-capacity", offerLoad().failures[cellindexv1.Error_OVERLOADED] > 0)
	})
}
