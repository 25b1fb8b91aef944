package index

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
)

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

// restoreHold is zero, or the restore that holds a partition. That lasts from its first step to its last, which are
// both in the first partition. A record without a hold is finished, or is from a release that withheld no garbage.
type restoreHold struct {
	RestoreRecord
	isHeld bool
	// value is empty, deletedBucketValue or abandonedValue.
	value string
}

const (
	// deletedBucketValue means that the bucket was deleted after the last step.
	deletedBucketValue = "d"
	// abandonedValue is what protocol version 5 has stored in a partition that had lost steps of a finished restore.
	abandonedValue = "a"
)

func readRestoreHold(reader kv.Reader, start routing.Position) (restoreHold, error) {
	value, isFound, err := reader.Get(restoreHoldLayout.encodePartitionKey(start))
	if !isFound {
		return restoreHold{}, err
	}
	hold := restoreHold{value: string(value)}
	hold.RestoreRecord, err = readRestoreRecord(reader, start)
	hold.isHeld = hold.Result == nil || start.ObjectKey != ""
	return hold, err
}

// getAppliedID returns the ID of the restore of which the partition has all steps, or 0.
func (r *RestoreRecord) getAppliedID() RestoreID {
	if r.Result == nil {
		return 0
	}
	return r.id
}

// isHeldForRestore reports whether the partition withholds its garbage and excludes other operations, for a restore
// that can still finish.
func (b *bucketReader) isHeldForRestore(scope *Scope) (bool, error) {
	canFinish := func(targetTime time.Time, mayBeInherited bool) bool {
		return !targetTime.Before(scope.BackupStartTime) ||
			(mayBeInherited && hasSourceBackup(scope.Retention, b.routingKey, targetTime))
	}
	if b.reservedRestore.id != 0 && canFinish(b.reservedRestore.getTargetTime(), true) {
		return true, nil
	}
	hold, err := readRestoreHold(b.reader, b.getStart())
	return hold.isHeld && canFinish(hold.targetTime, hold.value != deletedBucketValue), err
}

// hasSourceBackup reports whether settings have inherited a restore from a source region that is not retired.
func hasSourceBackup(settings *cellindexv1.RetentionSettings, key routing.Key, targetTime time.Time) bool {
	sourceID := FindRestoreSource(settings, key, targetTime)
	isSource := func(source *cellindexv1.SourceBackup) bool { return source.RegionId == sourceID }
	return sourceID != "" && settings.SourceBackupUrl != "" &&
		(settings.SourceRegionId == sourceID || slices.ContainsFunc(settings.EarlierSources, isSource))
}

// FindRestoreSource returns the ID of the region in which a restore began, or "" if settings have not inherited it.
//
// A region can be restored from a backup that ends within a bucket restore. It inherits that restore, and finishes
// it from the same backup, to which it writes nothing. So does a copy of that region.
func FindRestoreSource(settings *cellindexv1.RetentionSettings, key routing.Key, targetTime time.Time) string {
	for _, inherited := range settings.GetInheritedRestores() {
		if bytes.Equal(inherited.RoutingKey, key[:]) && inherited.Time.AsTime().Equal(targetTime) {
			return inherited.SourceRegionId
		}
	}
	return ""
}

// IsRestoreHeld reports whether the partition at start is held or reserved for a restore to targetTime.
func IsRestoreHeld(reader kv.Reader, start routing.Position, targetTime time.Time) (bool, error) {
	var bucket bucketReader
	if err := bucket.loadRecord(reader, start); err != nil || bucket.reservedRestore.hasTargetTime(targetTime) {
		return err == nil, err
	}
	hold, err := readRestoreHold(reader, start)
	return hold.isHeld && hold.targetTime.Equal(targetTime), err
}

// markRestoreHoldDeleted keeps the hold, whose restore can no longer finish, from being reported as a mix.
func (d *bucketDeletion) markRestoreHoldDeleted() error {
	d.finishedRestore = restoreReference{}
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

// UnfinishedRestore names a bucket that withholds its garbage.
type UnfinishedRestore struct {
	Key             routing.Key
	Account, Bucket string
	TargetTime      time.Time
	// IsBucketDeleted means that no version of the mix remains, even if the bucket was created again.
	IsBucketDeleted bool
	// IsReserved means that the restore has changed nothing yet.
	IsReserved bool
}

// ListUnfinishedRestores reads every bucket record. It omits the restores to a time before backupStartTime,
// and those that are only reserved.
func ListUnfinishedRestores(
	ctx context.Context, reader kv.Reader, backupStartTime time.Time,
) (restores []UnfinishedRestore, _ error) {
	var bucket bucketReader
	err := kv.Scan(reader, BucketRecordRange(), func(storageKey, value []byte) error {
		if err := bucket.decodeScanned(storageKey, value); err != nil {
			return err
		}
		restore, err := bucket.readUnfinishedRestore(reader, backupStartTime)
		if restore != nil && !restore.IsReserved {
			restores = append(restores, *restore)
		}
		return cmp.Or(err, ctx.Err())
	})
	return restores, err
}

// FindUnfinishedRestore is ListUnfinishedRestores for the partition at start, and also finds a reservation.
// It returns nil if there is neither.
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
	hold, err := readRestoreHold(reader, b.getStart())
	restore := UnfinishedRestore{Key: b.routingKey, TargetTime: hold.targetTime}
	switch reservedTime := b.reservedRestore.getTargetTime(); {
	case b.start != "" && hold.value != abandonedValue:
		return nil, err
	case hold.isHeld && !hold.targetTime.Before(backupStartTime):
		restore.IsBucketDeleted = !b.exists || hold.value == deletedBucketValue
	case b.reservedRestore.id != 0 && !reservedTime.Before(backupStartTime):
		restore.TargetTime, restore.IsReserved = reservedTime, true
	default:
		return nil, err
	}
	restore.Account, restore.Bucket = string(b.account), string(b.name)
	return new(restore), err
}
