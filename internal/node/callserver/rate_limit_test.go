package callserver

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/rpc/callpb"
	"github.com/vokara/cellindex/internal/rpc/security"
	"github.com/vokara/cellindex/internal/rpc/transport/transporttest"
)

func (n *testNode) setRateLimits(limits ...*cellindexv1.RateLimit) {
	backup, err := (&peerpb.ControlState{ReplicaCount: 3, RateLimits: limits}).MarshalVT()
	require.NoError(n.t, err)
	n.routingMap, err = n.routingMap.Apply(routing.Change{ControlBackup: backup})
	require.NoError(n.t, err)
	require.NoError(n.t, n.server.config.Maps.Set(n.routingMap))
}

func TestRateLimitsRefuseOnlyTheirScopeAndAreReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := startTestNodeOn(t, transporttest.NewNetwork(), nil)
		caller := node.connectClient(node.newClientConfig(security.RoleFrontend))
		// countAnswers sends 1,000 calls/s to each bucket for 3 s.
		countAnswers := func(paths ...string) []int {
			answerCounts := make([]int, len(paths))
			for range 3000 {
				for i, path := range paths {
					request := newGet("")
					request.Account, request.Bucket, _ = strings.Cut(path, "/")
					if _, err := caller.GetObject(t.Context(), request); err != nil {
						require.ErrorIs(t, err, cellindexv1.Error_RATE_LIMITED)
					} else {
						answerCounts[i]++
					}
				}
				time.Sleep(time.Millisecond)
			}
			return answerCounts
		}

		node.setRateLimits(
			&cellindexv1.RateLimit{Account: "acme", Bucket: "logs", CallsPerSecond: 100},
			&cellindexv1.RateLimit{Account: "globex", CallsPerSecond: 200})
		counts := countAnswers("acme/logs", "acme/photos", "globex/logs", "globex/photos")
		require.InDelta(t, 400, counts[0], 20, "three seconds and a burst of one")
		require.Equal(t, 3000, counts[1])
		require.InDelta(t, 800, counts[2]+counts[3], 40)

		node.setRateLimits()
		time.Sleep(time.Second)
		require.Equal(t, []int{3000, 3000}, countAnswers("acme/logs", "globex/logs"))

		refusedCount := 0
		for _, cell := range node.server.config.Statistics.Cells() {
			totals := cell.Clients.CopyTotals()
			refusedCount += int(totals[callpb.NewResult("GetObject", cellindexv1.Error_RATE_LIMITED, 0)])
		}
		require.Equal(t, 9000-counts[0]-counts[2]-counts[3], refusedCount, "most were refused in the client")

		node.setRateLimits(
			&cellindexv1.RateLimit{CallsPerSecond: 100}, &cellindexv1.RateLimit{Account: "globex", CallsPerSecond: 200})
		require.InDeltaSlice(t, []int{400, 400, 400, 800},
			countAnswers("acme/logs", "initech/logs", "umbrella/logs", "globex/logs"), 40, "a default for each account")
	})
}

func TestRateLimitOfAnAccountCountsFollowerReadsOfAllBuckets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := startTestNodeOn(t, transporttest.NewNetwork(), nil)
		account := node.findAccount(1)
		node.setRateLimits(
			&cellindexv1.RateLimit{Account: account, CallsPerSecond: 100},
			&cellindexv1.RateLimit{Account: account, Bucket: "logs", CallsPerSecond: 1})
		stream, replies := node.openStream()
		checkRead := func(bucket string, followerReadCount uint32, isRefused, isAccountLimited bool) {
			request := &cellindexv1.GetObjectRequest{Account: account, Bucket: bucket, Key: "k"}
			require.NoError(t, stream.Send(&callpb.Call{
				Cell: 1, Request: request.Envelope(), TimeoutMilliseconds: 1000,
				AccountFollowerReadCount: followerReadCount,
			}))
			reply := <-replies
			require.Equal(t, isRefused, reply.Error.GetReason() == cellindexv1.Error_RATE_LIMITED)
			require.Equal(t, isAccountLimited, reply.AccountRateLimited)
		}
		checkRead("logs", 0, false, false)
		// The bucket's limit refuses the call, and the account is charged its report nevertheless.
		checkRead("logs", 100, true, false)
		checkRead("photos", 0, true, true)
	})
}

func TestRateLimitCountsARequestOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := startTestNodeOn(t, transporttest.NewNetwork(), nil)
		account := node.findAccount(1)
		moved := routing.SingleKeySpan(node.routingMap.Hasher().Key(account, testBucket))
		var err error
		node.routingMap, err = node.routingMap.Apply(
			routing.Change{SetRoutes: []routing.Route{{Span: moved, Cell: 1, Epoch: 3}}})
		require.NoError(t, err)
		node.setRateLimits(&cellindexv1.RateLimit{Account: account, CallsPerSecond: 1})
		caller := node.connectClient(node.newClientConfig(security.RoleFrontend))
		_, err = caller.ListBuckets(t.Context(), &cellindexv1.ListBucketsRequest{Account: account})
		require.NoError(t, err, "the listing has three spans")

		time.Sleep(time.Second)
		stream, replies := node.openStream()
		request := &cellindexv1.DeleteObjectRequest{Account: account, Bucket: testBucket, Key: "k"}
		sendAttempt := func(deadline int64) *cellindexv1.Error {
			require.NoError(t, stream.Send(&callpb.Call{
				Cell: 1, Request: request.Envelope(), TimeoutMilliseconds: 1000,
				RequestId: client.NewRequestID(), CommitDeadline: deadline,
			}))
			return (<-replies).Error
		}
		require.Nil(t, sendAttempt(callpb.PassedDeadline))
		require.Nil(t, sendAttempt(int64(time.Hour)))
		require.Equal(t, cellindexv1.Error_RATE_LIMITED, sendAttempt(int64(time.Hour)).GetReason())
	})
}
