package index

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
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

// hasRestoreHold reports whether the partition at start withholds its garbage, so that a restore can finish. The hold
// exists from the first step to the last, which are both in the first partition. A record without it is from a
// release that withheld none, and may never finish.
func hasRestoreHold(reader kv.Reader, start routing.Position, backupStartTime time.Time) (bool, error) {
	record, isHeld, err := readHeldRestore(reader, start)
	return isHeld && !record.targetTime.Before(backupStartTime), err
}

func readHeldRestore(reader kv.Reader, start routing.Position) (_ RestoreRecord, isHeld bool, _ error) {
	if _, found, err := reader.Get(restoreHoldLayout.encodePartitionKey(start)); !found {
		return RestoreRecord{}, false, err
	}
	record, err := readRestoreRecord(reader, start)
	return record, record.Result == nil || start.ObjectKey != "", err
}

// IsRestoreHeld reports whether the partition at start withholds its garbage for a restore to targetTime.
func IsRestoreHeld(reader kv.Reader, start routing.Position, targetTime time.Time) (bool, error) {
	record, isHeld, err := readHeldRestore(reader, start)
	return isHeld && record.targetTime.Equal(targetTime), err
}

// deletedBucketValue is the value of a hold whose bucket was deleted after the last step. Otherwise it is
// empty, or abandonedValue in a partition that has lost its last steps in a recovery, after the restore had ended.
const deletedBucketValue, abandonedValue = "d", "a"

// markRestoreHoldDeleted keeps the hold, because a repetition of the restore creates the bucket again.
func (d *bucketDeletion) markRestoreHoldDeleted() error {
	key := restoreHoldLayout.encodePartitionKey(d.getStart())
	hold, found, err := d.reader.Get(key)
	if found && d.start == "" {
		d.writer.Set(key, []byte(deletedBucketValue))
	} else if string(hold) == abandonedValue {
		d.deleteRestoreRows()
	}
	return err
}

func (b *bucketWriter) deleteRestoreRows() {
	b.writer.Delete(restoreHoldLayout.encodePartitionKey(b.getStart()))
	b.writer.Delete(restoreRecordLayout.encodePartitionKey(b.getStart()))
}

// describeRestore adds the running restore to state. All partitions then withhold their garbage, and keep their bounds.
func (b *bucketReader) describeRestore(state *peerpb.BucketState) error {
	record, isHeld, err := readHeldRestore(b.reader, b.getStart())
	hold, _, holdErr := b.reader.Get(restoreHoldLayout.encodePartitionKey(b.getStart()))
	if isHeld && string(hold) != abandonedValue {
		state.RestoreId, state.RestoreTargetTime = int64(record.id), record.targetTime.UnixNano()
	}
	return errors.Join(err, holdErr)
}

// adoptRestore never ends the hold of a partition that can be a mix of two states.
func (b *bucketWriter) adoptRestore(state *peerpb.BucketState) error {
	record, err := readRestoreRecord(b.reader, b.getStart())
	holdKey := restoreHoldLayout.encodePartitionKey(b.getStart())
	switch id := RestoreID(state.RestoreId); {
	case err != nil:
		return err
	case id > record.id:
		record = RestoreRecord{id: id, targetTime: time.Unix(0, state.RestoreTargetTime)}
		b.writer.Set(restoreRecordLayout.encodePartitionKey(b.getStart()), record.encode(nil))
		b.writer.Set(holdKey, nil)
	case id != 0 || record.id == 0 || b.start == "":
	case record.Result == nil && b.exists:
		b.writer.Set(holdKey, []byte(abandonedValue))
	default:
		b.deleteRestoreRows()
	}
	return nil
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
		if err := bucket.decodeScanned(storageKey, value); err != nil {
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

// FindUnfinishedRestore is ListUnfinishedRestores for the partition at start. It returns nil if there is none.
func FindUnfinishedRestore(
	reader kv.Reader, start routing.Position, backupStartTime time.Time,
) (*UnfinishedRestore, error) {
	var bucket bucketReader
	if err := bucket.loadRecord(reader, start); err != nil {
		return nil, err
	}
	return bucket.readUnfinishedRestore(reader, backupStartTime)
}

// readUnfinishedRestore leaves a running restore to the first partition.
func (b *bucketReader) readUnfinishedRestore(reader kv.Reader, backupStartTime time.Time) (*UnfinishedRestore, error) {
	if isHeld, err := hasRestoreHold(reader, b.getStart(), backupStartTime); !isHeld || err != nil {
		return nil, err
	}
	record, recordErr := readRestoreRecord(reader, b.getStart())
	hold, _, holdErr := reader.Get(restoreHoldLayout.encodePartitionKey(b.getStart()))
	if b.start != "" && string(hold) != abandonedValue {
		return nil, holdErr
	}
	return &UnfinishedRestore{
		Key: b.routingKey, Account: string(b.account), Bucket: string(b.name), TargetTime: record.targetTime,
		IsBucketDeleted: !b.exists || string(hold) == deletedBucketValue,
	}, errors.Join(recordErr, holdErr)
}

// IsRestoreUnfinished reports whether the last restore of the partition at start has targetTime, and has its
// first step and not its last.
func IsRestoreUnfinished(reader kv.Reader, start routing.Position, targetTime time.Time) (bool, error) {
	record, err := readRestoreRecord(reader, start)
	return !record.StartTime.IsZero() && record.Result == nil && record.targetTime.Equal(targetTime), err
}

// RestoreID is the span time of a committed entry, so it orders the restores of a bucket.
type RestoreID time.Duration

// RestoreOrder is the same in all attempts of one restore.
type RestoreOrder struct {
	Key routing.Key
	// StartKey and EndKey are the bounds of the partition that this attempt restores.
	StartKey, EndKey string
	// ID is a time of the first partition.
	ID RestoreID
	// TargetTime is that of the earlier state.
	TargetTime time.Time
}

// GetPartition returns the keys that the attempt restores.
func (o RestoreOrder) GetPartition() routing.Span {
	return routing.Span{First: o.Key, Last: o.Key, StartKey: o.StartKey, EndKey: o.EndKey}
}

// GetStart returns the first position of GetPartition.
func (o RestoreOrder) GetStart() routing.Position { return o.GetPartition().Start() }

// RestoreRecord is the progress of the last restore that has started in a partition.
type RestoreRecord struct {
	id         RestoreID
	targetTime time.Time
	// StartTime is the wall time of the entry with the first step, or zero before that.
	StartTime time.Time
	// lastStepTime is a span time.
	lastStepTime time.Duration
	// Result is nil until the restore has finished.
	Result *cellindexv1.BucketRestorePlan
}

func (r *RestoreRecord) encode(buffer []byte) []byte {
	buffer = appendInteger(appendInteger(buffer, r.id), r.targetTime.UnixNano())
	var startTime int64
	if !r.StartTime.IsZero() {
		startTime = r.StartTime.UnixNano()
	}
	buffer = appendInteger(appendInteger(buffer, startTime), r.lastStepTime)
	if r.Result == nil {
		return buffer
	}
	buffer = appendInteger(appendInteger(buffer, r.Result.RestoredVersionCount), r.Result.RemovedVersionCount)
	if r.Result.LockedVersionCount == 0 {
		return buffer
	}
	return appendInteger(buffer, r.Result.LockedVersionCount)
}

func readRestoreRecord(reader kv.Reader, start routing.Position) (RestoreRecord, error) {
	encoded, found, err := reader.Get(restoreRecordLayout.encodePartitionKey(start))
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
	if record.StartTime.UnixNano() == 0 {
		record.StartTime = time.Time{}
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
	switch record, err := readRestoreRecord(reader, o.GetStart()); {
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

var errRestoreNotRunning = cellindexv1.NewError(cellindexv1.Error_PRECONDITION_FAILED,
	"the restore has ended, or a recovery has lost its start; repeat the command")

// AdmitAttempt returns the progress of o, unless it rejects an attempt that arrived at the span time arrivalTime.
// checkTime is 0, or a span time at which the caller had checked all partitions.
func (o RestoreOrder) AdmitAttempt(reader kv.Reader, arrivalTime, checkTime time.Duration) (RestoreRecord, error) {
	if o.StartKey != "" {
		// The first partition has admitted the restore, and has published its ID.
		record, err := o.ReadRecord(reader)
		if err == nil && record.id == 0 {
			err = errRestoreNotRunning
		}
		return record, err
	}
	if time.Duration(o.ID) > arrivalTime {
		return RestoreRecord{}, newInvalidArgument("restore_id is %d, expected a result of AllocateRestoreID", o.ID)
	}
	record, err := o.ReadRecord(reader)
	delay := arrivalTime - max(time.Duration(o.ID), record.lastStepTime, checkTime)
	if err == nil && record.Result == nil && delay > maxRestoreDelay {
		err = cellindexv1.Errorf(cellindexv1.Error_PRECONDITION_FAILED,
			"the request was delayed by %v, expected at most %v; repeat the command",
			delay.Round(time.Second), maxRestoreDelay)
	}
	return record, err
}

// recordRestoreStep rejects a step of order, or stores that it has happened. Only the last step has a result.
func (b *bucketWriter) recordRestoreStep(
	scope Scope, order RestoreOrder, result *cellindexv1.BucketRestorePlan,
) (isFirstStep bool, _ error) {
	record, err := order.ReadRecord(b.reader)
	switch {
	case err != nil:
		return false, err
	case record.Result != nil:
		return false, cellindexv1.Errorf(cellindexv1.Error_UNAVAILABLE, "another attempt has finished the restore")
	case record.id == 0 && b.start != "":
		return false, errRestoreNotRunning
	}
	isFirstStep = record.StartTime.IsZero()
	if isFirstStep {
		record = RestoreRecord{id: order.ID, targetTime: order.TargetTime, StartTime: scope.WallTime}
	}
	record.lastStepTime, record.Result = scope.Time, result
	b.set(restoreRecordLayout.encodePartitionKey(b.getStart()), record.encode(b.valueBuffer))
	if b.start != "" {
		return isFirstStep, nil
	}
	if result == nil {
		b.writer.Set(restoreHoldLayout.encodeKey(b.routingKey), nil)
	} else {
		b.writer.Delete(restoreHoldLayout.encodeKey(b.routingKey))
	}
	if isFirstStep || result != nil {
		b.recordStateChange()
	}
	return isFirstStep, nil
}

// checkNothingDeliveredSince rejects an earlier state that can reference a freed location. It depends on
// no clock or setting, so it also holds if a cell that once owned the bucket had a shorter restore window.
func (b *bucketReader) checkNothingDeliveredSince(earlier *earlierPartition) error {
	if b.findRangeBounds(earlier.restored, 0).lastDeliveredChunk <= earlier.lastSequence {
		return nil
	}
	return cellindexv1.Errorf(cellindexv1.Error_PRECONDITION_FAILED,
		"the state of bucket %q at that time can reference freed locations, because later garbage was delivered",
		earlier.name)
}
