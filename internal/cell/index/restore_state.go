package index

import (
	"errors"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
)

// The peerpb.BucketState of a split bucket shows each phase of a restore:
//
//  1. It is reserved while the partitions check it. They keep their garbage and bounds, so a check stays valid.
//     A refusal ends the reservation.
//  2. It runs from its first step. Each partition compares the earlier state with the one in which it adopted that.
//  3. It is finished once all partitions have had their steps.
//
// Invariant: a partition that adopts the end of a restore has all its steps. One that a recovery has left without
// them makes the restore run again under a higher ID, so that every partition holds for a repetition.

// restoreStateProtocolVersion is the first that stores a restoreReference.
const restoreStateProtocolVersion = peerpb.ProtocolV6

// restoreReference is the stored form of a peerpb.RestoreReference, or zero.
type restoreReference struct {
	id           RestoreID
	targetTimeNs int64
	revision     sequence
}

func newRestoreReference(source *peerpb.RestoreReference) restoreReference {
	return restoreReference{RestoreID(source.GetId()), source.GetTargetTime(), sequence(source.GetRevision())}
}

func (r restoreReference) describe() *peerpb.RestoreReference {
	if r.id == 0 {
		return nil
	}
	return &peerpb.RestoreReference{Id: int64(r.id), TargetTime: r.targetTimeNs, Revision: uint64(r.revision)}
}

func (r restoreReference) getTargetTime() time.Time { return time.Unix(0, r.targetTimeNs) }

func (r restoreReference) hasTargetTime(targetTime time.Time) bool {
	return r.id != 0 && r.getTargetTime().Equal(targetTime)
}

func (r restoreReference) encode(buffer []byte) []byte {
	return appendInteger(appendInteger(appendInteger(buffer, r.id), r.targetTimeNs), r.revision)
}

func (d *decoder) readRestoreReference() restoreReference {
	return restoreReference{RestoreID(d.readInteger()), d.readInteger(), d.readSequence()}
}

// ReserveRestore begins the first phase in the first partition, unless the restore is past it.
// Errors are as for ApplyRestore.
func (e *Evaluator) ReserveRestore(transaction kv.Transaction, scope Scope, order RestoreOrder) error {
	bucket, err := e.loadRestoredPartition(transaction, scope, order)
	if err != nil || !scope.SupportsProtocol(restoreStateProtocolVersion) {
		return err
	}
	record, err := order.ReadRecord(transaction)
	switch reserved := bucket.reservedRestore; {
	case err != nil || record.id != 0 || reserved.id == order.ID:
		return err
	case reserved.id > order.ID:
		return newSupersededError(reserved.getTargetTime())
	}
	if err := bucket.checkMayBegin(restoreOperation, &scope); err != nil {
		return err
	}
	bucket.setScope(scope)
	bucket.reservedRestore = restoreReference{id: order.ID, targetTimeNs: order.TargetTime.UnixNano()}
	bucket.recordRestoreChange()
	return nil
}

// EndReservation also ends that of an earlier restore to the same time, whose directing node can have failed.
func (e *Evaluator) EndReservation(transaction kv.Transaction, scope Scope, order RestoreOrder) error {
	bucket, err := e.loadPartition(transaction, scope.getPartition())
	if err != nil || !bucket.reservedRestore.hasTargetTime(order.TargetTime) || bucket.reservedRestore.id > order.ID {
		return err
	}
	if err := bucket.checkAcceptsWrites(scope.HistoryID); err != nil {
		return err
	}
	bucket.setScope(scope)
	bucket.reservedRestore = restoreReference{}
	bucket.recordRestoreChange()
	return nil
}

// checkReservation rejects a first step whose checks of the other partitions can be outdated.
func (r *BucketRestore) checkReservation(current *bucketReader, scope *Scope) error {
	if !r.NeedsReservation || !scope.SupportsProtocol(restoreStateProtocolVersion) ||
		current.reservedRestore.id == r.ID {
		return nil
	}
	if record, err := r.ReadRecord(current.reader); err != nil || record.id != 0 {
		return err
	}
	return cellindexv1.Errorf(cellindexv1.Error_PRECONDITION_FAILED,
		"another restore of bucket %q, or a recovery, has interrupted the checks; repeat the command", current.name)
}

// recordRestorePhase follows the first or the last step in the first partition.
func (b *bucketWriter) recordRestorePhase(order RestoreOrder, isFinished bool) {
	if b.reservedRestore.id <= order.ID {
		b.reservedRestore = restoreReference{}
	}
	if isFinished && b.protocolVersion >= restoreStateProtocolVersion {
		revision := max(b.stateRevision, unsplitRevision)
		b.finishedRestore = restoreReference{order.ID, order.TargetTime.UnixNano(), revision}
	}
	b.recordRestoreChange()
}

// recordRestoreChange is recordStateChange for a phase of a restore, for whose publication no call waits.
func (b *bucketWriter) recordRestoreChange() {
	isRestoreOnly := !b.hasUnpublishedSettings() && b.protocolVersion >= restoreStateProtocolVersion
	b.modified = true
	if b.recordStateChange(); isRestoreOnly {
		b.restoreOnlyRevision = b.stateRevision
	}
}

// describeRestore adds the restores to state.
func (b *bucketReader) describeRestore(state *peerpb.BucketState) error {
	state.ReservedRestore, state.FinishedRestore = b.reservedRestore.describe(), b.finishedRestore.describe()
	hold, err := readRestoreHold(b.reader, b.getStart())
	if hold.isHeld && hold.value != abandonedValue {
		state.RestoreId, state.RestoreTargetTime = int64(hold.id), hold.targetTime.UnixNano()
	}
	return err
}

// restoreProgress is what a partition had before it received a state.
type restoreProgress struct {
	stateRevision sequence
	finishedID    RestoreID
	// canLackSteps means that a recovery has returned the partition to a state whose record it has or has inherited.
	canLackSteps bool
}

// lacksFinishedRestore takes the ID of the restore of which the partition has all steps, or 0.
func (p restoreProgress) lacksFinishedRestore(finished restoreReference, appliedID RestoreID) bool {
	return p.canLackSteps && finished.id > appliedID && finished.id > p.finishedID &&
		p.stateRevision <= finished.revision
}

// adoptRestore follows the adoption of the other parts of state. wallTime is that of the entry.
func (b *bucketWriter) adoptRestore(state *peerpb.BucketState, previous restoreProgress, wallTime time.Time) error {
	finished, isUpgraded := newRestoreReference(state.FinishedRestore), b.protocolVersion >= restoreStateProtocolVersion
	previous = b.includeInheritedProgress(previous)
	if isUpgraded {
		b.reservedRestore, b.finishedRestore = newRestoreReference(state.ReservedRestore), finished
	}
	own, recordErr := readRestoreRecord(b.reader, b.getStart())
	hold, holdErr := readRestoreHold(b.reader, b.getStart())
	if err := errors.Join(recordErr, holdErr); err != nil {
		return err
	}
	running := RestoreRecord{id: RestoreID(state.RestoreId), targetTime: time.Unix(0, state.RestoreTargetTime)}
	if isUpgraded || b.start == "" {
		running.StartTime = wallTime
	}
	isMixed := hold.isHeld && hold.Result == nil
	switch {
	case b.hasDroppedGarbage():
		return b.abandonRestore()
	case running.id > own.id:
		b.writeRestoreHold(&running)
	case running.id != 0:
	case b.exists && (isMixed || previous.lacksFinishedRestore(finished, own.getAppliedID())):
		if running.id, running.targetTime = own.id+1, own.targetTime; finished.id > own.id {
			running.id, running.targetTime = finished.id+1, finished.getTargetTime()
		}
		b.writeRestoreHold(&running)
		b.raiseLastSequence(b.stateRevision)
		b.recordStateChange()
	case own.id != 0 && b.start != "":
		b.deleteRestoreRows()
	}
	return nil
}

func (b *bucketWriter) writeRestoreHold(record *RestoreRecord) {
	b.writer.Set(restoreRecordLayout.encodePartitionKey(b.getStart()), record.encode(nil))
	b.writer.Set(restoreHoldLayout.encodePartitionKey(b.getStart()), nil)
}

// hasDroppedGarbage is true for a standby other than that of a cutover. Its replicator replaces all its versions.
func (r *bucketRecord) hasDroppedGarbage() bool {
	return r.exists && r.isStandby() && !r.withholdsGarbage
}

// abandonRestore ends a restore that can never finish, and whose mix does not remain.
func (b *bucketWriter) abandonRestore() error {
	b.reservedRestore, b.finishedRestore = restoreReference{}, restoreReference{}
	hold, err := readRestoreHold(b.reader, b.getStart())
	if hold.isHeld {
		b.deleteRestoreRows()
	}
	return err
}

// DescribeStagedPartitions returns the restores of each owned partition of a split bucket in reader, also of one whose
// rows precede its split. findOwned returns the owned span that contains start.
func DescribeStagedPartitions(
	reader kv.Reader, findOwned func(start routing.Position) (_ routing.Span, isOwned bool),
) (partitions []*peerpb.StagedPartition, _ error) {
	bucket := bucketReader{reader: reader}
	err := kv.Scan(reader, BucketRecordRange(), func(storageKey, value []byte) error {
		if err := bucket.decodeScanned(storageKey, value); err != nil {
			return err
		}
		owned, isOwned := findOwned(bucket.getStart())
		if !isOwned || (!bucket.isPartial() && !owned.ClipToBucket(bucket.routingKey).IsPartial()) {
			return nil
		}
		key := bucket.routingKey
		if bucket.lacksState {
			if bucket.stateRevision == 0 && bucket.finishedRestore.id != 0 {
				partitions = append(partitions, &peerpb.StagedPartition{
					RoutingKey: key[:], StartKey: bucket.start, AppliedRestoreId: int64(bucket.finishedRestore.id),
					State: &peerpb.BucketState{},
				})
			}
			return nil
		}
		record, err := readRestoreRecord(reader, bucket.getStart())
		staged := &peerpb.StagedPartition{
			RoutingKey: key[:], StartKey: bucket.start, AppliedRestoreId: int64(record.getAppliedID()),
			State: &peerpb.BucketState{
				Revision: uint64(bucket.stateRevision), Account: string(bucket.account), Name: string(bucket.name),
				Exists: bucket.exists,
			},
		}
		partitions = append(partitions, staged)
		return errors.Join(err, bucket.describeRestore(staged.State))
	})
	return partitions, err
}

// PredictUnfinishedRestore returns the target time of the restore that runs once the recovered partitions of one
// bucket have exchanged their states, and whether there is one.
func PredictUnfinishedRestore(partitions []*peerpb.StagedPartition) (targetTime time.Time, isUnfinished bool) {
	newest := partitions[0].State
	for _, partition := range partitions {
		if partition.State.Revision > newest.Revision {
			newest = partition.State
		}
	}
	unfinished := restoreReference{id: RestoreID(newest.RestoreId), targetTimeNs: newest.RestoreTargetTime}
	finished := newRestoreReference(newest.FinishedRestore)
	for _, partition := range partitions {
		own, appliedID := partition.State, RestoreID(partition.AppliedRestoreId)
		if id := RestoreID(own.RestoreId); id > max(appliedID, unfinished.id) {
			unfinished = restoreReference{id: id, targetTimeNs: own.RestoreTargetTime}
		}
		progress := restoreProgress{sequence(own.Revision), RestoreID(own.FinishedRestore.GetId()), true}
		if finished.id > unfinished.id && progress.lacksFinishedRestore(finished, appliedID) {
			unfinished = finished
		}
	}
	return unfinished.getTargetTime(), unfinished.id != 0 && newest.Exists
}
