package cell_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// completeAndDeleteUpload leaves only the record of a completion.
func (f *fixture) completeAndDeleteUpload() {
	const key, etag = "key", "0123456789abcdef0123456789abcdef"
	execute := func(request cellindexv1.RequestBody) *cellindexv1.Response {
		return f.requireSuccess(f.newCall(bucketKey, request.Envelope()))
	}
	created := execute(&cellindexv1.CreateMultipartUploadRequest{Account: account, Bucket: bucket, Key: key})
	id := created.GetCreateMultipartUpload().UploadId
	execute(&cellindexv1.UploadPartRequest{
		Account: account, Bucket: bucket, Key: key, UploadId: id, PartNumber: 1, Etag: etag,
	})
	parts := []*cellindexv1.CompletedPart{{PartNumber: 1, Etag: etag}}
	version := execute(&cellindexv1.CompleteMultipartUploadRequest{
		Account: account, Bucket: bucket, Key: key, UploadId: id, Parts: parts,
	}).GetCompleteMultipartUpload().VersionId
	execute(&cellindexv1.DeleteObjectRequest{Account: account, Bucket: bucket, Key: key, VersionId: version})
}

// The deletion of a bucket deletes over 100 records of completions as a range.
func TestBucketDeletedAfterItsCopyLeavesNoKeyAtTheDestination(t *testing.T) {
	runInTransfer(t, func(t *testing.T, m *transfer) {
		for range 101 {
			m.source.completeAndDeleteUpload()
		}
		m.copyAll()
		deletion := &cellindexv1.DeleteBucketRequest{Account: account, Bucket: bucket}
		m.source.requireSuccess(m.source.newCall(bucketKey, deletion.Envelope()))
		m.fenceSource()
		m.activateDestination(m.handOff())
		require.Equal(t, m.source.readSpan(testMove.Span), m.destination.readSpan(testMove.Span))
	})
}
