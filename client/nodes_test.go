package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
)

// loseCell returns a client that has had calls for cell 1 during outageDuration since that cell's nodes stopped.
func loseCell(t *testing.T, region *fakeRegion, outageDuration time.Duration) (_ *Client, account string) {
	c, account := connectAndWrite(t, region, Config{})
	region.stopCell(1)
	for range outageDuration / time.Second {
		c.Start(newGet(account).Envelope(), 0, func(*cellindexv1.Response, error) {})
		time.Sleep(time.Second)
	}
	return c, account
}

// A thousand further stalled sessions space the probe rounds and checks by 2 s.
func TestClient_ReadsWithinARedialIntervalOfANodesReturn(t *testing.T) {
	for _, returningIndex := range []int{0, 1} {
		runWithRegion(t, func(t *testing.T, region *fakeRegion) {
			c, account := loseCell(t, region, 2*maxRedialDuration+5*time.Second)
			c.stalls.count.Add(1000)
			time.Sleep(time.Second)
			time.AfterFunc(20*time.Millisecond, region.cells[1].nodes[returningIndex].startServer)
			require.Less(t, measureGets(t, c, account, 1), 2*replicaCount*redialIntervalPerNode)
		})
	}
}

func TestClient_QueuedReadGoesToAFollowerAsSoonAsThatAnswersAProbe(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		const outageDuration = 2 * time.Second
		c, account := loseCell(t, region, time.Second)
		follower := region.cells[1].nodes[1]
		region.updateState(func() { follower.probeDelay = 2 * tickInterval })
		time.AfterFunc(outageDuration, follower.startServer)
		require.Less(t, measureGets(t, c, account, 1), outageDuration+refreshInterval/2)
	})
}

func TestClient_FindsTheNewNodeOfACellWhoseNodesAreDown(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := loseCell(t, region, 5*time.Second)
		added := region.addNode(1)
		region.electLeader(added, added)
		region.publishChange(routing.Change{
			SetNodes: []routing.Node{{Name: added.address, Rack: added.address, Address: added.address}},
			SetCells: []routing.Cell{{ID: 1, Nodes: []string{added.address}}},
		})
		require.NoError(t, c.RefreshMap(t.Context()))
		require.LessOrEqual(t, measureGets(t, c, account, 1), searchInterval+2*tickInterval)
	})
}

func TestClient_StopsRedialingWithoutCalls(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		loseCell(t, region, 5*time.Second)
		region.stopCell(2)
		time.Sleep(DefaultCallTimeout + maxRedialDuration)
		region.network.dialCount.Store(0)
		time.Sleep(time.Minute)

		// Only the reachability check and the map poller remain. A poll asks each source twice,
		// and its connections redial about as often as it polls.
		const nodeCount, pollCount = fakeCellCount * replicaCount, int64(time.Minute / mapPollInterval)
		const pingCount = nodeCount * int64(time.Minute/reachabilityInterval)
		require.LessOrEqual(t, region.network.dialCount.Load(), pingCount+pollCount*(2*maxPollSourceCount+nodeCount))
	})
}
