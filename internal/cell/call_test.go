package cell_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/celltest"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/replica/replicatest"
)

func TestUnownedKeyIsNeverReportedAsAbsent(t *testing.T) {
	runInCell(t, func(_ *testing.T, f *fixture) {
		f.requireFailure(f.newGet(ownedSpan.Last, "a"), cellindexv1.Error_NO_SUCH_BUCKET)
		f.requireFailure(f.newGet(ownedSpan.Last.Next(), "a"), cellindexv1.Error_WRONG_CELL)
		f.requireFailure(f.newPut(ownedSpan.Last.Next(), "a"), cellindexv1.Error_WRONG_CELL)
	})
}

func TestFollowerNamesTheLeader(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		leader := f.WaitForLeader()
		actual := <-celltest.Submit(f.GetReplica(f.ListOthers(leader)[0]), f.newGet(bucketKey, "a"))
		require.ErrorIs(t, actual.Error, cellindexv1.Error_NOT_LEADER)
		require.Equal(t, leader.Name, actual.Error.Leader)
	})
}

func TestIsolatedLeaderConfirmsNothing(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		isolated := f.WaitForLeader()
		put, get := f.newPut(bucketKey, "a"), f.newGet(bucketKey, "a")
		f.Isolate(isolated)

		first, duplicate := celltest.Submit(f.GetReplica(isolated), put), celltest.Submit(f.GetReplica(isolated), put)
		f.requireFailure(get, cellindexv1.Error_NOT_LEADER)
		require.ErrorIs(t, (<-first).Error, cellindexv1.Error_OUTCOME_UNKNOWN)
		require.NotNil(t, (<-duplicate).Error, "a duplicate must not get a result that was never committed")
	})
}

func TestRetryAfterLostReplyReturnsTheFirstResult(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		first := f.WaitForLeader()
		put := f.newPut(bucketKey, "a")
		put.Request.GetPutObject().IfNoneMatch = "*"
		f.SetFilter(func(_, to *replicatest.Node, _ *peerpb.RaftMessage) replicatest.DeliveryRule {
			return replicatest.DeliveryRule{Drop: to == first}
		})
		f.requireFailure(put, cellindexv1.Error_OUTCOME_UNKNOWN)
		f.Isolate(first)
		f.WaitForLeader(first)

		expected := f.requireSuccess(f.newGet(bucketKey, "a")).GetGetObject().Object.VersionId
		f.requireSuccess(f.newPut(bucketKey, "a"))
		require.Equal(t, expected, f.requireSuccess(put).GetPutObject().VersionId)
		f.powerCycle(time.Hour)
		require.Equal(t, expected, f.requireSuccess(put).GetPutObject().VersionId)
		require.Equal(t, 2, f.countVersions())
	})
}

func TestRetryOfRejectionIsRejected(t *testing.T) {
	runInCell(t, func(_ *testing.T, f *fixture) {
		put := f.newPut(bucketKey.Next(), "a")
		f.requireFailure(put, cellindexv1.Error_NO_SUCH_BUCKET)
		f.createBucket(bucketKey.Next())
		f.requireFailure(put, cellindexv1.Error_NO_SUCH_BUCKET)
	})
}

func TestReusedRequestIDIsRejected(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		first, second := f.newPut(bucketKey, "a"), f.newPut(bucketKey, "b")
		second.Request.SetRequestID(first.Request.RequestID())
		f.requireSuccess(first)
		f.requireFailure(second, cellindexv1.Error_INVALID_ARGUMENT)
		f.requireSuccess(first)
		require.Equal(t, 1, f.countVersions())
	})
}

func TestDeadlines(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		late := f.newPut(bucketKey, "a")
		f.requireSuccess(late)
		time.Sleep(2 * commitTimeout)
		f.requireFailure(late, cellindexv1.Error_DEADLINE_PASSED)
		f.requireFailure(cell.Call{Request: late.Request, Key: late.Key}, cellindexv1.Error_OUTCOME_UNKNOWN)

		early := f.newPut(bucketKey, "a")
		early.Request.SetCommitDeadline(early.Request.CommitDeadline() + int64(ownership.MaxDeadlineDistance))
		f.requireFailure(early, cellindexv1.Error_DEADLINE_TOO_FAR_AHEAD)
		require.Equal(t, 1, f.countVersions())
	})
}

func TestTimeAdvancesWhileIdleAndNotWhileDown(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		expected := f.readSpanTime(bucketKey) + 30*time.Second
		time.Sleep(30 * time.Second)
		f.powerCycle(time.Hour)
		require.InDelta(t, expected, f.readSpanTime(bucketKey), float64(5*time.Second))
	})
}

func TestFullDiskRefusesOnlyNewData(t *testing.T) {
	runInCell(t, func(_ *testing.T, f *fixture) {
		committed, refused := f.newPut(bucketKey, "a"), f.newPut(bucketKey, "b")
		f.requireSuccess(committed)
		f.IsDiskFull.Store(true)
		f.requireFailure(refused, cellindexv1.Error_DISK_FULL)
		f.requireSuccess(committed)
		f.requireSuccess(f.newGet(bucketKey, "a"))
		f.requireSuccess(f.newCall(
			bucketKey,
			(&cellindexv1.DeleteObjectRequest{Account: account, Bucket: bucket, Key: "a"}).Envelope(),
		))
		f.IsDiskFull.Store(false)
		f.requireSuccess(refused)
	})
}

func TestReportNamesLargestAndBusiestBuckets(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		busyKey := routing.Key{2, 7}
		for i := range 12 {
			f.createBucket(routing.Key{2, byte(i)})
		}
		for range 3 {
			f.requireSuccess(f.newPut(bucketKey, "a"))
		}
		f.requireFailure(f.newPut(routing.Key{3}, "a"), cellindexv1.Error_NO_SUCH_BUCKET)
		for i := range 2000 {
			for _, key := range []routing.Key{busyKey, {4, byte(i), byte(i >> 8)}} {
				celltest.Submit(f.FindLeader(), f.newGet(key, "a"))
			}
		}
		f.WaitUntil("the leader has scanned its buckets", func() bool {
			return f.FindLeader().Report().Contents != nil
		})

		actual := f.FindLeader().Report()
		require.Equal(t, busyKey[:], actual.Load.BusiestBuckets[0].Bucket.RoutingKey)
		require.Equal(t, bucketKey[:], actual.Contents.LargestBuckets[0].RoutingKey)
		require.Len(t, actual.Contents.LargestBuckets, 8)
		require.EqualValues(t, 13, actual.Contents.BucketCount)
		require.EqualValues(t, 1, actual.Contents.ObjectCount)
		require.EqualValues(t, 4, actual.Contents.RecordCount)
		require.EqualValues(t, 10, actual.Contents.GarbageBytes)
	})
}
