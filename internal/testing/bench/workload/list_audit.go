package workload

import (
	"fmt"
	"slices"
	"strings"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// ListAudit checks the key, ETag and size of a run of preloaded objects by
// listing them. It needs few pages if the key template keeps the run together.
// It is not safe for concurrent use.
type ListAudit struct {
	dataset     *Dataset
	bucketIndex int
	// unchecked is sorted by key.
	unchecked []preloadedObject
	// lastKey is the last key that was listed.
	lastKey string
}

type preloadedObject struct {
	key   string
	index uint64
}

// NewListAudit returns the audit of the objects [first, end) of a bucket.
func (d *Dataset) NewListAudit(bucketIndex int, first, end uint64) *ListAudit {
	objects := make([]preloadedObject, 0, end-first)
	var key []byte
	for index := first; index < end; index++ {
		key = d.appendKey(key[:0], newPreloadedID(bucketIndex, index))
		objects = append(objects, preloadedObject{string(key), index})
	}
	slices.SortFunc(objects, func(a, b preloadedObject) int { return strings.Compare(a.key, b.key) })
	return &ListAudit{dataset: d, bucketIndex: bucketIndex, unchecked: objects}
}

// IsComplete reports whether every object has been checked.
func (a *ListAudit) IsComplete() bool { return len(a.unchecked) == 0 }

// NewCall returns the LIST that starts at the first unchecked object.
func (a *ListAudit) NewCall() Call {
	bucket := &a.dataset.Buckets[a.bucketIndex]
	request := &cellindexv1.ListObjectsRequest{
		Account:    bucket.Account,
		Bucket:     bucket.Name,
		StartAfter: max(a.lastKey, getKeyBefore(a.unchecked[0].key)),
	}
	return Call{List, a.bucketIndex, request.Envelope(), func(response *cellindexv1.Response, err error) error {
		if err != nil {
			return err
		}
		return bucket.markWrongAnswer(a.checkPage(response.GetListObjects()))
	}}
}

func (a *ListAudit) checkPage(page *cellindexv1.ListObjectsResponse) error {
	for _, object := range page.GetObjects() {
		if a.IsComplete() {
			return nil
		}
		if err := a.checkObject(object); err != nil {
			return err
		}
	}
	if hasMore := page.GetIsTruncated() && len(page.GetObjects()) > 0; !hasMore && !a.IsComplete() {
		return newMissingKeyError(a.unchecked[0].key)
	}
	return nil
}

func (a *ListAudit) checkObject(actual *cellindexv1.ObjectSummary) error {
	if actual.Key <= a.lastKey {
		return fmt.Errorf("the listing has key %q after %q", actual.Key, a.lastKey)
	}
	a.lastKey = actual.Key
	listed, err := decodeRecord(a.bucketIndex, actual.Key, actual.Etag, actual.Size)
	switch expected := a.unchecked[0]; {
	case err != nil || actual.Key < expected.key:
		return err
	case actual.Key > expected.key:
		return newMissingKeyError(expected.key)
	case listed.objectIndex != expected.index:
		return fmt.Errorf(
			"key %q has the ETag of object %d, expected %d",
			actual.Key,
			listed.objectIndex,
			expected.index,
		)
	}
	a.unchecked = a.unchecked[1:]
	return nil
}
