package client

import (
	"context"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

func newPut(account string) *cellindexv1.PutObjectRequest {
	return &cellindexv1.PutObjectRequest{Account: account, Bucket: testBucket, Key: "counter"}
}

func newGet(account string) *cellindexv1.GetObjectRequest {
	return &cellindexv1.GetObjectRequest{Account: account, Bucket: testBucket, Key: "counter"}
}

func requirePut(t *testing.T, c *Client, account string, expectedCounter int) {
	t.Helper()
	response, err := c.PutObject(t.Context(), newPut(account))
	require.NoError(t, err)
	require.Equal(t, strconv.Itoa(expectedCounter), response.VersionId)
}

func requireGet(t *testing.T, c *Client, account string, expectedCounter int) {
	t.Helper()
	response, err := c.GetObject(t.Context(), newGet(account))
	require.NoError(t, err)
	require.Equal(t, strconv.Itoa(expectedCounter), response.Object.VersionId)
}

func requireFailure(
	t *testing.T,
	err error,
	expectedReason cellindexv1.Error_Reason,
	expectedOutcome cellindexv1.Error_Outcome,
) {
	t.Helper()
	require.ErrorIs(t, err, expectedReason)
	require.Equal(t, expectedOutcome, cellindexv1.AsError(err).Outcome)
}

// startPuts returns a channel that receives the error of each call.
func startPuts(c *Client, account string, count int) <-chan error {
	results := make(chan error, count)
	for range count {
		c.Start(newPut(account).Envelope(), 0, func(_ *cellindexv1.Response, err error) { results <- err })
	}
	return results
}

// connectAndWrite returns a client that has written once to an account of cell 1.
func connectAndWrite(t *testing.T, region *fakeRegion, config Config) (_ *Client, account string) {
	c, account := region.connectClient(config), region.findAccount(1)
	requirePut(t, c, account, 1)
	region.takeAttempts()
	return c, account
}

func TestClient_CallsThatAreAnsweredInTimeCauseNoTick(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account, _ := connectAndCheck(t, region)
		getLastTickTime := func() time.Duration {
			s := c.getSession(1)
			s.lock()
			defer s.dispatchAndUnlock()
			return s.timer.lastTickTime
		}
		expected := getLastTickTime()
		for range 10 {
			time.Sleep(2 * tickInterval)
			requireGet(t, c, account, 1)
		}
		require.Equal(t, expected, getLastTickTime())
	})
}

func TestClient_NeedsOneAttemptOnceItKnowsTheSpan(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{})
		time.Sleep(time.Minute)
		request := newPut(account)
		_, err := c.PutObject(t.Context(), request)
		require.NoError(t, err)
		require.True(t, request.EqualVT(newPut(account)), "the request was modified")
		requireGet(t, c, account, 2)
		require.Len(t, region.takeAttempts(), 2)
	})
}

func TestNew_NamesUnreachableEndpoints(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		_, err := New(t.Context(), Config{Endpoints: []string{"absent"}, Network: region.network})
		require.ErrorContains(t, err, "get routing map from absent")
	})
}

func TestNew_UsesCachedMapWhenEndpointsAreDown(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		config := Config{MapCacheFile: filepath.Join(t.TempDir(), "map")}
		region.connectClient(config).Close()
		for _, cell := range region.cells {
			cell.nodes[0].server.Stop()
			region.electLeader(cell.nodes[1], cell.nodes[2])
		}
		requirePut(t, region.connectClient(config), region.findAccount(1), 1)
	})
}

func TestClient_Ping(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c := region.connectClient(Config{})
		require.NoError(t, c.Ping(t.Context(), "node-1-2"))
		region.cells[1].nodes[1].server.Stop()
		require.Error(t, c.Ping(t.Context(), "node-1-2"))
		require.ErrorContains(t, c.Ping(t.Context(), "absent"), "not in the routing map")
	})
}

func TestClient_CanceledMutationInFlightHasUnknownOutcome(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{})
		region.updateState(func() { region.cells[1].nodes[0].silent = true })
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Second, cancel)
		_, err := c.PutObject(ctx, newPut(account))
		requireFailure(t, err, cellindexv1.Error_OUTCOME_UNKNOWN, cellindexv1.Error_UNKNOWN)
		require.ErrorIs(t, err, context.Canceled)
	})
}

func TestClient_NeverSendsMutationThatItReportedAsNotApplied(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{})
		nodes := region.cells[1].nodes
		region.updateState(func() { nodes[0].state.IsLeader = false })
		ctx, cancel := context.WithTimeout(t.Context(), time.Second+tickInterval/2)
		defer cancel()
		_, err := c.PutObject(ctx, newPut(account))
		requireFailure(t, err, cellindexv1.Error_UNAVAILABLE, cellindexv1.Error_NOT_APPLIED)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.EqualError(t,
			err,
			`PutObject in bucket "photos": cell-001: no result after 1.005s: no leader: not the leader`,
		)

		region.electLeader(nodes[1], nodes[2])
		requireGet(t, c, account, 1)
	})
}

func TestClient_CloseFailsIncompleteAndLaterCalls(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{})
		region.updateState(func() { region.cells[1].nodes[0].silent = true })
		results := startPuts(c, account, 1)
		require.NoError(t, c.Close())
		requireFailure(t, <-results, cellindexv1.Error_OUTCOME_UNKNOWN, cellindexv1.Error_UNKNOWN)
		requireFailure(t, <-startPuts(c, account, 1), cellindexv1.Error_UNAVAILABLE, cellindexv1.Error_NOT_APPLIED)
	})
}

func TestClient_RejectsOversizedRequestWithoutSendingIt(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{})
		request := newPut(account)
		request.Key = strings.Repeat("k", callpb.MaxCallSize)
		_, err := c.PutObject(t.Context(), request)
		requireFailure(t, err, cellindexv1.Error_INVALID_ARGUMENT, cellindexv1.Error_REJECTED)
		require.Empty(t, region.takeAttempts())
	})
}
