package index

import (
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

// maxRestoreDelay is how long after its allocation, or after its last step, a RestoreID is accepted.
const maxRestoreDelay = time.Minute

// IsRestoreUnfinished reports whether the last restore of the partition at start has targetTime, and has its
// first step and not its last.
func IsRestoreUnfinished(reader kv.Reader, start routing.Position, targetTime time.Time) (bool, error) {
	record, err := readRestoreRecord(reader, start)
	return !record.StartTime.IsZero() && record.Result == nil && record.targetTime.Equal(targetTime), err
}

// ReadRestoreID returns that of the last restore that has started in the partition at start, or 0.
func ReadRestoreID(reader kv.Reader, start routing.Position) (RestoreID, error) {
	record, err := readRestoreRecord(reader, start)
	return record.id, err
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
	// StartTime is the wall time of the entry with the first step, or in which a partition has adopted that step.
	// Before protocol version 6, it is zero until the first step of the partition itself.
	StartTime time.Time
	// lastStepTime is a span time.
	lastStepTime time.Duration
	// hasAllChanges means that the first of several partitions waits only for the others. It needs protocol version 6.
	hasAllChanges bool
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
		if r.hasAllChanges {
			return appendInteger(buffer, 0) // A Result has at least two integers.
		}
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
	if record.hasAllChanges = len(d.remaining) == 1; record.hasAllChanges {
		d.readInteger()
	} else if d.hasMore() {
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
		return RestoreRecord{}, newSupersededError(record.targetTime)
	}
}

func newSupersededError(targetTime time.Time) error {
	return cellindexv1.Errorf(cellindexv1.Error_PRECONDITION_FAILED,
		"a later restore of the bucket, to %s, has superseded this one", targetTime.UTC().Format(time.RFC3339Nano))
}

// CheckNotReopened rejects a finished restore that adoptRestore has made run again.
func (o RestoreOrder) CheckNotReopened(reader kv.Reader) error {
	if id, err := ReadRestoreID(reader, o.GetStart()); err != nil || id != o.ID+1 {
		return err
	}
	return errRestoreNotRunning
}

var errRestoreNotRunning = cellindexv1.NewError(cellindexv1.Error_PRECONDITION_FAILED,
	"the restore has ended, or a recovery has lost some of its steps; repeat the command")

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

// recordRestoreStep rejects step, or stores that it has happened.
func (b *bucketWriter) recordRestoreStep(
	scope Scope, order RestoreOrder, step RestoreStep,
) (isFirstStep bool, _ error) {
	result := step.Result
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
		record = RestoreRecord{id: order.ID, targetTime: order.TargetTime, StartTime: scope.EntryWallTime}
	}
	record.lastStepTime, record.Result = scope.Time, result
	if step.FollowsAllChanges && scope.ProtocolVersion >= restoreStateProtocolVersion {
		record.hasAllChanges = true
	}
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
		b.recordRestorePhase(order, result != nil)
	}
	return isFirstStep, nil
}

// checkNothingDeliveredSince rejects an earlier state that can reference a freed location. It depends on
// no clock or setting, so it also holds if a cell that once owned the bucket had a shorter restore window.
func (b *bucketReader) checkNothingDeliveredSince(earlier *earlierPartition) error {
	bounds, err := b.findRangeBounds(earlier.restored, 0)
	if err != nil || bounds.lastDeliveredChunk <= earlier.lastSequence {
		return err
	}
	return cellindexv1.Errorf(cellindexv1.Error_PRECONDITION_FAILED,
		"the state of bucket %q at that time can reference freed locations, because later garbage was delivered",
		earlier.name)
}
