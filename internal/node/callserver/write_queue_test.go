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
	"github.com/vokara/cellindex/internal/testing/knownissue"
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

func (q queuedCompleter) CompleteCall(result *cell.Result) {
	q.queue <- func() { q.Completer.CompleteCall(result) }
}

// Admission does not measure the wait in the proposal queue, so it admits calls that will time out there.
func TestKnownIssueCallsTimeOutBehindAdmission(t *testing.T) {
	const callCount, callDuration = 3000, 4 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		queue := make(chan func(), callCount)
		node := startTestNodeOn(t, transporttest.NewNetwork(), func(c *cell.Call) {
			c.Completer = queuedCompleter{c.Completer, queue}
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
		clients := []*client.Client{node.connectClient(node.newClientConfig(security.RoleFrontend))}
		failures := recordCalls(clients, node.findAccount(1), callCount, callDuration/4).failures
		knownissue.ExpectFailure(t, "write-queue-delay", failures[cellindexv1.Error_UNAVAILABLE] > 0)
	})
}
