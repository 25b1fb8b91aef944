package index

import (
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
	switch body := request.GetBody().(type) {
	case *cellindexv1.Request_GetObject:
		return r.getObject(view, scope.Key, body.GetObject)
	case *cellindexv1.Request_ListObjects:
		return r.listObjects(view, scope.Key, body.ListObjects)
	case *cellindexv1.Request_ListBuckets:
		return listBuckets(view, scope, body.ListBuckets)
	case *cellindexv1.Request_ResolveLocation:
		return resolveLocation(view, scope, body.ResolveLocation)
	}

	var bucket bucketReader
	if err := bucket.open(view, scope.Key, request.Account(), request.Bucket()); err != nil {
		return nil, err
	}
	switch body := request.GetBody().(type) {
	case *cellindexv1.Request_ListObjectVersions:
		return bucket.listObjectVersions(body.ListObjectVersions)
	case *cellindexv1.Request_GetObjectTagging:
		return bucket.getObjectTagging(body.GetObjectTagging)
	case *cellindexv1.Request_GetBucket:
		return bucket.getBucket(scope), nil
	case *cellindexv1.Request_GetBucketUsage:
		return bucket.getBucketUsage(), nil
	case *cellindexv1.Request_ListParts:
		return bucket.listParts(body.ListParts)
	case *cellindexv1.Request_ListMultipartUploads:
		return bucket.listMultipartUploads(body.ListMultipartUploads)
	default:
		return nil, fmt.Errorf("method %q is not a read", request.Method())
	}
}
