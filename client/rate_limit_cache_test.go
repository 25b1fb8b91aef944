package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func TestCachedRefusalAppliesOnlyToItsAccount(t *testing.T) {
	var cache rateLimitCache
	refusal := cellindexv1.Errorf(cellindexv1.Error_RATE_LIMITED, "limited")
	cache.addRefusal(&call{account: "alpha", failure: refusal}, 0)
	require.Same(t, refusal, cache.findRefusal(&call{account: "alpha"}, 0))
	require.Nil(t, cache.findRefusal(&call{account: "beta"}, 0))
}

func TestCachedRefusalOfABucketSparesTheListingOfItsSpan(t *testing.T) {
	var cache rateLimitCache
	refusal := cellindexv1.Errorf(cellindexv1.Error_RATE_LIMITED, "limited")
	cache.addRefusal(&call{account: "alpha", request: newGet("alpha").Envelope(), failure: refusal}, 0)
	listing := (&cellindexv1.ListBucketsRequest{Account: "alpha"}).Envelope()
	require.Nil(t, cache.findRefusal(&call{account: "alpha", request: listing}, 0))
}

func TestClient_ChargesFollowerReadsToTheirOwnBucket(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, reader := connectAndWrite(t, region, Config{FollowerReads: true})
		neighbor := region.findAccount(1, reader)
		for range 100 {
			for range 9 {
				requireGet(t, c, reader, 1)
			}
			requireGet(t, c, neighbor, 0)
		}
		requirePut(t, c, reader, 2)
		requirePut(t, c, neighbor, 1)
		actual := make(map[string]uint32)
		for _, attempt := range region.takeAttempts() {
			actual[attempt.Request.Account()] += 1 + attempt.BucketFollowerReadCount
		}
		require.Equal(t, map[string]uint32{reader: 901, neighbor: 101}, actual)
	})
}

func TestClient_ChargesCallsThatWaitedForALeaderToUnusedAllowance(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{})
		nodes := region.cells[1].nodes
		nodes[0].server.Stop()
		time.Sleep(time.Second)
		results := startPuts(c, account, 1)
		time.Sleep(time.Second)
		region.electLeader(nodes[1], nodes[2])
		require.NoError(t, <-results)
		requirePut(t, c, account, 3)
		attempts := region.takeAttempts()
		require.Len(t, attempts, 2)
		require.True(t, attempts[0].ChargeUnusedAllowance)
		require.False(t, attempts[1].ChargeUnusedAllowance)
	})
}

// readDistinctBuckets reads each of bucketCount buckets once, 10 ms apart.
func readDistinctBuckets(t *testing.T, c *Client, account string, bucketCount int) {
	for i := range bucketCount {
		request := newGet(account)
		request.Bucket = fmt.Sprint("bucket-", i)
		_, err := c.GetObject(t.Context(), request)
		require.NoError(t, err)
		time.Sleep(10 * time.Millisecond)
	}
}

func TestClient_ChargesFollowerReadsOfManyBucketsToTheirAccount(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		const bucketCount = 900
		c, account := connectAndWrite(t, region, Config{FollowerReads: true})
		readDistinctBuckets(t, c, account, bucketCount)
		requirePut(t, c, account, 2)
		require.NotZero(t, c.Stats().FollowerReads)
		var chargedCount uint32
		for _, attempt := range region.takeAttempts() {
			chargedCount += 1 + attempt.AccountFollowerReadCount
			require.Equal(t, 10*attempt.AccountFollowerReadCount, attempt.AccountFollowerReadAgeMilliseconds)
		}
		require.EqualValues(t, bucketCount+1, chargedCount)
	})
}

func TestClient_SpreadsReadsOfOtherBucketsUnlessTheAccountIsLimited(t *testing.T) {
	for _, isAccountLimited := range []bool{false, true} {
		runWithRegion(t, func(t *testing.T, region *fakeRegion) {
			c, account := connectAndWrite(t, region, Config{FollowerReads: true})
			region.updateState(func() { region.isAccountLimited = isAccountLimited })
			refuseAccount(region, account, cellindexv1.Error_RATE_LIMITED)
			require.ErrorIs(t, <-startPuts(c, account, 1), cellindexv1.Error_RATE_LIMITED)
			region.updateState(func() { region.refuse = nil })
			readDistinctBuckets(t, c, account, 100)
			require.Equal(t, isAccountLimited, c.Stats().FollowerReads == 0)
		})
	}
}

func TestClient_ChargesCallsToASilentLeaderToUnusedAllowance(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		c, account := connectAndWrite(t, region, Config{})
		region.updateState(func() { region.cells[1].nodes[0].replyDelay = 2 * time.Second })
		first := startPuts(c, account, 1)
		time.Sleep(time.Second)
		require.NoError(t, <-startPuts(c, account, 1))
		require.NoError(t, <-first)
		require.NoError(t, <-startPuts(c, account, 1))
		var flags []bool
		for _, attempt := range region.takeAttempts() {
			flags = append(flags, attempt.ChargeUnusedAllowance)
		}
		require.Equal(t, []bool{false, true, false}, flags)
	})
}

func TestClient_DoesNotReportAReadThatItHasHedgedToTheLeader(t *testing.T) {
	runWithRegion(t, func(t *testing.T, region *fakeRegion) {
		const readCount = 20
		c, account := connectAndWrite(t, region, Config{FollowerReads: true})
		nodes := region.cells[1].nodes
		region.updateState(func() { nodes[1].replyDelay, nodes[2].replyDelay = time.Second, time.Second })
		for range readCount {
			requireGet(t, c, account, 1)
			time.Sleep(maxLatencyLifetime + time.Second)
		}
		require.NotZero(t, c.Stats().Hedges)
		requirePut(t, c, account, 2)
		var bucketCharge, accountCharge uint32
		for _, attempt := range region.takeAttempts() {
			bucketCharge += 1 + attempt.BucketFollowerReadCount
			accountCharge += 1 + attempt.AccountFollowerReadCount
		}
		require.EqualValues(t, readCount+1, bucketCharge)
		require.EqualValues(t, readCount+1, accountCharge)
	})
}
