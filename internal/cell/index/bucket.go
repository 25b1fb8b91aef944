package index

import (
	"bytes"
	"cmp"
	"errors"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

func (b *bucketWriter) createBucket() (*cellindexv1.Response, error) {
	if b.exists {
		return nil, cellindexv1.Errorf(
			cellindexv1.Error_BUCKET_ALREADY_OWNED_BY_YOU,
			"bucket %q already exists in account %q",
			b.name,
			b.account,
		)
	}
	if err := b.checkNoIncompleteImport(); err != nil {
		return nil, err
	}
	b.exists, b.modified = true, true
	b.generation = allocateIdentifier(b.generation, b.minIdentifier, b.identifierClass)
	b.versioning, b.creationTimeMs = cellindexv1.Bucket_UNVERSIONED, b.wallTimeMs
	return (&cellindexv1.CreateBucketResponse{BucketId: b.id().String()}).Envelope(), nil
}

func (b *bucketWriter) deleteBucket() (*cellindexv1.Response, error) {
	versionCount := b.usage.current.count + b.usage.noncurrent.count
	if versionCount > 0 || b.usage.deleteMarkerCount > 0 {
		return nil, cellindexv1.Errorf(
			cellindexv1.Error_BUCKET_NOT_EMPTY,
			"bucket %q has %d versions and %d delete markers, expected none",
			b.name,
			versionCount,
			b.usage.deleteMarkerCount,
		)
	}
	if b.usage.uploadCount > maxUploadsAbortedByDeletion {
		return nil, cellindexv1.Errorf(
			cellindexv1.Error_BUCKET_NOT_EMPTY,
			"bucket %q has %d open uploads, and deletion aborts at most %d",
			b.name,
			b.usage.uploadCount,
			maxUploadsAbortedByDeletion,
		)
	}
	if err := b.abortAllUploads(); err != nil {
		return nil, err
	}
	err := cmp.Or(b.clearKeyspace(completionKeyspace, b.usage.completionCount), b.forgetImport(),
		b.markRestoreHoldDeleted())
	if err != nil {
		return nil, err
	}
	b.usage.completionCount = 0
	b.exists, b.modified = false, true
	return (&cellindexv1.DeleteBucketResponse{}).Envelope(), nil
}

// maxPointDeletionCount is the number of keys above which a range tombstone is
// worth its cost to the store's later reads.
const maxPointDeletionCount = 100

// clearKeyspace deletes the keyCount keys that the bucket has in space.
func (b *bucketWriter) clearKeyspace(space keyspace, keyCount int64) error {
	bounds := encodeSpanRange(space, routing.SingleKeySpan(b.routingKey))
	if keyCount > maxPointDeletionCount {
		b.writer.DeleteRange(bounds)
		return nil
	}
	var storageKeys [][]byte
	err := kv.LimitScans(b.reader, searchScanLimit, func() error {
		return kv.Scan(b.reader, bounds, func(storageKey, _ []byte) error {
			storageKeys = append(storageKeys, bytes.Clone(storageKey))
			return nil
		})
	})
	if errors.Is(err, kv.ErrScanLimit) {
		b.writer.DeleteRange(bounds)
		return nil
	}
	for _, storageKey := range storageKeys {
		b.writer.Delete(storageKey)
	}
	return err
}

func (b *bucketWriter) putBucketVersioning(request *cellindexv1.PutBucketVersioningRequest) *cellindexv1.Response {
	b.versioning, b.modified = cellindexv1.Bucket_SUSPENDED, true
	if request.Enabled {
		b.versioning = cellindexv1.Bucket_ENABLED
	}
	return (&cellindexv1.PutBucketVersioningResponse{}).Envelope()
}

func (b *bucketReader) getBucket(scope Scope) *cellindexv1.Response {
	return (&cellindexv1.GetBucketResponse{
		Bucket: b.toListed().describe(), SpanTime: int64(scope.Time), HistoryId: scope.HistoryID,
	}).Envelope()
}

func (b *bucketReader) getBucketUsage() *cellindexv1.Response {
	response := &cellindexv1.GetBucketUsageResponse{
		ObjectCount:            b.usage.current.count,
		ObjectBytes:            b.usage.current.bytes,
		NoncurrentVersionCount: b.usage.noncurrent.count,
		NoncurrentVersionBytes: b.usage.noncurrent.bytes,
		DeleteMarkerCount:      b.usage.deleteMarkerCount,
		UploadCount:            b.usage.uploadCount,
		PartCount:              b.usage.parts.count,
		PartBytes:              b.usage.parts.bytes,
		GarbageRecordCount:     b.usage.garbage.count,
		GarbageBytes:           b.usage.garbage.bytes,
	}
	return response.Envelope()
}
