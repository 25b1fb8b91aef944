package callserver

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/rpc/security"
	"github.com/vokara/cellindex/internal/rpc/transport/transporttest"
	"github.com/vokara/cellindex/internal/testing/knownissue"
)

func TestServer_ReportsTheQueueDelayOfEachCell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resumed := make(chan struct{})
		node := startTestNodeOn(t, transporttest.NewNetwork(), func(*cell.Call) { <-resumed })
		clients := []*client.Client{node.connectClient(node.newClientConfig(security.RoleFrontend))}
		var flood sync.WaitGroup
		flood.Go(func() { recordCalls(clients, node.findAccount(1), 2000, time.Millisecond) })
		// The first calls fill the batches of the node, and the others wait.
		time.Sleep(3 * time.Second)
		stalledDelay, otherDelay := node.server.GetQueueDelay(1), node.server.GetQueueDelay(2)
		close(resumed)
		flood.Wait()
		require.Greater(t, stalledDelay, 500*time.Millisecond)
		require.Zero(t, otherDelay)
		require.Zero(t, node.server.GetQueueDelay(1))
	})
}

// A follower's own queue is usually empty, so its leader cannot tell whether its node has capacity for the cell.
func TestKnownIssueReplicaDoesNotReportTheOverloadOfItsNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resumed := make(chan struct{})
		node := startTestNodeOn(t, transporttest.NewNetwork(), func(*cell.Call) { <-resumed })
		clients := []*client.Client{node.connectClient(node.newClientConfig(security.RoleFrontend))}
		var floods sync.WaitGroup
		for _, account := range node.findAccounts(1, 2) {
			floods.Go(func() { recordCalls(clients, account, 2000, time.Millisecond) })
		}
		time.Sleep(3 * time.Second)
		overloadedDelay, otherDelay := node.server.GetQueueDelay(1), node.server.GetQueueDelay(2)
		close(resumed)
		floods.Wait()
		require.Greater(t, overloadedDelay, 500*time.Millisecond)
		knownissue.ExpectFailure(t, "failures-near-capacity", otherDelay == 0)
	})
}
