package index

import (
	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// No other region sees an open upload, although a part can have the location of a version.
//
// Invariant: after a demotion, an upload neither gains a part nor completes. Its abort frees the parts only while
// the bucket has the versions that the next owner has received, which keep FetchGarbage from delivering theirs, or
// if the bucket has become the owner again with those versions.

// selectUploadRole returns the uploadRecord.role of a new upload.
func (b *bucketWriter) selectUploadRole() uint64 {
	if b.protocolVersion < roleProtocolVersion {
		return 0
	}
	return b.demotionCount
}

// countDemotionsSince returns how often the bucket has become a standby since upload began.
func (r *bucketRecord) countDemotionsSince(upload *uploadRecord) uint64 {
	role := upload.role
	if role == 0 {
		role = r.getFirstUploadRole()
	}
	return r.demotionCount - min(role, r.demotionCount)
}

// findActiveUpload is findUpload for a call that continues the upload.
func (b *bucketReader) findActiveUpload(key, uploadID string) (uploadRecord, error) {
	upload, err := b.findUpload(key, uploadID)
	if err == nil && b.countDemotionsSince(&upload) > 0 {
		return uploadRecord{}, cellindexv1.Errorf(cellindexv1.Error_NO_SUCH_UPLOAD,
			"upload %s of key %s has ended, because bucket %q has been a standby since it began",
			quoteValue(uploadID), quoteValue(key), b.name)
	}
	return upload, err
}

// hasHandedOverVersions reports whether a cutover has demoted the bucket, and no writer has claimed it since.
func (b *bucketReader) hasHandedOverVersions() (bool, error) {
	if !b.isStandby() {
		return false, nil
	}
	stored, err := b.readConfiguration()
	return stored.GetStandby().GetEarlierGarbage() != cellindexv1.BucketStandby_DROP, err
}

// recordReturnedRole precedes a promotion.
func (b *bucketWriter) recordReturnedRole() error {
	isReturned, err := b.hasHandedOverVersions()
	if !isReturned || b.standbyWriterID == lostWriterID || b.demotionCount == 0 ||
		b.protocolVersion < roleProtocolVersion {
		return err
	}
	if b.returnedToRole != b.demotionCount-1 {
		b.returnedFromRole = b.demotionCount - 1
	}
	b.returnedToRole = b.demotionCount
	return err
}

// newAbortedParts returns the garbage item for the parts of upload.
func (b *bucketReader) newAbortedParts(
	key []byte, upload *uploadRecord, hasHandedOverVersions bool,
) (item garbageItem, err error) {
	r := &b.bucketRecord
	item = garbageItem{key: key, upload: upload.sequence, records: upload.parts, generation: unownedGeneration}
	role := r.demotionCount - r.countDemotionsSince(upload)
	if r.returnedFromRole <= role && role < r.returnedToRole {
		role = r.returnedToRole
	}
	if role == r.demotionCount || (role+1 == r.demotionCount && hasHandedOverVersions) {
		item.generation, err = b.getUploadGeneration(string(key), upload.sequence)
	}
	return item, err
}
