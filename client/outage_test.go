package client

import (
	"context"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

func (r *fakeRegion) stopCell(id CellID) {
	for _, node := range r.cells[id].nodes {
		node.server.Stop()
	}
}

func (r *fakeRegion) silenceCell(id CellID) {
	r.updateState(func() {
		for _, node := range r.cells[id].nodes {
			node.silent = true
		}
	})
}

func (r *fakeRegion) completeMove(account string, destination CellID) {
	r.moveBucket(account, destination)
	r.publishChange(routing.Change{SetRoutes: []routing.Route{{Span: r.getSpan(account), Cell: destination, Epoch: 2}}})
}

// offerPuts starts 100 calls per second, and ignores their results.
func offerPuts(c *Client, account string, duration time.Duration) {
	const interval = 10 * time.Millisecond
	for range duration / interval {
		startPuts(c, account, 1)
		time.Sleep(interval)
	}
}

// connectAndMove returns a client that has written to a bucket in cell 1, and again after its move to cell 2.
func connectAndMove(t *testing.T, region *fakeRegion, config Config) (_ *Client, account string) {
	c, account := connectAndWrite(t, region, config)
	region.completeMove(account, 2)
	require.NoError(t, c.RefreshMap(t.Context()))
	requirePut(t, c, account, 2)
	region.takeAttempts()
	return c, account
}

func TestClient_SendsFewCallsOfALostCellToTheFormerOwner(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndMove(t, region, Config{})
		region.stopCell(2)
		offerPuts(c, account, 20*time.Second)
		require.LessOrEqual(t, len(region.takeAttempts()), 30)
	})
}

func TestClient_PollsLessOftenAsAnOutageLasts(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{})
		region.silenceCell(1)
		offerPuts(c, account, time.Minute)
		require.LessOrEqual(t, region.maps.pollCount.Load(), int64(55))
	})
}

func TestClient_ForwardsAllWaitingCallsOnceAnotherCellAnswersOne(t *testing.T) {
	const callCount = 1000
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{})
		region.stopCell(1)
		offerPuts(c, region.findAccount(1, account), 20*time.Second)

		results := startPuts(c, account, callCount)
		region.completeMove(account, 2)
		require.NoError(t, c.maps.store.Set(region.maps.Current()))
		for range callCount {
			require.NoError(t, <-results)
		}
		requireGet(t, c, account, 1+callCount)
	})
}

// The bucket moves from cell 1 to cell 3, and on to cell 2 when cell 3 is removed.
func TestClient_FindsTheOwnerAfterARedirectToARemovedCell(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{})
		span := region.getSpan(account)
		region.moveBucket(account, 2)
		region.updateState(func() {
			region.cells[1].staleRedirect = &cellindexv1.Redirect{Span: span.Proto(), Cell: 3, Epoch: 2}
		})
		region.publishChange(routing.Change{SetRoutes: []routing.Route{{Span: span, Cell: 2, Epoch: 3}}})
		require.NoError(t, c.RefreshMap(t.Context()))
		requirePut(t, c, account, 2)
	})
}

func TestClient_PollsInEachRoundWhileManyCallsArrivePerTick(t *testing.T) {
	const outageDuration, arrivalInterval = 2 * time.Second, tickInterval / 33
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{})
		region.updateState(func() { region.cells[1].nodes[0].state.IsLeader = false })
		region.maps.pollCount.Store(0)
		for range outageDuration / arrivalInterval {
			startPuts(c, account, 1)
			time.Sleep(arrivalInterval)
		}
		require.GreaterOrEqual(t, region.maps.pollCount.Load(), int64(outageDuration/searchInterval)-2)
	})
}

func TestClient_FailsNoCallInAnElectionWhileTheFormerOwnerIsLost(t *testing.T) {
	const callCount, maxCallCount = 100, 1000
	for _, lostCellCallCount := range []int{0, maxCallCount} {
		runWithRegion(t, func(t *testing.T, region *fakeRegion) {
			c, account := connectAndMove(t, region, Config{MaxCallsPerCell: maxCallCount})
			region.stopCell(1)
			offerPuts(c, region.findAccount(1, account), 20*time.Second)
			time.Sleep(DefaultCallTimeout)
			// Only calls of different accounts can fill the session.
			for i, startedCount := 0, 0; startedCount < lostCellCallCount; i++ {
				if other := strconv.Itoa(i); c.Locate(other, testBucket) == 1 {
					startPuts(c, other, 1)
					startedCount++
				}
			}

			nodes := region.cells[2].nodes
			nodes[0].server.Stop()
			results := startPuts(c, account, callCount)
			time.Sleep(3 * time.Second)
			region.electLeader(nodes[1], nodes[2])
			for range callCount {
				require.NoError(t, <-results)
			}
			requireGet(t, c, account, 2+callCount)
		})
	}
}

func TestClient_FailsEachWaitingCallAtItsOwnTimeout(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{})
		region.stopCell(1)
		timeouts := []time.Duration{time.Minute, 30 * time.Millisecond, 3 * time.Second, 400 * time.Millisecond}
		startTime, delays := time.Now(), make(chan time.Duration, len(timeouts))
		for _, timeout := range timeouts {
			c.Start(newGet(account).Envelope(), timeout, func(*cellindexv1.Response, error) {
				delays <- time.Since(startTime) - timeout
			})
		}
		for range timeouts {
			require.InDelta(t, tickInterval/2, <-delays, float64(tickInterval/2))
		}
	})
}

func TestClient_NeverRetriesCallThatWasCanceledInItsBackoff(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{})
		ctx, cancel := context.WithCancel(t.Context())
		region.updateState(func() {
			region.refuse = func(*callpb.Call) *cellindexv1.Error {
				region.refuse = nil
				time.AfterFunc(time.Microsecond, cancel)
				return cellindexv1.NewError(cellindexv1.Error_MOVING, "moving")
			}
		})
		_, err := c.PutObject(ctx, newPut(account))
		require.ErrorIs(t, err, context.Canceled)
		time.Sleep(time.Second)
		requireGet(t, c, account, 1)
	})
}

func TestClient_PollsOtherNodesWhileItsMapSourceIsSilent(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{CallTimeout: 2 * time.Second})
		region.silenceCell(1)
		region.completeMove(account, 2)
		region.maps.lastSilentPoll.Store(region.maps.pollCount.Load() + replicaCount)
		requirePut(t, c, account, 2)
	})
}

func (r *fakeRegion) delayReplies(id CellID, delay time.Duration) {
	r.updateState(func() {
		for _, node := range r.cells[id].nodes {
			node.replyDelay = delay
		}
	})
}

// slowReplyDelay is longer than a session waits before it looks for another owner.
const slowReplyDelay = refreshInterval + 100*time.Millisecond

func TestClient_CompletesCallsOfAMovingBucketOnSlowCells(t *testing.T) {
	for name, changeRegion := range map[string]func(region *fakeRegion, account string){
		"moved":                   func(region *fakeRegion, account string) { region.completeMove(account, 2) },
		"moved, with a stale map": func(region *fakeRegion, account string) { region.moveBucket(account, 2) },
		"being copied": func(region *fakeRegion, account string) {
			route := routing.Route{Span: region.getSpan(account), Cell: 1, Epoch: 1, MoveDestination: 2}
			region.publishChange(routing.Change{SetRoutes: []routing.Route{route}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRegion(t, func(t *testing.T, region *fakeRegion) {
				c, account := connectAndWrite(t, region, Config{})
				changeRegion(region, account)
				require.NoError(t, c.RefreshMap(t.Context()))
				region.delayReplies(1, slowReplyDelay)
				region.delayReplies(2, slowReplyDelay)
				for i := range 3 {
					requirePut(t, c, account, 2+i)
					requireGet(t, c, account, 2+i)
				}
			})
		})
	}
}

func TestClient_KeepsASlowWriteInTheSourceOfAMove(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{})
		route := routing.Route{Span: region.getSpan(account), Cell: 1, Epoch: 1, MoveDestination: 2}
		region.publishChange(routing.Change{SetRoutes: []routing.Route{route}})
		require.NoError(t, c.RefreshMap(t.Context()))
		const commitDelay = 3 * time.Second
		region.delayReplies(1, commitDelay)
		region.delayReplies(2, commitDelay)
		requirePut(t, c, account, 2)
	})
}

func TestClient_AbandonsNoAttemptOnASlowCellForTheFormerOwner(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndMove(t, region, Config{})
		region.delayReplies(2, slowReplyDelay)
		requirePut(t, c, account, 3)
		require.Len(t, region.takeAttempts(), 1)
	})
}
