package index

import (
	"cmp"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// The conditions in this file let a commit check every fact that made a lifecycle action due.
// Each is a point lookup, so none scans the history of a key.

// maxNewerWriteIDCount bounds the lookups for the if_newer_noncurrent_write_ids of one request.
const maxNewerWriteIDCount = 4000

// expiryConditions is a DeleteObjectRequest or an ObjectIdentifier.
type expiryConditions interface {
	GetVersionId() string
	GetIfNoncurrent() bool
	GetIfSupersededByWriteId() int64
	GetIfNewerNoncurrentWriteIds() []int64
	GetIfOnlyEntry() bool
	GetNotBeforeMs() int64
}

func namesNewerEntries(conditions expiryConditions) bool {
	return conditions.GetIfSupersededByWriteId() != 0 || len(conditions.GetIfNewerNoncurrentWriteIds()) > 0
}

func validateExpiryConditions(conditions expiryConditions) error {
	if conditions.GetVersionId() == "" {
		switch {
		case conditions.GetIfNoncurrent():
			return newInvalidArgument("if_noncurrent needs version_id")
		case conditions.GetIfOnlyEntry():
			return newInvalidArgument("if_only_entry needs version_id")
		case namesNewerEntries(conditions):
			return newInvalidArgument("if_superseded_by_write_id and if_newer_noncurrent_write_ids need version_id")
		}
	}
	for _, writeID := range conditions.GetIfNewerNoncurrentWriteIds() {
		if writeID <= 0 {
			return newInvalidArgument("if_newer_noncurrent_write_ids has %d, expected positive write IDs", writeID)
		}
	}
	return cmp.Or(
		checkNewerWriteIDCount(len(conditions.GetIfNewerNoncurrentWriteIds())),
		checkNotNegative("if_superseded_by_write_id", conditions.GetIfSupersededByWriteId()),
		checkNotNegative("not_before_ms", conditions.GetNotBeforeMs()))
}

func countNewerWriteIDs(request *cellindexv1.DeleteObjectsRequest) (count int) {
	for _, object := range request.Objects {
		count += len(object.GetIfNewerNoncurrentWriteIds())
	}
	return count
}

func checkNewerWriteIDCount(count int) error {
	if count > maxNewerWriteIDCount {
		return newInvalidArgument("if_newer_noncurrent_write_ids has %d elements in this request, expected at most %d",
			count, maxNewerWriteIDCount)
	}
	return nil
}

// checkExpiryConditions accepts any history for a target that is gone, because its deletion has no effect.
func (b *bucketWriter) checkExpiryConditions(key string, target *entry, conditions expiryConditions) error {
	if err := b.checkDueTime(conditions.GetNotBeforeMs()); err != nil || !target.found {
		return err
	}
	if conditions.GetIfNoncurrent() && target.isLatest {
		return cellindexv1.Errorf(cellindexv1.Error_PRECONDITION_FAILED,
			"version %s is the latest of key %s, but if_noncurrent is set",
			quoteVersionID(target.formatID()), quoteValue(key))
	}
	if conditions.GetIfOnlyEntry() {
		if err := b.checkIsOnlyEntry(key, target); err != nil {
			return err
		}
	}
	return b.checkNewerEntries(key, target.sequence, conditions)
}

func (b *bucketWriter) checkIsOnlyEntry(key string, target *entry) error {
	if target.isLatest {
		if older, err := b.findOlderEntry(key, target.sequence, b.histories); err != nil || !older.found {
			return err
		}
	}
	return cellindexv1.Errorf(cellindexv1.Error_PRECONDITION_FAILED,
		"key %s has an entry besides %s, but if_only_entry is set",
		quoteValue(key), quoteVersionID(target.formatID()))
}

// checkNewerEntries relies on the write ID of every entry but a key's oldest being its sequence.
func (b *bucketReader) checkNewerEntries(key string, deleted sequence, conditions expiryConditions) error {
	if successor := sequence(conditions.GetIfSupersededByWriteId()); successor != 0 {
		latest, err := b.findLatest(key)
		if err != nil {
			return err
		}
		if latest.sequence != successor || successor <= deleted {
			if err := b.checkNewerNoncurrent("if_superseded_by_write_id", key, deleted, successor); err != nil {
				return err
			}
		}
	}
	for _, writeID := range conditions.GetIfNewerNoncurrentWriteIds() {
		if err := b.checkNewerNoncurrent("if_newer_noncurrent_write_ids", key, deleted, sequence(writeID)); err != nil {
			return err
		}
	}
	return nil
}

func (b *bucketReader) checkNewerNoncurrent(field, key string, deleted, newer sequence) error {
	stored, err := readEntry(b.reader, b.encodeTransientHistoryKey(key, newer))
	if err != nil || (stored.found && stored.sequence == newer && newer > deleted) {
		return err
	}
	return cellindexv1.Errorf(cellindexv1.Error_PRECONDITION_FAILED,
		"%s has %d, but key %s has no such entry that is newer than version_id", field, newer, quoteValue(key))
}

func (b *bucketReader) prefetchNewerEntries(key string, conditions expiryConditions) {
	_ = b.checkNewerEntries(key, nullSlot, conditions)
}

// checkDueTime evaluates the condition not_before_ms, unless that is 0.
func (b *bucketWriter) checkDueTime(notBeforeMs int64) error {
	if notBeforeMs == 0 {
		return nil
	}
	switch now, isKnown := b.clocks.GetMajorityTime(); {
	case isKnown && now.LowerMs >= notBeforeMs:
		return nil
	case !isKnown || b.clocks.IsReadingReused():
		return ErrNeedsClocks
	default:
		return cellindexv1.Errorf(cellindexv1.Error_PRECONDITION_FAILED,
			"not_before_ms is %d, but the clocks of a majority of voters have reached only %d (%s)",
			notBeforeMs, now.LowerMs, time.UnixMilli(now.LowerMs).UTC().Format(time.RFC3339))
	}
}

// prepareBatchDueTimes keeps an entry of request from returning ErrNeedsClocks after earlier ones have written.
func (b *bucketWriter) prepareBatchDueTimes(request *cellindexv1.DeleteObjectsRequest) error {
	var latestMs int64
	for _, object := range request.Objects {
		latestMs = max(latestMs, object.NotBeforeMs)
	}
	if err := b.checkDueTime(latestMs); !isRejection(err) {
		return err
	}
	return nil
}

func (b *bucketWriter) checkAbortConditions(request *cellindexv1.AbortMultipartUploadRequest) error {
	if err := b.checkRevision("if_configuration_revision", request.IfConfigurationRevision); err != nil {
		return err
	}
	return b.checkDueTime(request.NotBeforeMs)
}
