package index

import (
	"encoding/binary"
	"math/rand/v2"
	"sync/atomic"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	bucketHintCount = 1 << 12
	// One prefetch in hintRefreshPeriod reads the bucket record despite a hint.
	hintRefreshPeriod = 32

	// A hint is part of a routing key, with these flags in its lowest bits.
	hintIsSet            = 1 << 0
	hintHasDeleteMarkers = 1 << 1
	// The rowEncoding takes the next two bits.
	hintRowsShift = 2
	hintStateMask = hintHasDeleteMarkers | 0b11<<hintRowsShift
)

// Prefetcher warms the caches for mutations. It remembers the buckets whose
// records it has recently read, and skips those records, which are still cached.
// A wrong hint only moves a read into Evaluate.
//
// The zero Prefetcher is ready for use. It is safe for concurrent use.
type Prefetcher struct {
	hints [bucketHintCount]atomic.Uint32
}

// Prefetch performs the reads that Evaluate is likely to make for a valid
// mutation, so that they are cached by the time of the ordered step. It ignores
// errors, which Evaluate meets again. routingKey and span are those of its Scope.
func (p *Prefetcher) Prefetch(
	reader kv.Reader, routingKey routing.Key, span routing.Span, request *cellindexv1.Request,
) {
	row := findMethod(request)
	if row.prefetchInSpan != nil {
		row.prefetchInSpan(reader, span, request)
		return
	}
	var bucket bucketReader
	partition := span.ClipToBucket(routingKey)
	if !p.openBucket(&bucket, reader, partition) {
		return
	}
	row.prefetch(bucket, request)
	if mayPromote(request) && bucket.load(reader, partition) == nil {
		request, _ = selectDeletions(request, &Scope{Key: routingKey, Span: partition})
		_, _ = bucket.scanPromotions(request)
	}
}

// openBucket sets the fields of bucket that select which keys are read, and
// reports whether the bucket is likely to exist.
func (p *Prefetcher) openBucket(bucket *bucketReader, reader kv.Reader, partition routing.Span) bool {
	routingKey := partition.First
	slot := &p.hints[binary.BigEndian.Uint32(routingKey[8:])%bucketHintCount]
	hint := binary.BigEndian.Uint32(routingKey[12:])&^hintStateMask | hintIsSet
	stored := slot.Load()
	if stored&^hintStateMask == hint && rand.Uint32()%hintRefreshPeriod != 0 {
		bucket.reader, bucket.routingKey = reader, routingKey
		bucket.start, bucket.end = partition.StartKey, partition.EndKey
		bucket.rows = rowEncoding(stored & hintStateMask >> hintRowsShift)
		if stored&hintHasDeleteMarkers != 0 {
			bucket.usage.deleteMarkerCount = 1
		}
		return true
	}
	if bucket.load(reader, partition) != nil || !bucket.exists {
		return false
	}
	if bucket.usage.deleteMarkerCount > 0 {
		hint |= hintHasDeleteMarkers
	}
	hint |= uint32(bucket.rows) << hintRowsShift
	if hint != stored { // A store would take the cache line from the other cores.
		slot.Store(hint)
	}
	return true
}

func (b *bucketReader) prefetchEntry(key, versionID string) { _, _ = b.findEntry(key, versionID) }

// prefetchBucketOnly suits a mutation that reads nothing but the record which Prefetch has opened.
func prefetchBucketOnly[M cellindexv1.RequestBody](bucketReader, M) {}

func prefetchPutObject(bucket bucketReader, request *cellindexv1.PutObjectRequest) {
	bucket.prefetchEntry(request.Key, "")
}

func prefetchDeleteObject(bucket bucketReader, request *cellindexv1.DeleteObjectRequest) {
	bucket.prefetchEntry(request.Key, request.VersionId)
	bucket.prefetchNewerEntries(request.Key, request)
}

func prefetchDeleteObjects(bucket bucketReader, request *cellindexv1.DeleteObjectsRequest) {
	for _, object := range request.Objects {
		if bucket.containsKey(object.Key) {
			bucket.prefetchEntry(object.Key, object.VersionId)
			bucket.prefetchNewerEntries(object.Key, object)
		}
	}
}

type versionRequest interface {
	GetKey() string
	GetVersionId() string
}

func prefetchAddressedVersion[M versionRequest](bucket bucketReader, request M) {
	bucket.prefetchEntry(request.GetKey(), request.GetVersionId())
}

func prefetchUpdateObjectLocation(bucket bucketReader, request *cellindexv1.UpdateObjectLocationRequest) {
	_, _, _ = bucket.findExpectedLocation(request, nil)
}

func prefetchUploadPart(bucket bucketReader, request *cellindexv1.UploadPartRequest) {
	if upload, err := bucket.findUpload(request.Key, request.UploadId); err == nil {
		_, _, _ = bucket.openParts(request.Key, upload.sequence).findPart(request.PartNumber)
	}
}

func prefetchAbortMultipartUpload(bucket bucketReader, request *cellindexv1.AbortMultipartUploadRequest) {
	_, _ = bucket.findUpload(request.Key, request.UploadId)
}

func prefetchCompleteMultipartUpload(bucket bucketReader, request *cellindexv1.CompleteMultipartUploadRequest) {
	bucket.prefetchEntry(request.Key, "")
	upload, err := bucket.findUpload(request.Key, request.UploadId)
	switch parts := bucket.openParts(request.Key, upload.sequence); {
	case err != nil:
	case isSparseCompletion(&upload, request):
		_, _ = parts.findListedParts(request.Parts)
	default:
		_ = parts.scanParts(1, func(*partRecord) error { return nil })
	}
}
