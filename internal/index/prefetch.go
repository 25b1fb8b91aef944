package index

import (
	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/kv"
	"github.com/vokara/cellindex/internal/routing"
)

// Prefetch performs the reads that Evaluate is likely to make for a valid
// mutation, so that they are cached by the time of the ordered step. It ignores
// errors, which Evaluate meets again.
func Prefetch(reader kv.Reader, routingKey routing.Key, request *cellindexv1.Request) {
	var bucket bucketReader
	if bucket.load(reader, routingKey) != nil || !bucket.exists {
		return
	}
	switch body := request.GetBody().(type) {
	case *cellindexv1.Request_PutObject:
		bucket.prefetchEntry(body.PutObject.Key, "")
	case *cellindexv1.Request_DeleteObject:
		bucket.prefetchEntry(body.DeleteObject.Key, body.DeleteObject.VersionId)
	case *cellindexv1.Request_DeleteObjects:
		for _, object := range body.DeleteObjects.Objects {
			bucket.prefetchEntry(object.Key, object.VersionId)
		}
	case *cellindexv1.Request_PutObjectTagging:
		bucket.prefetchEntry(body.PutObjectTagging.Key, body.PutObjectTagging.VersionId)
	case *cellindexv1.Request_UploadPart:
		if upload, err := bucket.findUpload(body.UploadPart.Key, body.UploadPart.UploadId); err == nil {
			_, _, _ = bucket.openParts(upload.sequence).find(body.UploadPart.PartNumber)
		}
	case *cellindexv1.Request_AbortMultipartUpload:
		_, _ = bucket.findUpload(body.AbortMultipartUpload.Key, body.AbortMultipartUpload.UploadId)
	case *cellindexv1.Request_CompleteMultipartUpload:
		bucket.prefetchEntry(body.CompleteMultipartUpload.Key, "")
		if upload, err := bucket.findUpload(body.CompleteMultipartUpload.Key, body.CompleteMultipartUpload.UploadId); err == nil {
			_ = bucket.openParts(upload.sequence).scan(1, func(*partRecord) error { return nil })
		}
	}
}

func (b *bucketReader) prefetchEntry(key, versionID string) { _, _ = b.findEntry(key, versionID) }
