package load

import (
	"cmp"
	"context"
	"crypto/md5"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/testing/verify/history"
)

const (
	// A group is the keys below one prefix. A bucket's workers use one group at a time.
	keysPerGroup  = 4
	callsPerGroup = 64

	observerTimeout = 100 * time.Millisecond
	// maxResendDelay lets other writes fall between a mutation and its duplicate.
	maxResendDelay = 50 * time.Millisecond
)

// worker makes one call at a time in one bucket.
type worker struct {
	*bucket
	id      int
	client  *client.Client
	timeout time.Duration
	random  *rand.Rand

	// The group and key of the current call.
	groupPrefix, key string
	keyIndex         int
}

func (w *worker) repeatCall(ctx context.Context, schedule callSchedule, issueCall func()) {
	for concurrent.Sleep(ctx, schedule.drawDelay(w.recorder.readClock(), w.random)) {
		w.groupPrefix = w.getGroupPrefix(0)
		w.keyIndex = w.random.IntN(keysPerGroup)
		w.key = fmt.Sprint(w.groupPrefix, w.keyIndex)
		issueCall()
	}
}

func (w *worker) issueAnyCall() {
	w.callCount.Add(1)
	switch percentile := w.random.IntN(100); {
	case percentile < 35:
		w.getObject()
	case percentile < 50:
		w.listObjects()
	case percentile < 85:
		w.putObject()
	case percentile < 97:
		w.deleteObject()
	default:
		w.uploadObject()
	}
}

// timeCall executes request and completes call with its times and outcome. The
// call is not canceled when the load stops, so that stopping causes no failure.
func (w *worker) timeCall(call *history.Call, request *cellindexv1.Request) *cellindexv1.Response {
	ctx, cancel := context.WithTimeout(context.Background(), w.timeout)
	defer cancel()
	call.Method, call.Bucket, call.Worker = history.Method(request.Method()), w.result.Name, w.id
	call.Start = w.recorder.readClock()
	response, err := w.client.Do(ctx, request)
	call.End, call.Outcome = w.recorder.readClock(), history.Succeeded
	call.Cell = w.client.LocateKey(w.account, w.name, call.Key).String()
	for index := 0; call.Method == history.List && index < keysPerGroup; index++ {
		cell := w.client.LocateKey(w.account, w.name, fmt.Sprint(call.Key, index)).String()
		if cell != call.Cell && !slices.Contains(call.OtherCells, cell) {
			call.OtherCells = append(call.OtherCells, cell)
		}
	}
	if failure := cellindexv1.AsError(err); failure != nil {
		call.Outcome, call.Reason = history.Outcome(failure.Outcome.String()), failure.Reason.String()
		if call.Outcome != history.Rejected {
			call.Message = failure.Message
		}
	}
	return response
}

func (w *worker) getObject() {
	call := history.Call{Key: w.key}
	request := &cellindexv1.GetObjectRequest{Account: w.account, Bucket: w.name, Key: w.key}
	object := w.timeCall(&call, request.Envelope()).GetGetObject().GetObject()
	call.ETag, call.Location, call.VersionID = object.GetEtag(), string(object.GetLocation()), object.GetVersionId()
	// Most calls of an observer fail by design.
	if isObserver := w.id >= workersPerBucket; call.Outcome.IsAnswer() || !isObserver {
		w.recorder.appendCall(call)
	}
}

func (w *worker) listObjects() {
	call := history.Call{Key: w.groupPrefix}
	if w.random.IntN(4) == 0 {
		call.StartAfter = w.key
	}
	request := &cellindexv1.ListObjectsRequest{
		Account:    w.account,
		Bucket:     w.name,
		Prefix:     call.Key,
		StartAfter: call.StartAfter,
		MaxKeys:    new(1 + w.random.Int32N(keysPerGroup)),
	}
	page := w.timeCall(&call, request.Envelope()).GetListObjects()
	for _, object := range page.GetObjects() {
		call.Listed = append(call.Listed, history.Version{
			Key: object.Key, VersionID: object.VersionId, ETag: object.Etag,
		})
	}
	call.IsTruncated = page.GetIsTruncated()
	w.recorder.appendCall(call)
}

// newOffer returns a call with a location and ETag that no other call has.
func (w *worker) newOffer() history.Call {
	location := fmt.Sprint(w.getPrefix(), "location-", w.recorder.locationCount.Add(1))
	return history.Call{Key: w.key, Location: location, ETag: history.ComputeETag(location)}
}

// drawIfMatch makes a quarter of the calls conditional on an ETag that is probably current.
func (w *worker) drawIfMatch() string {
	if etag := w.lastETags[w.keyIndex].Load(); w.random.IntN(4) == 0 && etag != nil {
		return *etag
	}
	return ""
}

func (w *worker) putObject() {
	call := w.newOffer()
	call.IfMatch = w.drawIfMatch()
	if call.IfMatch == "" && w.random.IntN(4) == 0 {
		call.IfNoneMatch = "*"
	}
	w.mutateOnceOrTwice(call, &cellindexv1.PutObjectRequest{
		Account: w.account, Bucket: w.name, Key: w.key, Size: 1, Etag: call.ETag, Location: []byte(call.Location),
		IfMatch: call.IfMatch, IfNoneMatch: call.IfNoneMatch,
	})
}

func (w *worker) deleteObject() {
	call := history.Call{Key: w.key, IfMatch: w.drawIfMatch()}
	w.mutateOnceOrTwice(call, &cellindexv1.DeleteObjectRequest{
		Account: w.account, Bucket: w.name, Key: w.key, IfMatch: call.IfMatch,
	})
}

// mutateOnceOrTwice repeats a tenth of the mutations, as a caller does that has lost the reply.
func (w *worker) mutateOnceOrTwice(call history.Call, body cellindexv1.RequestBody) {
	if w.random.IntN(10) == 0 {
		ctx, cancel := context.WithTimeout(context.Background(), w.timeout)
		current, err := w.client.GetBucket(ctx, &cellindexv1.GetBucketRequest{
			Account: w.account, Bucket: w.name, Key: w.key,
		})
		cancel()
		if err == nil {
			call.RequestID = client.NewRequestID()
			body.Envelope().SetRequestID(call.RequestID)
			body.Envelope().SetCommitDeadline(current.SpanTime + int64(min(2*w.timeout, client.MaxCommitTimeout)))
			body.Envelope().SetHistoryID(current.HistoryId)
			w.executeMutation(call, body)
			time.Sleep(time.Duration(w.random.Int64N(int64(maxResendDelay))))
		}
	}
	w.executeMutation(call, body)
}

// executeMutation returns nil unless the call succeeds.
func (w *worker) executeMutation(call history.Call, body cellindexv1.RequestBody) *cellindexv1.Response {
	response := w.timeCall(&call, body.Envelope())
	call.VersionID = cmp.Or(
		response.GetPutObject().GetVersionId(),
		response.GetDeleteObject().GetVersionId(),
		response.GetCompleteMultipartUpload().GetVersionId())
	w.recorder.appendCall(call)
	if response != nil && call.Method.WritesKey() {
		w.lastETags[w.keyIndex].Store(new(call.ETag))
		w.acknowledgedCount.Add(1)
	}
	return response
}

// uploadObject uploads two parts, of which the second may replace the first, and
// then completes the object from the second or aborts. A failure leaves the upload open.
func (w *worker) uploadObject() {
	created := w.executeMutation(history.Call{Key: w.key}, &cellindexv1.CreateMultipartUploadRequest{
		Account: w.account, Bucket: w.name, Key: w.key,
	})
	if created == nil {
		return
	}
	uploadID := created.GetCreateMultipartUpload().UploadId
	var part *cellindexv1.UploadPartRequest
	for range 2 {
		call := w.newOffer()
		part = &cellindexv1.UploadPartRequest{
			Account: w.account, Bucket: w.name, Key: w.key, UploadId: uploadID,
			PartNumber: 1 + w.random.Int32N(2), Size: 1, Etag: call.ETag, Location: []byte(call.Location),
		}
		partResponse := w.executeMutation(call, part)
		if partResponse == nil {
			return
		}
	}
	if w.random.IntN(4) == 0 {
		w.executeMutation(history.Call{Key: w.key}, &cellindexv1.AbortMultipartUploadRequest{
			Account: w.account, Bucket: w.name, Key: w.key, UploadId: uploadID,
		})
		return
	}
	partDigest := md5.Sum(part.Location)
	completion := history.Call{Key: w.key, ETag: fmt.Sprintf("%x-1", md5.Sum(partDigest[:]))}
	w.mutateOnceOrTwice(completion, &cellindexv1.CompleteMultipartUploadRequest{
		Account: w.account, Bucket: w.name, Key: w.key, UploadId: uploadID,
		Parts: []*cellindexv1.CompletedPart{{PartNumber: part.PartNumber, Etag: part.Etag}},
	})
}
