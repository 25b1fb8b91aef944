package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

func TestClient_RejectionByTheNodeDoesNotCoverAnEarlierAttempt(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{})
		nodes := region.cells[1].nodes
		region.updateState(func() { nodes[0].silent = true })
		results := startPuts(c, account, 1)
		region.updateState(func() {
			require.Equal(t, 2, region.counters[account])
			region.refuse = func(*callpb.Call) *cellindexv1.Error {
				return cellindexv1.NewError(cellindexv1.Error_PERMISSION_DENIED, "the certificate lacks the account")
			}
		})
		region.electLeader(nodes[1], nodes[2])
		requireFailure(t, <-results, cellindexv1.Error_OUTCOME_UNKNOWN, cellindexv1.Error_UNKNOWN)
		requireFailure(t, <-startPuts(c, account, 1), cellindexv1.Error_PERMISSION_DENIED, cellindexv1.Error_REJECTED)
	})
}

func TestClient_RejectionByTheCellCoversAnEarlierAttempt(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{})
		nodes := region.cells[1].nodes
		region.updateState(func() { nodes[0].silent = true })
		put, results := newPut(account), make(chan error, 1)
		put.IfMatch = "etag"
		c.Start(put.Envelope(), 0, func(_ *cellindexv1.Response, err error) { results <- err })
		synctest.Wait()
		region.electLeader(nodes[1], nodes[2])
		requireFailure(t, <-results, cellindexv1.Error_PRECONDITION_FAILED, cellindexv1.Error_REJECTED)
	})
}

func TestClient_EachAttemptExpiresWithTheCallByTheClockThatItNames(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{})
		nodes, endTime := region.cells[1].nodes, time.Now().Add(DefaultCallTimeout)
		region.updateState(func() { nodes[0].silent, region.attempts = true, nil })
		results := startPuts(c, account, 1)
		region.updateState(func() {
			region.spanTimeOrigin = region.spanTimeOrigin.Add(time.Hour) // The time has stood still.
			clear(region.results)
		})
		region.electLeader(nodes[1], nodes[2])
		require.Error(t, <-results)
		secondEndTime := time.Now().Add(DefaultCallTimeout)
		requirePut(t, c, account, 3)

		region.updateState(func() {
			first, last := region.attempts[0], region.attempts[len(region.attempts)-1]
			require.NotEqual(t, first.ClockId, last.ClockId)
			// The fake's clock ID is the origin of its span time.
			require.Equal(t, endTime.UnixNano(), int64(first.ClockId)+first.AttemptDeadline)
			require.Equal(t, secondEndTime.UnixNano(), int64(last.ClockId)+last.AttemptDeadline)
		})
	})
}
