package index

import (
	"errors"
	"slices"
	"sort"
	"sync"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// maxRunRecordCount is the number of bucket records after which a scan ends its run.
const maxRunRecordCount = 16_384

// listedBucket is the part of a bucket record that ListBuckets and GetBucket return.
type listedBucket struct {
	name           string
	id             bucketID
	creationTimeMs int64
	versioning     cellindexv1.Bucket_Versioning
}

func (b listedBucket) describe() *cellindexv1.Bucket {
	return &cellindexv1.Bucket{
		Name:           b.name,
		BucketId:       b.id.String(),
		Versioning:     b.versioning,
		CreationTimeMs: b.creationTimeMs,
	}
}

// sortedBuckets is in ascending order of names.
type sortedBuckets []listedBucket

// countBelow returns the number of buckets that sort before name.
func (s sortedBuckets) countBelow(name string) int {
	return sort.Search(len(s), func(i int) bool { return s[i].name >= name })
}

// A bucketRun holds the buckets that one account has in a span at one revision.
// It is immutable.
type bucketRun struct {
	account  string
	span     routing.Span
	revision Revision
	buckets  sortedBuckets
}

// scanBuffer saves the growth of a slice, which would allocate a run several times over.
type scanBuffer [maxRunRecordCount]listedBucket

var scanBufferPool = sync.Pool{New: func() any { return new(scanBuffer) }}

// scanRun returns the run of a leading part of span, and the number of records that it read.
func scanRun(
	view kv.Reader,
	revision Revision,
	account string,
	span routing.Span,
) (_ *bucketRun, recordCount int, _ error) {
	buffer := scanBufferPool.Get().(*scanBuffer)
	defer scanBufferPool.Put(buffer)
	buckets := buffer[:0]
	var bucket bucketReader
	err := kv.Scan(view, encodeSpanRange(bucketKeyspace, span), func(storageKey, value []byte) error {
		if err := errors.Join(bucket.decodeKey(storageKey), bucket.decodeHeader(value)); err != nil {
			return err
		}
		if bucket.start == "" && bucket.existsIn(account) {
			buckets = append(buckets, bucket.toListed())
		}
		recordCount++
		if recordCount == maxRunRecordCount {
			span.Last = bucket.routingKey
			return kv.ErrStopScan
		}
		return nil
	})
	return &bucketRun{account, span, revision, sortBuckets(buckets)}, recordCount, err
}

// reloadKeys returns r at the revision of view. changedKeys must list, in order,
// each routing key of the span whose listedBucket differs between the two revisions.
func (r *bucketRun) reloadKeys(view kv.Reader, revision Revision, changedKeys []routing.Key) (*bucketRun, error) {
	reloaded := &bucketRun{r.account, r.span, revision, r.buckets}
	if len(changedKeys) == 0 {
		return reloaded, nil
	}
	var existing []listedBucket
	var bucket bucketReader
	for _, routingKey := range changedKeys {
		if err := bucket.loadRecord(view, routingKey.Start()); err != nil {
			return nil, err
		}
		if bucket.existsIn(r.account) {
			existing = append(existing, bucket.toListed())
		}
	}
	reloaded.buckets = r.buckets.replaceKeys(changedKeys, sortBuckets(existing))
	return reloaded, nil
}

// replaceKeys returns a copy of s without the buckets at removedKeys, which is
// sorted, and with the added ones.
func (s sortedBuckets) replaceKeys(removedKeys []routing.Key, added sortedBuckets) sortedBuckets {
	result := make(sortedBuckets, 0, len(s)+len(added))
	for _, bucket := range s {
		for len(added) > 0 && added[0].name < bucket.name {
			result, added = append(result, added[0]), added[1:]
		}
		if _, isRemoved := slices.BinarySearchFunc(removedKeys, bucket.id.routingKey, routing.Key.Compare); !isRemoved {
			result = append(result, bucket)
		}
	}
	return append(result, added...)
}
