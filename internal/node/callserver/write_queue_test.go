package callserver

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/rpc/security"
	"github.com/vokara/cellindex/internal/rpc/transport/transporttest"
)

func TestServer_PassesTheTimeoutOfACallToItsCell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expiryTimes := make(chan time.Time, 1)
		node := startTestNodeOn(t, transporttest.NewNetwork(), func(c *cell.Call) { expiryTimes <- c.ExpiryTime })
		clients := []*client.Client{node.connectClient(node.newClientConfig(security.RoleFrontend))}
		expected := time.Now().Add(client.DefaultCallTimeout)
		require.Empty(t, recordCalls(clients, node.findAccount(1), 1, 0).failures)
		require.WithinDuration(t, expected, <-expiryTimes, 10*time.Millisecond)
	})
}

// queuedCompleter models the proposal queue of a leader: it delivers results in order, after Submit has returned.
type queuedCompleter struct {
	cell.Completer
	queue chan<- func()
}

func (q queuedCompleter) CompleteCall(result *cell.Result, _ time.Time) {
	q.queue <- func() {
		q.RecordEvaluation()
		q.Completer.CompleteCall(result, time.Now())
	}
}

// startSlowLeader returns a node whose first cell evaluates one write per callDuration, and reads at once.
func startSlowLeader(t *testing.T, callDuration time.Duration) (*testNode, []*client.Client) {
	queue := make(chan func(), 1<<16)
	node := startTestNodeOn(t, transporttest.NewNetwork(), func(c *cell.Call) {
		if c.Request.IsMutation() {
			c.Completer = queuedCompleter{c.Completer, queue}
		}
	})
	go func() {
		for t.Context().Err() == nil {
			time.Sleep(callDuration)
			if len(queue) > 0 {
				(<-queue)()
			}
		}
	}()
	t.Cleanup(func() { time.Sleep(callDuration) })
	return node, []*client.Client{node.connectClient(node.newClientConfig(security.RoleFrontend))}
}

func TestOverloadedLeaderRefusesWritesBeforeTheyTimeOut(t *testing.T) {
	const callDuration, overloadFactor = 4 * time.Millisecond, 4
	for _, callCount := range []int{3000, 20_000} {
		synctest.Test(t, func(t *testing.T) {
			node, clients := startSlowLeader(t, callDuration)
			account := node.findAccount(1)
			newRequest := func() *cellindexv1.Request { return newPut(account).Envelope() }
			record := recordRequests(clients, newRequest, callCount, callDuration/overloadFactor)
			t.Log(len(record.latencies), "successes; failures:", record.failures)
			require.GreaterOrEqual(t, len(record.latencies), callCount/overloadFactor)
			delete(record.failures, cellindexv1.Error_OVERLOADED)
			require.Empty(t, record.failures)
		})
	}
}
