package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

func TestClient_FollowsRedirectOnceAndForwardsProof(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{})
		region.moveBucket(account, 2)
		requirePut(t, c, account, 2)
		requireGet(t, c, account, 2)

		attempts := region.takeAttempts()
		require.Len(t, attempts, 3)
		require.Equal(t, []byte("proof"), attempts[1].HandoffProof)
		require.Equal(t, CellID(2), c.Locate(account, testBucket))
	})
}

func TestClient_FollowsLongChainOfRedirects(t *testing.T) {
	const lastEpoch = 200
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{})
		span, epoch := region.getSpan(account), uint64(routing.InitialEpoch)
		region.updateState(func() {
			// The bucket alternates between the cells 1 and 2, one move ahead of the call.
			region.refuse = func(*callpb.Call) *cellindexv1.Error {
				if epoch == lastEpoch {
					return nil
				}
				epoch++
				failure := cellindexv1.NewError(cellindexv1.Error_WRONG_CELL, "not the owner")
				failure.Redirect = &cellindexv1.Redirect{Span: span.Proto(), Cell: uint32(2 - epoch%2), Epoch: epoch}
				region.moved[span.First] = failure.Redirect
				return failure
			}
		})
		requirePut(t, c, account, 2)
		require.Equal(t, CellID(2), c.Locate(account, testBucket))
	})
}

func TestClient_FindsAnnouncedDestinationWhenSourceIsDown(t *testing.T) {
	for name, failCell := range map[string]func(*fakeRegion, CellID){
		"silent source": (*fakeRegion).silenceCell,
		"dead source":   (*fakeRegion).stopCell,
	} {
		t.Run(name, func(t *testing.T) {
			runWithRegion(t, func(t *testing.T, region *fakeRegion) {
				c, account := connectAndWrite(t, region, Config{})
				region.publishChange(routing.Change{
					SetRoutes: []routing.Route{{Span: region.getSpan(account), Cell: 1, Epoch: 1, MoveDestination: 2}},
				})
				require.NoError(t, c.RefreshMap(t.Context()))
				region.moveBucket(account, 2)
				failCell(region, 1)
				requirePut(t, c, account, 2)
			})
		})
	}
}

func TestClient_IgnoresWrongRouteInNewerMap(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{})
		region.publishChange(routing.Change{SetRoutes: []routing.Route{{Span: routing.FullSpan, Cell: 2, Epoch: 9}}})
		require.NoError(t, c.RefreshMap(t.Context()))

		requirePut(t, c, account, 2)
		require.Len(t, region.takeAttempts(), 1)
		requirePut(t, c, region.findAccount(1, account), 1)
	})
}

func TestClient_FindsNewLeaderDespiteWrongNodesInNewerMap(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{})
		region.publishChange(routing.Change{SetCells: []routing.Cell{{ID: 1, Nodes: []string{"node-2-1"}}}})
		require.NoError(t, c.RefreshMap(t.Context()))

		nodes := region.cells[1].nodes
		nodes[0].server.Stop()
		region.electLeader(nodes[1], nodes[2])
		requirePut(t, c, account, 2)
	})
}

func TestRouteTable_LatestConfirmationWins(t *testing.T) {
	const keyCount = 16
	newKey := func(index int) routing.Key { return routing.Key{routing.KeySize - 1: byte(index)} }
	rapid.Check(t, func(t *rapid.T) {
		table := &routeTable{}
		table.confirmOwner(routing.FullSpan, 0, &callpb.Reply{SpanTime: 1}, 1)
		var expected [keyCount]CellID
		for cell := range CellID(10) {
			first := rapid.IntRange(0, keyCount-1).Draw(t, "first")
			last := rapid.IntRange(first, keyCount-1).Draw(t, "last")
			span := routing.Span{First: newKey(first), Last: newKey(last)}
			table.confirmOwner(span, cell, &callpb.Reply{SpanTime: 1}, 1)
			for index := range keyCount {
				if first <= index && index <= last {
					expected[index] = cell
				}
				actual, _ := table.lookupOwner(newKey(index).Start())
				require.Equal(t, expected[index], actual)
			}
		}
	})
}

func TestClient_SeparatesTheClocksOfASplitSpan(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, neighbor := connectAndWrite(t, region, Config{})
		returned := region.findAccount(1, neighbor)
		reply := &callpb.Reply{SpanTime: int64(time.Since(region.spanTimeOrigin))}
		c.routes.confirmOwner(routing.FullSpan, 1, reply, c.now())
		region.updateState(func() { region.timeOffsets = map[string]time.Duration{returned: 20 * time.Second} })
		requireGet(t, c, returned, 0)
		requireGet(t, c, neighbor, 1)
		requireGet(t, c, returned, 0)
		for _, account := range []string{neighbor, returned} {
			_, owner := c.routes.lookupOwner(region.getSpan(account).Start())
			expected := time.Since(region.spanTimeOrigin) + region.timeOffsets[account]
			require.EqualValues(t, expected, owner.estimateTime(c.now()))
		}
	})
}
