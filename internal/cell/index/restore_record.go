package index

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// maxRestoreDelay is how long after its allocation, or after its last step, a RestoreID is accepted.
const maxRestoreDelay = time.Minute

// MarkRestoreInherited records that the restore of a bucket to targetTime was unfinished when the region was
// restored, so that the earlier state is in the backup of the region's source.
func MarkRestoreInherited(writer kv.Writer, routingKey routing.Key, targetTime time.Time) {
	writer.Set(inheritedRestoreLayout.encodeKey(routingKey), appendInteger(nil, targetTime.UnixNano()))
}

// IsRestoreInherited reports whether MarkRestoreInherited was called with these arguments.
func IsRestoreInherited(reader kv.Reader, routingKey routing.Key, targetTime time.Time) (bool, error) {
	encoded, _, err := reader.Get(inheritedRestoreLayout.encodeKey(routingKey))
	return bytes.Equal(encoded, appendInteger(nil, targetTime.UnixNano())), err
}

// hasRestoreHold reports whether the bucket withholds its garbage, so that its restore can finish. The hold exists
// from the first step to the last. A record without it is from a release that withheld none, and may never finish.
func hasRestoreHold(reader kv.Reader, routingKey routing.Key, backupStartTime time.Time) (bool, error) {
	if _, found, err := reader.Get(restoreHoldLayout.encodeKey(routingKey)); !found {
		return false, err
	}
	record, err := readRestoreRecord(reader, routingKey)
	return record.Result == nil && !record.targetTime.Before(backupStartTime), err
}

// deletedBucketValue is the value of a hold whose bucket was deleted after the last step. Otherwise it is empty.
const deletedBucketValue = "d"

// markRestoreHoldDeleted keeps the hold, because a repetition of the restore creates the bucket again.
func (d *bucketDeletion) markRestoreHoldDeleted() error {
	_, found, err := d.reader.Get(restoreHoldLayout.encodeKey(d.routingKey))
	if found && d.start == "" {
		d.writer.Set(restoreHoldLayout.encodeKey(d.routingKey), []byte(deletedBucketValue))
	}
	return err
}

// UnfinishedRestore names a bucket that withholds its garbage.
type UnfinishedRestore struct {
	Key             routing.Key
	Account, Bucket string
	TargetTime      time.Time
	// IsBucketDeleted means that no version of the mix remains, even if the bucket was created again.
	IsBucketDeleted bool
}

// ListUnfinishedRestores reads every bucket record. It omits the restores to a time before backupStartTime.
func ListUnfinishedRestores(
	ctx context.Context, reader kv.Reader, backupStartTime time.Time,
) (restores []UnfinishedRestore, _ error) {
	var bucket bucketReader
	err := kv.Scan(reader, BucketRecordRange(), func(storageKey, value []byte) error {
		if err := bucket.decodeScanned(storageKey, value); err != nil || bucket.start != "" {
			return err
		}
		restore, err := bucket.readUnfinishedRestore(reader, backupStartTime)
		if restore != nil {
			restores = append(restores, *restore)
		}
		return cmp.Or(err, ctx.Err())
	})
	return restores, err
}

// FindUnfinishedRestore is ListUnfinishedRestores for one bucket. It returns nil if there is none.
func FindUnfinishedRestore(
	reader kv.Reader, routingKey routing.Key, backupStartTime time.Time,
) (*UnfinishedRestore, error) {
	var bucket bucketReader
	if err := bucket.loadRecord(reader, routingKey.Start()); err != nil {
		return nil, err
	}
	return bucket.readUnfinishedRestore(reader, backupStartTime)
}

func (b *bucketReader) readUnfinishedRestore(reader kv.Reader, backupStartTime time.Time) (*UnfinishedRestore, error) {
	if isHeld, err := hasRestoreHold(reader, b.routingKey, backupStartTime); !isHeld || err != nil {
		return nil, err
	}
	record, recordErr := readRestoreRecord(reader, b.routingKey)
	hold, _, holdErr := reader.Get(restoreHoldLayout.encodeKey(b.routingKey))
	return &UnfinishedRestore{
		Key: b.routingKey, Account: string(b.account), Bucket: string(b.name), TargetTime: record.targetTime,
		IsBucketDeleted: !b.exists || string(hold) == deletedBucketValue,
	}, errors.Join(recordErr, holdErr)
}

// IsRestoreUnfinished reports whether the last restore of a bucket has targetTime, and lacks its last step.
func IsRestoreUnfinished(reader kv.Reader, routingKey routing.Key, targetTime time.Time) (bool, error) {
	record, err := readRestoreRecord(reader, routingKey)
	return !record.StartTime.IsZero() && record.Result == nil && record.targetTime.Equal(targetTime), err
}

// RestoreID is the span time of a committed entry, so it orders the restores of a bucket.
type RestoreID time.Duration

// RestoreOrder is the same in all attempts of one restore.
type RestoreOrder struct {
	Key routing.Key
	ID  RestoreID
	// TargetTime is that of the earlier state.
	TargetTime time.Time
}

// RestoreRecord is the progress of the last restore that has started in a bucket.
type RestoreRecord struct {
	id         RestoreID
	targetTime time.Time
	// StartTime is the wall time of the entry with the first step, or zero if there is no record.
	StartTime time.Time
	// lastStepTime is a span time.
	lastStepTime time.Duration
	// Result is nil until the restore has finished.
	Result *cellindexv1.BucketRestorePlan
}

func (r *RestoreRecord) encode(buffer []byte) []byte {
	buffer = appendInteger(appendInteger(buffer, r.id), r.targetTime.UnixNano())
	buffer = appendInteger(appendInteger(buffer, r.StartTime.UnixNano()), r.lastStepTime)
	if r.Result == nil {
		return buffer
	}
	buffer = appendInteger(appendInteger(buffer, r.Result.RestoredVersionCount), r.Result.RemovedVersionCount)
	if r.Result.LockedVersionCount == 0 {
		return buffer
	}
	return appendInteger(buffer, r.Result.LockedVersionCount)
}

func readRestoreRecord(reader kv.Reader, routingKey routing.Key) (RestoreRecord, error) {
	encoded, found, err := reader.Get(restoreRecordLayout.encodeKey(routingKey))
	if !found {
		return RestoreRecord{}, err
	}
	d := decoder{remaining: encoded}
	record := RestoreRecord{
		id:           RestoreID(d.readInteger()),
		targetTime:   time.Unix(0, d.readInteger()),
		StartTime:    time.Unix(0, d.readInteger()),
		lastStepTime: time.Duration(d.readInteger()),
	}
	if d.hasMore() {
		record.Result = &cellindexv1.BucketRestorePlan{
			RestoredVersionCount: d.readInteger(), RemovedVersionCount: d.readInteger(), Applied: true,
		}
	}
	if d.hasMore() {
		record.Result.LockedVersionCount = d.readInteger()
	}
	return record, d.finish("restore record", encoded)
}

// ReadRecord returns the zero RestoreRecord if o has not started. It rejects o once a later restore has.
func (o RestoreOrder) ReadRecord(reader kv.Reader) (RestoreRecord, error) {
	switch record, err := readRestoreRecord(reader, o.Key); {
	case err != nil || record.id < o.ID:
		return RestoreRecord{}, err
	case record.id == o.ID && record.targetTime.Equal(o.TargetTime):
		return record, nil
	default:
		return RestoreRecord{}, cellindexv1.Errorf(cellindexv1.Error_PRECONDITION_FAILED,
			"a later restore of the bucket, to %s, has superseded this one",
			record.targetTime.UTC().Format(time.RFC3339Nano))
	}
}

// AdmitAttempt returns the progress of o, unless it rejects an attempt that arrived at the span time arrivalTime.
func (o RestoreOrder) AdmitAttempt(reader kv.Reader, arrivalTime time.Duration) (RestoreRecord, error) {
	if time.Duration(o.ID) > arrivalTime {
		return RestoreRecord{}, newInvalidArgument("restore_id is %d, expected a result of AllocateRestoreID", o.ID)
	}
	record, err := o.ReadRecord(reader)
	delay := arrivalTime - max(time.Duration(o.ID), record.lastStepTime)
	if err == nil && record.Result == nil && delay > maxRestoreDelay {
		err = cellindexv1.Errorf(cellindexv1.Error_PRECONDITION_FAILED,
			"the request was delayed by %v, expected at most %v; repeat the command",
			delay.Round(time.Second), maxRestoreDelay)
	}
	return record, err
}

// recordRestoreStep rejects a step of order, or stores that it has happened. Only the last step has a result.
func (b *bucketWriter) recordRestoreStep(scope Scope, order RestoreOrder, result *cellindexv1.BucketRestorePlan) error {
	record, err := order.ReadRecord(b.reader)
	switch {
	case err != nil:
		return err
	case record.Result != nil:
		return cellindexv1.Errorf(cellindexv1.Error_UNAVAILABLE, "another attempt has finished the restore")
	case record.StartTime.IsZero():
		record = RestoreRecord{id: order.ID, targetTime: order.TargetTime, StartTime: scope.WallTime}
	}
	record.lastStepTime, record.Result = scope.Time, result
	b.set(restoreRecordLayout.encodeKey(b.routingKey), record.encode(b.valueBuffer))
	if result == nil {
		b.writer.Set(restoreHoldLayout.encodeKey(b.routingKey), nil)
	} else {
		b.writer.Delete(restoreHoldLayout.encodeKey(b.routingKey))
	}
	return nil
}

// checkNothingDeliveredSince rejects an earlier state that can reference a freed location. It depends on
// no clock or setting, so it also holds if a cell that once owned the bucket had a shorter restore window.
func (b *bucketReader) checkNothingDeliveredSince(earlier *bucketRecord) error {
	if b.delivered.last.chunk <= earlier.lastSequence {
		return nil
	}
	return cellindexv1.Errorf(cellindexv1.Error_PRECONDITION_FAILED,
		"the state of bucket %q at that time can reference freed locations, because later garbage was delivered",
		earlier.name)
}
