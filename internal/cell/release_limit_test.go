package cell_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/celltest"
)

// runWithoutLimit is runInCell for a cell whose test takes the part of the control cell.
func runWithoutLimit(t *testing.T, protocolVersion uint32, test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixtureWithOptions(t, celltest.Options{
			ID: 1, Spans: []routing.Span{ownedSpan}, HoldsGarbage: true, ProtocolVersion: protocolVersion,
		})
		f.createBucket(bucketKey)
		test(t, f)
	})
}

func (f *fixture) getLimitStatus() *peerpb.ReleaseLimitStatus {
	return f.FindLeader().Report().ReleaseLimit
}

func (f *fixture) grantLimit(cellTime time.Duration) {
	f.leader.Load().Limiter.Grant(&peerpb.ReleaseLimit{ControlEpoch: 1, CellTime: new(int64(cellTime))})
	time.Sleep(time.Second)
}

func TestGarbageIsDeliveredOnlyUpToTheLimit(t *testing.T) {
	runWithoutLimit(t, peerpb.CurrentProtocol, func(t *testing.T, f *fixture) {
		f.addGarbage()
		time.Sleep(time.Second)
		betweenRecords := f.readSpanTime(bucketKey)
		time.Sleep(time.Second)
		f.addGarbage()
		time.Sleep(time.Hour)
		require.Zero(t, f.countDueGarbage())
		require.Greater(t, time.Duration(f.getLimitStatus().HoldDuration), 59*time.Minute)

		f.grantLimit(betweenRecords)
		require.Equal(t, 1, f.countDueGarbage())
		f.powerCycle(0)
		require.Zero(t, f.countDueGarbage(), "the control cell has not recorded the new term")

		f.grantLimit(time.Duration(f.getLimitStatus().GetRequestedCellTime()))
		require.Equal(t, 2, f.countDueGarbage())
		require.Nil(t, f.getLimitStatus().RequestedCellTime)
		require.Zero(t, f.getLimitStatus().HoldDuration)
	})
}

func TestLocationIsUnreferencedOnlyUpToTheLimit(t *testing.T) {
	runWithoutLimit(t, peerpb.CurrentProtocol, func(t *testing.T, f *fixture) {
		lookup := &cellindexv1.GetBucketRequest{Account: account, Bucket: bucket}
		described := f.requireSuccess(f.newCall(bucketKey, lookup.Envelope())).GetGetBucket()
		resolveLocation := func() cellindexv1.ResolveLocationResponse_State {
			request := &cellindexv1.ResolveLocationRequest{
				Account: account, Bucket: bucket, BucketId: described.Bucket.BucketId,
				Key: "k", Location: []byte("orphan"), WriteDeadline: described.SpanTime,
			}
			return f.requireSuccess(f.newCall(bucketKey, request.Envelope())).GetResolveLocation().State
		}
		time.Sleep(time.Hour)
		f.grantLimit(time.Duration(described.SpanTime))
		require.Equal(t, cellindexv1.ResolveLocationResponse_PENDING, resolveLocation())
		f.grantLimit(time.Duration(described.SpanTime + 1))
		require.Equal(t, cellindexv1.ResolveLocationResponse_UNREFERENCED, resolveLocation())
	})
}

func TestRequestedLimitLeavesHalfOfTheGracePeriod(t *testing.T) {
	runWithoutLimit(t, peerpb.CurrentProtocol, func(t *testing.T, f *fixture) {
		requested := time.Duration(f.getLimitStatus().GetRequestedCellTime())
		require.InDelta(t, celltest.GarbageGracePeriod/2, f.readSpanTime(bucketKey)-requested, float64(time.Second))

		defer f.leader.Load().Retention.HoldGarbage()()
		require.Nil(t, f.getLimitStatus().RequestedCellTime)
	})
}

func TestCellOfThePreviousProtocolVersionNeedsNoLimit(t *testing.T) {
	runWithoutLimit(t, peerpb.ProtocolV4, func(t *testing.T, f *fixture) {
		f.addGarbage()
		f.requireGarbageAfterGracePeriod(1)
		require.Nil(t, f.getLimitStatus())
	})
}
