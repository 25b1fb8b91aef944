package cell_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/cell"
	"github.com/vokara/cellindex/internal/cell/celltest"
	"github.com/vokara/cellindex/internal/cell/dedup"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// repeatWithDeadline returns call as a caller sends it who sets its request ID, and a deadline timeout ahead.
func (f *fixture) repeatWithDeadline(call cell.Call, timeout time.Duration) cell.Call {
	request := call.Request.CloneVT()
	current := f.Do(f.newGet(call.Key, "absent"))
	request.SetCommitDeadline(int64(current.SpanTime + timeout))
	request.SetHistoryID(uint64(current.HistoryID))
	return cell.Call{Request: request, Key: call.Key}
}

// repeatWithoutDeadline returns call as a caller sends it who sets only its request ID.
func (f *fixture) repeatWithoutDeadline(call cell.Call) cell.Call {
	call = f.repeatWithDeadline(call, commitTimeout)
	call.GeneratedDeadline = true
	return call
}

func (f *fixture) getBucketTime() time.Duration { return time.Duration(f.getBucket().SpanTime) }

func TestTimeOfGetBucketIsCurrentAndNeverGoesBack(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		put := f.repeatWithDeadline(f.newPut(bucketKey, "a"), time.Second)
		time.Sleep(1500 * time.Millisecond)
		reported := f.getBucketTime()
		require.Greater(t, int64(reported), put.Request.CommitDeadline())
		f.powerCycle(0)
		require.GreaterOrEqual(t, f.getBucketTime(), reported)
		f.requireFailure(put, cellindexv1.Error_DEADLINE_PASSED)
	})
}

func TestGetBucketWithoutSpanTimeCommitsNoEntry(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		time.Sleep(1500 * time.Millisecond)
		request := &cellindexv1.GetBucketRequest{Account: account, Bucket: bucket, OmitSpanTime: true}
		leader := f.WaitForLeader().Replica()
		previousCount := leader.Status().Counters.EntriesProposed
		response := f.requireSuccess(f.newCall(bucketKey, request.Envelope())).GetGetBucket()
		require.Equal(t, previousCount, leader.Status().Counters.EntriesProposed)
		require.Equal(t, bucket, response.Bucket.Name)
		require.Zero(t, response.SpanTime)
	})
}

func TestRepetitionRetainsTheResultForItsOwnDeadline(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		first := f.repeatWithDeadline(f.newPut(bucketKey, "a"), time.Second)
		f.requireSuccess(first)
		later := f.repeatWithDeadline(first, time.Minute)
		f.requireSuccess(later)
		f.requireFailure(f.repeatWithDeadline(first, time.Hour), cellindexv1.Error_DEADLINE_TOO_FAR_AHEAD)
		time.Sleep(30 * time.Second)
		f.powerCycle(0)
		f.requireSuccess(later)
		f.requireSuccess(f.repeatWithoutDeadline(first))
		time.Sleep(9 * time.Minute)
		f.requireSuccess(f.repeatWithoutDeadline(first))
		require.Equal(t, 1, f.countVersions())

		time.Sleep(2 * time.Minute)
		f.requireSuccess(f.repeatWithoutDeadline(first))
		require.Equal(t, 2, f.countVersions())
	})
}

func TestRejectionOfAReusedRequestIDIsFinalAndFreesNoReferencedLocation(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		first := f.repeatWithDeadline(f.newPut(bucketKey, "a"), time.Second)
		second := f.repeatWithDeadline(f.newPut(bucketKey, "b"), time.Minute)
		second.Request.SetRequestID(first.Request.RequestID())
		sameLocation := f.repeatWithDeadline(first, time.Second)
		sameLocation.Request.GetPutObject().Etag = "other"
		otherKey := f.repeatWithDeadline(first, time.Second)
		otherKey.Request.GetPutObject().Key = "c"
		f.requireSuccess(first)
		f.requireFailure(otherKey, cellindexv1.Error_INVALID_ARGUMENT)
		f.requireFailure(second, cellindexv1.Error_INVALID_ARGUMENT)
		f.requireFailure(sameLocation, cellindexv1.Error_INVALID_ARGUMENT)
		time.Sleep(2 * celltest.GarbageGracePeriod)
		f.requireFailure(second, cellindexv1.Error_INVALID_ARGUMENT)

		fetch := f.newCall(bucketKey, (&cellindexv1.FetchGarbageRequest{Span: testMove.Span.Proto()}).Envelope())
		records := f.requireSuccess(fetch).GetFetchGarbage().Records
		require.Len(t, records, 1)
		require.Equal(t, second.Request.GetPutObject().Location, records[0].Location)
	})
}

func TestReusedRequestIDIsReportedAlsoWithACollectedLocation(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		put := f.repeatWithoutDeadline(f.newPut(bucketKey, "a"))
		versionID := f.requireSuccess(put).GetPutObject().VersionId
		deletion := &cellindexv1.DeleteObjectRequest{Account: account, Bucket: bucket, Key: "a", VersionId: versionID}
		f.requireSuccess(f.newCall(bucketKey, deletion.Envelope()))
		time.Sleep(2 * celltest.GarbageGracePeriod)
		fetch := f.newCall(bucketKey, (&cellindexv1.FetchGarbageRequest{Span: testMove.Span.Proto()}).Envelope())
		require.Len(t, f.requireSuccess(fetch).GetFetchGarbage().Records, 1)

		changed := f.repeatWithoutDeadline(put)
		changed.Request.GetPutObject().Size++
		f.requireFailure(changed, cellindexv1.Error_INVALID_ARGUMENT)
		changed = f.repeatWithoutDeadline(changed)
		changed.Request.SetRequestID("new")
		f.requireFailure(changed, cellindexv1.Error_LOCATION_COLLECTED)
	})
}

func TestReusedRequestIDReleasesOnlyItsOwnLocationAfterAMove(t *testing.T) {
	runInTransfer(t, func(t *testing.T, m *transfer) {
		put := m.source.repeatWithoutDeadline(m.source.newPut(bucketKey, "a"))
		deletion := &cellindexv1.DeleteObjectRequest{Account: account, Bucket: bucket, Key: "absent"}
		withoutLocation := m.source.repeatWithoutDeadline(m.source.newCall(bucketKey, deletion.Envelope()))
		m.source.requireSuccess(put)
		m.source.requireSuccess(withoutLocation)
		m.copyAll()
		m.fenceSource()
		m.activateDestination(m.handOff())

		otherKey := m.destination.repeatWithoutDeadline(put)
		otherKey.Request.GetPutObject().Key = "b"
		m.destination.requireFailure(otherKey, cellindexv1.Error_INVALID_ARGUMENT)
		for _, first := range []cell.Call{put, withoutLocation} {
			reuse := m.destination.newPut(bucketKey, "c")
			reuse.Request.SetRequestID(first.Request.RequestID())
			m.destination.requireFailure(reuse, cellindexv1.Error_INVALID_ARGUMENT)
		}
		m.destination.requireGarbageAfterGracePeriod(2)
	})
}

func TestLateRetryIsNotRejectedForALaterUseOfItsRequestID(t *testing.T) {
	runInCell(t, func(_ *testing.T, f *fixture) {
		first := f.repeatWithDeadline(f.newPut(bucketKey, "a"), time.Second)
		f.requireSuccess(first)
		time.Sleep(commitTimeout)
		second := f.repeatWithDeadline(f.newPut(bucketKey, "b"), time.Minute)
		second.Request.SetRequestID(first.Request.RequestID())
		f.requireSuccess(second)
		f.requireFailure(first, cellindexv1.Error_OUTCOME_UNKNOWN)
	})
}

func TestSourceOutageDoesNotShortenTheRetention(t *testing.T) {
	runInTransfer(t, func(t *testing.T, m *transfer) {
		m.copyAll()
		m.source.powerCycle(11 * time.Minute)
		put := m.source.repeatWithoutDeadline(m.source.newPut(bucketKey, "a"))
		m.source.requireSuccess(put)
		m.fenceSource()
		m.activateDestination(m.handOff())
		time.Sleep(10*time.Minute - time.Second)
		m.destination.requireSuccess(m.destination.repeatWithoutDeadline(put))
		require.Equal(t, 1, m.destination.countVersions())
	})
}

func TestResultExpiresByTheTimeOfItsSpan(t *testing.T) {
	runInTransfer(t, func(t *testing.T, m *transfer) {
		first := m.source.repeatWithDeadline(m.source.newPut(bucketKey, "a"), 30*time.Second)
		equal := m.source.repeatWithDeadline(m.source.newPut(bucketKey, "b"), 30*time.Second)
		m.source.requireSuccess(first)
		m.source.requireSuccess(equal)
		m.copyAll()
		m.destination.powerCycle(time.Minute)
		second := m.source.repeatWithDeadline(m.source.newPut(bucketKey, "a"), 10*time.Second)
		second.Request.SetRequestID(first.Request.RequestID())
		expected := m.source.requireSuccess(second)
		m.fenceSource()
		m.activateDestination(m.handOff())

		require.True(t, expected.EqualVT(m.destination.requireSuccess(second)))
		m.destination.requireSuccess(m.destination.repeatWithDeadline(equal, time.Second))
		require.Equal(t, 4, m.destination.countVersions())
	})
}

func TestExpiredResultOfTheLongestDeadlineIsUnknownAfterLateActivation(t *testing.T) {
	runInTransfer(t, func(_ *testing.T, m *transfer) {
		const timeout = ownership.MaxDeadlineDistance - time.Millisecond
		put := m.source.repeatWithDeadline(m.source.newPut(bucketKey, "a"), timeout)
		m.source.requireSuccess(put)
		m.fenceSource()
		proof := m.handOff()
		time.Sleep(timeout + commitTimeout)
		m.activateDestination(proof)
		m.destination.requireFailure(put, cellindexv1.Error_OUTCOME_UNKNOWN)
	})
}

func TestAttemptIsExecutedOnlyUnderItsClockAndDeadline(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		committed, delayed := f.newPut(bucketKey, "a"), f.newPut(bucketKey, "b")
		observed := f.Do(f.newGet(bucketKey, "a"))
		committed.AttemptDeadline = cell.AttemptDeadline{Clock: observed.Clock, Time: observed.SpanTime + commitTimeout}
		delayed.AttemptDeadline = committed.AttemptDeadline
		f.requireSuccess(committed)
		f.powerCycle(time.Hour)
		f.requireFailure(committed, cellindexv1.Error_UNAVAILABLE)
		refusal := f.Do(delayed)
		require.ErrorIs(t, refusal.Error, cellindexv1.Error_UNAVAILABLE)

		// The retained result needs no valid attempt deadline.
		delayed.AttemptDeadline = cell.AttemptDeadline{Clock: refusal.Clock, Time: refusal.SpanTime - 1}
		committed.AttemptDeadline = delayed.AttemptDeadline
		f.requireSuccess(committed)
		f.requireFailure(delayed, cellindexv1.Error_UNAVAILABLE)
		require.Equal(t, 1, f.countVersions())
		delayed.AttemptDeadline.Time += time.Second
		f.requireSuccess(delayed)
	})
}

func TestResultOfDeleteObjectsIsRetainedWithoutItsKeys(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		const objectCount = 100
		request := &cellindexv1.DeleteObjectsRequest{Account: account, Bucket: bucket}
		for i := range objectCount {
			object := &cellindexv1.ObjectIdentifier{Key: fmt.Sprintf("%01000d", i), VersionId: "null"[:i%2*4]}
			request.Objects = append(request.Objects, object)
		}
		deletion := f.newCall(bucketKey, request.Envelope())
		expected := f.requireSuccess(deletion)
		require.Equal(t, request.Objects[1].Key, expected.GetDeleteObjects().Results[1].Key)
		f.powerCycle(0)
		require.True(t, expected.EqualVT(f.requireSuccess(deletion)))

		view := f.WaitForLeader().Store().NewView()
		defer view.Close()
		pages, err := kv.ReadKeyspaces(view, []byte{dedup.Keyspace})
		require.NoError(t, err)
		require.Less(t, len(pages), objectCount*50)
	})
}
