package index

import (
	"bytes"
	"cmp"
	"errors"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
)

// bucketDeletion is the evaluation of one DeleteBucket.
type bucketDeletion struct {
	*bucketWriter
	// abortedUploads is set by listUploads.
	abortedUploads []garbageItem
}

func (b *bucketWriter) deleteBucket() (*cellindexv1.Response, error) {
	if b.isPartial() && (!b.isClosed || b.isUnpublished) {
		// The closing scans the uploads once for all calls.
		return nil, cmp.Or(b.checkDeletionCounts(), ErrNeedsClosing)
	}
	deletion, err := b.checkDeletion()
	if err != nil {
		return nil, err
	}
	return (&cellindexv1.DeleteBucketResponse{}).Envelope(), deletion.apply()
}

// checkDeletion writes nothing.
func (b *bucketWriter) checkDeletion() (*bucketDeletion, error) {
	d := &bucketDeletion{bucketWriter: b}
	for _, kind := range recordKinds {
		if check := kind.onDeletion.check; check != nil {
			if err := check(d); err != nil {
				return nil, err
			}
		}
	}
	return d, nil
}

func (d *bucketDeletion) apply() error {
	d.abandonSplit()
	for _, kind := range recordKinds {
		if apply := kind.onDeletion.apply; apply != nil {
			if err := apply(d); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *bucketDeletion) markDeleted() error {
	d.exists, d.isClosed, d.modified = false, false, true
	d.recordStandbyDeletion()
	d.recordDeletedGeneration()
	d.recordBucketChange(cellindexv1.Change_BUCKET_DELETED, nil)
	d.recordStateChange()
	return nil
}

func (d *bucketDeletion) checkIsEmpty() error { return d.checkNoVersions() }

func (b *bucketReader) checkNoVersions() error {
	if b.usage.countVersions() == 0 {
		return nil
	}
	return cellindexv1.Errorf(cellindexv1.Error_BUCKET_NOT_EMPTY,
		"%s has %d versions and %d delete markers, expected none",
		b.formatName(), b.usage.current.count+b.usage.noncurrent.count, b.usage.deleteMarkerCount)
}

func (b *bucketReader) checkUploadCount() error {
	if b.usage.uploadCount <= maxUploadsAbortedByDeletion {
		return nil
	}
	return cellindexv1.Errorf(cellindexv1.Error_BUCKET_NOT_EMPTY,
		"%s has %d open uploads, and deletion aborts at most %d",
		b.formatName(), b.usage.uploadCount, maxUploadsAbortedByDeletion)
}

// listUploads scans without a limit only after a Lookahead has found that the deletion
// succeeds, which it does once. A rejection has no effect, so it is ordered at the Lookahead's view.
func (d *bucketDeletion) listUploads() error {
	if err := d.checkUploadCount(); err != nil {
		return err
	}
	scanLimit := searchScanLimit
	if check := d.lookahead.uploads; check != nil {
		if check.rejection != nil {
			return check.rejection
		}
		scanLimit = 0
	}
	return kv.LimitScans(d.reader, scanLimit, func() (err error) {
		d.abortedUploads, err = d.listAbortedUploads()
		return err
	})
}

func (d *bucketDeletion) abortUploads() error {
	for _, aborted := range d.abortedUploads {
		d.discardParts(aborted)
	}
	d.usage.uploadCount, d.usage.parts = 0, totals{}
	return d.clearKeyspace(uploadKeyspace, int64(len(d.abortedUploads)))
}

func (d *bucketDeletion) deleteLegacyCompletions() error {
	if !d.rows.hasLegacyRows() {
		return nil
	}
	return d.clearKeyspace(legacyCompletionKeyspace, d.usage.completionCount)
}

// deleteCompletions follows deleteLegacyCompletions, whose records are in the same count.
func (d *bucketDeletion) deleteCompletions() error {
	keyCount := d.usage.completionCount
	d.usage.completionCount = 0
	if !d.rows.hasOrderedRows() {
		return nil
	}
	return d.clearKeyspace(completionKeyspace, keyCount)
}

func (d *bucketDeletion) deleteCompletionCursor() error {
	return d.deleteIfStored(d.encodeCompletionCursorKey())
}

func (b *bucketWriter) deleteIfStored(storageKey []byte) error {
	_, found, err := b.reader.Get(storageKey)
	if found {
		b.writer.Delete(storageKey)
	}
	return err
}

// maxPointDeletionCount is the number of keys above which a range tombstone is
// worth its cost to the store's later reads.
const maxPointDeletionCount = 100

// clearKeyspace deletes the at most keyCount keys that the partition has in space.
func (b *bucketWriter) clearKeyspace(space keyspace, keyCount int64) error {
	bounds := b.encodeRows(space)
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
