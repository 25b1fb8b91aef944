package index

import (
	"cmp"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// maxScannedRecordCount bounds the work of a page, which also steps over deleted buckets.
const maxScannedRecordCount = 4 * maxPageSize

// classRowScanCost ends a page once it has read maxPageSize class rows.
const classRowScanCost = maxScannedRecordCount / maxPageSize

// parseScanPosition returns the whole buckets that remain to be scanned. A cursor is the next routing key.
func parseScanPosition(request *cellindexv1.ScanBucketsRequest) (routing.Span, error) {
	span, err := parseOptionalSpan(request.Span)
	if err != nil || len(request.Cursor) == 0 {
		return span, err
	}
	next, err := routing.ParseKey(request.Cursor)
	if err != nil || !span.TouchesBucket(next) {
		return span, newInvalidArgument("cursor is %x, expected the next_cursor of a page of the same span",
			request.Cursor[:min(len(request.Cursor), maxQuotedSize)])
	}
	span.First, span.StartKey = next, ""
	return span, nil
}

func checkScanBuckets(request *cellindexv1.ScanBucketsRequest) error {
	_, err := parseScanPosition(request)
	return cmp.Or(err, checkNotNegative("max_buckets", int64(request.MaxBuckets)))
}

// answerScanBuckets gives a split bucket to the span that has its first position, so that disjoint spans share none.
func answerScanBuckets(
	view kv.Reader, scope Scope, request *cellindexv1.ScanBucketsRequest,
) (*cellindexv1.Response, error) {
	remaining, err := parseScanPosition(request)
	if err != nil {
		return nil, err
	}
	response := &cellindexv1.ScanBucketsResponse{}
	if next := scope.Span.Last.Next(); scope.Span.Last.Compare(remaining.Last) < 0 {
		response.NextCursor = next[:]
	}
	owned, _ := remaining.Intersect(scope.Span)
	listed, hasBuckets := owned.ListedBuckets()
	if !hasBuckets || !scope.Span.Overlaps(remaining) {
		return response.Envelope(), nil
	}
	limit, recordCount := min(int(cmp.Or(request.MaxBuckets, maxPageSize)), maxPageSize), 0
	bucket := bucketReader{reader: view}
	var unused []scannedReply
	err = kv.Scan(view, encodeSpanRange(bucketKeyspace, listed), func(storageKey, value []byte) error {
		if err := bucket.decodeScanned(storageKey, value); err != nil || bucket.start != "" {
			return err
		}
		if recordCount++; len(response.Buckets) == limit || recordCount > maxScannedRecordCount {
			response.NextCursor = append([]byte(nil), bucket.routingKey[:]...)
			return kv.ErrStopScan
		}
		if bucket.exists {
			isSplit := bucket.end != "" || scope.Span.ClipToBucket(bucket.routingKey).IsPartial()
			if len(unused) == 0 {
				unused = make([]scannedReply, min(len(response.Buckets)+1, maxScannedReplyCount))
			}
			scanned, err := bucket.describeScanned(request, isSplit, &unused[0])
			if scanned.Usage != nil && bucket.classRowCursor == finalClassCursor {
				recordCount += cmp.Or(len(scanned.Usage.StorageClasses), maxPageSize) * classRowScanCost
			}
			response.Buckets, unused = append(response.Buckets, scanned), unused[1:]
			return err
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return response.Envelope(), nil
}

// maxScannedReplyCount is the number of scannedReply values that share an allocation.
const maxScannedReplyCount = 32

type scannedReply struct {
	bucket cellindexv1.ScannedBucket
	usage  usageReply
}

// describeScanned returns a message in reply. Its three strings share an allocation.
func (b *bucketReader) describeScanned(
	request *cellindexv1.ScanBucketsRequest, isSplit bool, reply *scannedReply,
) (_ *cellindexv1.ScannedBucket, err error) {
	const typicalTextSize = 192
	text := string(b.id().appendText(append(append(make([]byte, 0, typicalTextSize), b.account...), b.name...)))
	scanned, nameEnd := &reply.bucket, len(b.account)+len(b.name)
	scanned.Account, scanned.Name = text[:len(b.account)], text[len(b.account):nameEnd]
	scanned.BucketId, scanned.Versioning = text[nameEnd:], b.versioning
	scanned.CreationTimeMs, scanned.ConfigurationRevision = b.creationTimeMs, b.documentRevision
	switch {
	case request.OmitUsage:
	case isSplit:
		scanned.NeedsUsageSum = true
	default:
		scanned.Usage, err = b.describeUsage(&reply.usage)
	}
	return scanned, err
}
