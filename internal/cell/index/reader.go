package index

import (
	"errors"
	"fmt"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
)

// Reader answers the requests other than mutations and FetchGarbage. The zero
// Reader is ready for concurrent use.
type Reader struct {
	names nameCache
}

// Read answers a valid request from view, which must be a consistent snapshot.
// The response may alias request and the values that view.Get returns. The
// objects and versions of a listing are already in the wire format, so they appear
// in their fields only after the response is marshalled and unmarshalled.
func (r *Reader) Read(view kv.Reader, scope Scope, request *cellindexv1.Request) (*cellindexv1.Response, error) {
	if answer := findMethod(request).answer; answer != nil {
		return answer(r, view, scope, request)
	}
	return nil, fmt.Errorf("method %q is not a read", request.Method())
}

// fromView adapts a read that needs no Reader.
func fromView[M cellindexv1.RequestBody](
	answer func(kv.Reader, Scope, M) (*cellindexv1.Response, error),
) answerFunc[M] {
	return func(_ *Reader, view kv.Reader, scope Scope, request M) (*cellindexv1.Response, error) {
		return answer(view, scope, request)
	}
}

type bucketRequest interface {
	cellindexv1.RequestBody
	GetAccount() string
	GetBucket() string
}

// fromBucket adapts a read of an existing bucket. A pointer would move the bucketReader to the heap.
func fromBucket[M bucketRequest](answer func(bucketReader, Scope, M) (*cellindexv1.Response, error)) answerFunc[M] {
	return fromSettingsIf(func(M) bool { return false }, answer)
}

// fromSettings adapts a read of a bucket's settings. With a key, it describes only the partition of that key.
func fromSettings[M bucketRequest](answer func(bucketReader, Scope, M) (*cellindexv1.Response, error)) answerFunc[M] {
	return fromSettingsIf(func(request M) bool { return request.Envelope().RoutedKey() == "" }, answer)
}

func fromSettingsIf[M bucketRequest](
	needsPublication func(M) bool, answer func(bucketReader, Scope, M) (*cellindexv1.Response, error),
) answerFunc[M] {
	return func(_ *Reader, view kv.Reader, scope Scope, request M) (*cellindexv1.Response, error) {
		var bucket bucketReader
		if err := bucket.open(view, scope.getPartition(), request.GetAccount(), request.GetBucket()); err != nil {
			return nil, err
		}
		if bucket.hasBeenSplit && needsPublication(request) {
			if err := bucket.selectPublishedSettings(&scope); err != nil {
				return nil, err
			}
		}
		response, err := answer(bucket, scope, request)
		bucket.addDocumentRevision(response)
		return response, err
	}
}

func answerGetBucket(b bucketReader, scope Scope, _ *cellindexv1.GetBucketRequest) (*cellindexv1.Response, error) {
	return b.getBucket(scope), nil
}

func answerGetBucketUsage(
	b bucketReader, _ Scope, _ *cellindexv1.GetBucketUsageRequest,
) (*cellindexv1.Response, error) {
	response, err := b.describeUsage(new(usageReply))
	if err != nil {
		return nil, err
	}
	return response.Envelope(), nil
}

func answerListParts(b bucketReader, _ Scope, request *cellindexv1.ListPartsRequest) (*cellindexv1.Response, error) {
	return b.listParts(request)
}

func answerGetObjectTagging(
	b bucketReader, _ Scope, request *cellindexv1.GetObjectTaggingRequest,
) (*cellindexv1.Response, error) {
	return b.getObjectTagging(request)
}

func answerListObjectVersions(
	b bucketReader, _ Scope, request *cellindexv1.ListObjectVersionsRequest,
) (*cellindexv1.Response, error) {
	return b.listObjectVersions(request)
}

func answerListMultipartUploads(
	b bucketReader, _ Scope, request *cellindexv1.ListMultipartUploadsRequest,
) (*cellindexv1.Response, error) {
	return b.listMultipartUploads(request)
}

func refuseFetchGarbage(kv.Reader, Scope, *cellindexv1.FetchGarbageRequest) (*cellindexv1.Response, error) {
	return nil, errors.New("FetchGarbage records its delivery, so only the leader can answer it")
}
