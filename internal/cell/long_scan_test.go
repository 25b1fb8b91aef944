package cell_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/cell"
)

// tombstoneCount exceeds the limit of a foreground scan.
const tombstoneCount = 5000

func (f *fixture) executeRequest(body cellindexv1.RequestBody) *cellindexv1.Response {
	return f.requireSuccess(f.newCall(bucketKey, body.Envelope()))
}

func (f *fixture) deleteAll(objects []*cellindexv1.ObjectIdentifier) (results []*cellindexv1.DeleteResult) {
	for batch := range slices.Chunk(objects, 1000) {
		response := f.executeRequest(&cellindexv1.DeleteObjectsRequest{
			Account: account,
			Bucket:  bucket,
			Objects: batch,
		})
		results = append(results, response.GetDeleteObjects().Results...)
	}
	return results
}

func TestListingCrossesALongRunOfDeletedKeys(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		puts := []*cell.Call{new(f.newPut(bucketKey, "0")), new(f.newPut(bucketKey, "z"))}
		var deleted []*cellindexv1.ObjectIdentifier
		for i := range tombstoneCount {
			put, key := *puts[0], fmt.Sprint("deleted-", i)
			put.Request = (&cellindexv1.PutObjectRequest{Account: account, Bucket: bucket, Key: key}).Envelope()
			put.Request.SetRequestID(key)
			put.Request.SetCommitDeadline(puts[0].Request.CommitDeadline() + int64(time.Minute))
			puts, deleted = append(puts, &put), append(deleted, &cellindexv1.ObjectIdentifier{Key: key})
		}
		f.countEntries(puts)
		f.deleteAll(deleted)

		actual := f.executeRequest(&cellindexv1.ListObjectsRequest{Account: account, Bucket: bucket}).GetListObjects()
		require.Len(t, actual.Objects, 2)
		require.False(t, actual.IsTruncated)
	})
}

func TestPromotionCrossesAPurgedHistory(t *testing.T) {
	runInCell(t, func(t *testing.T, f *fixture) {
		expectedID := f.requireSuccess(f.newPut(bucketKey, "k")).GetPutObject().VersionId
		var markers []*cellindexv1.ObjectIdentifier
		for _, added := range f.deleteAll(slices.Repeat([]*cellindexv1.ObjectIdentifier{{Key: "k"}}, tombstoneCount)) {
			markers = append(markers, &cellindexv1.ObjectIdentifier{Key: "k", VersionId: added.DeleteMarkerVersionId})
		}
		f.deleteAll(markers)
		require.Equal(t, expectedID, f.requireSuccess(f.newGet(bucketKey, "k")).GetGetObject().Object.VersionId)
	})
}

func TestRelocationSearchesOutsideItsEntryDuringAMove(t *testing.T) {
	const partCount, etag = 300, "0123456789abcdef0123456789abcdef"
	runInTransfer(t, func(t *testing.T, m *transfer) {
		f := m.source
		created := f.executeRequest(&cellindexv1.CreateMultipartUploadRequest{
			Account: account, Bucket: bucket, Key: "k",
		})
		completion := &cellindexv1.CompleteMultipartUploadRequest{
			Account: account, Bucket: bucket, Key: "k", UploadId: created.GetCreateMultipartUpload().UploadId,
		}
		for number := int32(1); number <= partCount; number++ {
			f.executeRequest(&cellindexv1.UploadPartRequest{
				Account: account, Bucket: bucket, Key: "k", UploadId: completion.UploadId,
				PartNumber: number, Etag: etag, Size: 5 << 20, Location: fmt.Append(nil, number),
			})
			completion.Parts = append(completion.Parts, &cellindexv1.CompletedPart{PartNumber: number, Etag: etag})
		}
		f.executeRequest(completion)
		update := &cellindexv1.UpdateObjectLocationRequest{
			Account: account, Bucket: bucket, Key: "k",
			ExpectedLocation: fmt.Append(nil, partCount), Location: []byte("new"),
		}
		require.EqualValues(t, 2, f.countEntries([]*cell.Call{new(f.newCall(bucketKey, update.Envelope()))}),
			"the scan separates two evaluations")

		update = &cellindexv1.UpdateObjectLocationRequest{
			Account: account, Bucket: bucket, Key: "k", ExpectedLocation: update.Location, Location: update.Location,
		}
		recorder := f.submitRecorded(f.newCall(bucketKey, update.Envelope()))
		require.Nil(t, <-recorder.errors)
		require.EqualValues(t, 1, recorder.suspensionCount.Load())

		call := f.newCall(bucketKey, update.Envelope())
		expirer := &expiringCompleter{suspensionRecorder{errors: make(chan *cellindexv1.Error, 1)}, &call}
		call.Completer = expirer
		f.FindLeader().Submit(&call)
		require.Nil(t, <-expirer.errors, "a timeout during the scan must not discard its work")
		require.NotZero(t, call.ExpiryTime)
	})
}

func TestFencedWriteIsSuspended(t *testing.T) {
	runInTransfer(t, func(t *testing.T, m *transfer) {
		m.fenceSource()
		recorder := m.source.submitRecorded(m.source.newPut(bucketKey, "a"))
		time.Sleep(time.Second)
		require.Positive(t, recorder.suspensionCount.Load())
		require.Positive(t, recorder.evaluationCount.Load())
		m.commit(m.source.leader.Load().Transitions.Unfence(testMove))
		require.Nil(t, <-recorder.errors)
	})
}

// suspensionRecorder is the cell.Completer of one mutation.
type suspensionRecorder struct {
	errors                           chan *cellindexv1.Error
	suspensionCount, evaluationCount atomic.Int32
}

func (r *suspensionRecorder) CompleteCall(result *cell.Result, _ time.Time) { r.errors <- result.Error }
func (r *suspensionRecorder) SuspendCall()                                  { r.suspensionCount.Add(1) }
func (r *suspensionRecorder) RecordEvaluation()                             { r.evaluationCount.Add(1) }
func (*suspensionRecorder) RepeatCall()                                     { panic("a mutation is not repeated") }

func (f *fixture) submitRecorded(call cell.Call) *suspensionRecorder {
	recorder := &suspensionRecorder{errors: make(chan *cellindexv1.Error, 1)}
	call.Completer = recorder
	f.FindLeader().Submit(&call)
	return recorder
}

// expiringCompleter ends the timeout of call when it is suspended.
type expiringCompleter struct {
	suspensionRecorder
	call *cell.Call
}

func (c *expiringCompleter) SuspendCall() { c.call.ExpiryTime = time.Now().Add(-time.Second) }
