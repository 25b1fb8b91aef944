package callserver

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/rpc/callpb"
	"github.com/vokara/cellindex/internal/rpc/transport/transporttest"
)

func TestRateLimitChargesANewLeaderOnceForItsOwnFollowerReads(t *testing.T) {
	const limit, readCount, interval = 100, 270, time.Second / 90
	synctest.Test(t, func(t *testing.T) {
		node := startTestNodeOn(t, transporttest.NewNetwork(), nil)
		account := node.findAccount(1)
		node.setRateLimits(&cellindexv1.RateLimit{Account: account, CallsPerSecond: limit})
		stream, replies := node.openStream()
		countAdmitted := func(call *callpb.Call, callCount int, delay time.Duration) (admittedCount int) {
			request := &cellindexv1.GetObjectRequest{Account: account, Bucket: "photos", Key: "k"}
			call.Cell, call.Request, call.TimeoutMilliseconds = 1, request.Envelope(), 1000
			for range callCount {
				require.NoError(t, stream.Send(call))
				if (<-replies).Error.GetReason() != cellindexv1.Error_RATE_LIMITED {
					admittedCount++
				}
				time.Sleep(delay)
			}
			return admittedCount
		}
		require.Equal(t, readCount, countAdmitted(&callpb.Call{AllowFollower: true}, readCount, interval))
		report := &callpb.Call{AccountFollowerReadCount: readCount, AccountFollowerReadAgeMilliseconds: 3000}
		require.Equal(t, 1, countAdmitted(report, 1, interval))
		require.Equal(t, readCount, countAdmitted(&callpb.Call{}, readCount, interval))

		require.InDelta(t, limit, countAdmitted(&callpb.Call{AllowFollower: true}, 2*limit, 0), limit/10,
			"the limit covers follower reads too")
	})
}
