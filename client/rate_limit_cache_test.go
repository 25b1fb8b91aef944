package client

import (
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
