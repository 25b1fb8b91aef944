package index

import (
	"cmp"
	"math"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// A standby has the references of a bucket in another region or system, which owns their locations.
//
// Invariant: no location that a standby has referenced is delivered as garbage because of a change that it made
// as a standby, or is resolved as UNREFERENCED while it is one. Its removals write garbage items with
// unownedGeneration, which FetchGarbage drops. Such an item supersedes the earlier records of its location.

const (
	replicationProtocolVersion = peerpb.ProtocolV5
	// roleProtocolVersion is the first with handovers, and with the role of each upload.
	roleProtocolVersion = peerpb.ProtocolV6

	maxStandbySourceSize = 256
	maxCheckpointSize    = 2 << 20

	// unownedGeneration is above that of every bucket.
	unownedGeneration = math.MaxUint64
	// lostWriterID is the writer ID of a bucket that can have lost a demotion, or a promotion in one partition.
	lostWriterID = math.MaxUint64
)

// These flags share a byte of the fields that encodeStandbyFields appends.
const (
	withholdsGarbageFlag = 1 << 0
	promotionTimeFlag    = 1 << 1
)

// countRoleChanges returns the stored form of demotionCount, which includes the promotions.
func (r *bucketRecord) countRoleChanges() uint64 {
	if r.isStandby() && r.demotionCount > 0 {
		return 2*r.demotionCount - 1
	}
	return 2 * r.demotionCount
}

func (r *bucketRecord) hasStandbyFields() bool {
	return r.isStandby() || r.demotionCount != 0 || r.promotionTime != 0 || r.lastDisownedChunk != 0
}

func (r *bucketRecord) encodeStandbyFields(buffer []byte) []byte {
	buffer = appendInteger(appendInteger(buffer, r.standbyWriterID), r.countRoleChanges())
	flags := selectFlag(r.withholdsGarbage, withholdsGarbageFlag) | selectFlag(r.promotionTime != 0, promotionTimeFlag)
	if buffer = appendInteger(append(buffer, flags), r.lastDisownedChunk); r.promotionTime != 0 {
		buffer = appendInteger(appendInteger(buffer, r.promotionTime), r.firstUploadRole)
	}
	return buffer
}

func (r *bucketRecord) readStandbyFields(d *decoder) {
	r.standbyWriterID, r.demotionCount = d.readUnsigned(), (d.readUnsigned()+1)/2
	flags := d.readByte()
	r.withholdsGarbage, r.lastDisownedChunk = flags&withholdsGarbageFlag != 0, d.readSequence()
	if flags&promotionTimeFlag != 0 {
		r.promotionTime, r.firstUploadRole = time.Duration(d.readInteger()), d.readUnsigned()
	}
}

// getFirstUploadRole returns the demotion count under which the uploads that store none have begun.
func (r *bucketRecord) getFirstUploadRole() uint64 {
	if r.promotionTime == 0 {
		return r.countRoleChanges() / 2
	}
	return r.firstUploadRole
}

// addRoleChanges combines the fields of two merged partitions that record their changes of role.
func (r *bucketRecord) addRoleChanges(other *bucketRecord) {
	firstUploadRole := max(r.getFirstUploadRole(), other.getFirstUploadRole())
	r.demotionCount = max(r.demotionCount, other.demotionCount)
	r.returnedFromRole = max(r.returnedFromRole, other.returnedFromRole)
	r.returnedToRole = max(r.returnedToRole, other.returnedToRole)
	if r.promotionTime = max(r.promotionTime, other.promotionTime); r.promotionTime != 0 {
		r.firstUploadRole = firstUploadRole
	}
}

func (r *bucketRecord) isStandby() bool { return r.standbyWriterID != 0 }

// copyStandby takes nil for an owner.
func (r *bucketRecord) copyStandby(next *cellindexv1.BucketStandby) {
	// A former source delivers its earlier garbage, but a source with a hold can lack the changes that released it.
	if next != nil && next.EarlierGarbage == cellindexv1.BucketStandby_DROP &&
		(!r.isStandby() || r.withholdsGarbage || findStandbyHold(r.standbyHolds.decode(), next.Source) >= 0) {
		r.lastDisownedChunk = r.lastSequence
	}
	if next != nil && !r.isStandby() {
		r.standbyHolds = r.standbyHolds.deactivateHolds()
	}
	r.standbyWriterID = next.GetWriterId()
	r.withholdsGarbage = next.GetEarlierGarbage() == cellindexv1.BucketStandby_WITHHOLD
	if next != nil && !r.withholdsGarbage { // The new owner has every change, or the garbage is dropped.
		r.standbyHolds = r.standbyHolds.removeHold(next.Source)
	}
}

// setDemotionCount also dates a promotion, which a partition that has missed the demotion does not notice.
func (b *bucketWriter) setDemotionCount(count uint64) {
	if count != b.demotionCount {
		b.dateRoleChange()
		b.demotionCount, b.modified = count, true
	}
}

// adoptDemotionCount precedes the adoption of the configuration. A node of protocol version 5 sends no count.
func (b *bucketWriter) adoptDemotionCount(received *peerpb.BucketState) {
	switch {
	case received.DemotionCount != 0:
		b.setDemotionCount(received.DemotionCount)
	case !b.isStandby() && received.Configuration.GetStandby() != nil:
		b.setDemotionCount(b.demotionCount + 1)
	}
}

// dateRoleChange precedes each change of the role or the demotion count.
func (b *bucketWriter) dateRoleChange() {
	if b.protocolVersion >= roleProtocolVersion {
		b.firstUploadRole, b.promotionTime = b.getFirstUploadRole(), max(b.changeTime, 1)
	}
}

// isDisowned reports whether another region can reference the location of item.
func (b *bucketReader) isDisowned(chunk sequence, item *garbageItem) (bool, error) {
	if item.generation == unownedGeneration {
		return true, nil
	}
	return b.isSequenceDisowned(string(item.key), chunk)
}

// getReleaseGeneration returns the generation for the garbage item of a version.
func (r *bucketRecord) getReleaseGeneration() uint64 {
	if r.isStandby() {
		return unownedGeneration
	}
	return r.generation
}

// getUploadGeneration is getReleaseGeneration for the parts of an open upload. A recovery can have reopened one whose
// version another region has, so it is disowned with the garbage of its time.
func (b *bucketReader) getUploadGeneration(key string, upload sequence) (uint64, error) {
	if isDisowned, err := b.isSequenceDisowned(key, upload); isDisowned || err != nil {
		return unownedGeneration, err
	}
	return b.generation, nil
}

// checkRole rejects a mutation that needs an owner, or another writer of a standby.
func (b *bucketWriter) checkRole(request *cellindexv1.Request) error {
	if err := b.checkNoLostDemotion(b.demotionCheck); err != nil &&
		request.GetPutBucketStandby() == nil && request.GetCreateBucket() == nil &&
		!request.GetHoldGarbage().GetRelease() {
		return err
	}
	return b.checkStandbyWriter(request)
}

// checkStandbyWriter rejects a mutation unless its standby_writer_id is that of the bucket.
func (r *bucketRecord) checkStandbyWriter(request *cellindexv1.Request) error {
	var writerID uint64
	switch m := request.Message().(type) {
	case *cellindexv1.PutObjectRequest: // The most frequent case needs no lookup of an interface.
	case *cellindexv1.DeleteBucketRequest:
		if r.withholdsGarbage { // A later bucket with the name would deliver it.
			return newInvalidBucketState(
				"bucket %q is a standby with earlier_garbage WITHHOLD, expected another value",
				r.name,
			)
		}
		writerID = cmp.Or(m.StandbyWriterId, r.standbyWriterID)
	case *cellindexv1.PutBucketChangeFeedRequest:
		writerID = cmp.Or(m.StandbyWriterId, r.standbyWriterID)
	case *cellindexv1.PutBucketStandbyRequest, *cellindexv1.CreateBucketRequest,
		*cellindexv1.AbortMultipartUploadRequest, *cellindexv1.HoldGarbageRequest:
		return nil
	case interface{ GetStandbyWriterId() uint64 }:
		writerID = m.GetStandbyWriterId()
	}
	switch writerID {
	case r.standbyWriterID:
		return nil
	case 0:
		return newInvalidBucketState("bucket %q is a standby, which accepts only the writes of its replicator", r.name)
	default:
		return newInvalidBucketState("standby_writer_id is %d, but bucket %q has been promoted or has another writer",
			writerID, r.name)
	}
}

// checkOwnsLocations refuses to declare the location of a label unreferenced, if another owner can have had it.
// That owner frees it, after its own grace period.
func (r *bucketRecord) checkOwnsLocations(id bucketID, writeDeadline time.Duration) error {
	canPrecedePromotion := r.promotionTime != 0 && writeDeadline < r.promotionTime+ownership.MaxDeadlineDistance
	if r.isStandby() || canPrecedePromotion || (r.demotionCount > 0 && id.generation < r.generation) {
		return newInvalidBucketState(
			"bucket %q is or was a standby, so another region can reference the location",
			r.name,
		)
	}
	return nil
}

// checkOwnerSince rejects the restore of a state whose locations another region can have freed. Only a record that
// a recovery has lost has a lower demotion count, and the evidence of that recovery then decides.
func (r *bucketRecord) checkOwnerSince(earlier *bucketRecord) error {
	if r.isStandby() || earlier.isStandby() || r.demotionCount > earlier.demotionCount {
		return cellindexv1.Errorf(
			cellindexv1.Error_PRECONDITION_FAILED,
			"bucket %q has been a standby at or since that time, so another region can have freed its locations",
			earlier.name,
		)
	}
	return nil
}

// checkHasNoCheckpoint rejects an import into a standby whose writer would not learn of its versions.
func (b *bucketReader) checkHasNoCheckpoint() error {
	if !b.isStandby() {
		return nil
	}
	stored, err := b.readConfiguration()
	if len(stored.GetStandby().GetCheckpoint()) > 0 {
		return newInvalidBucketState("bucket %q is a standby with a checkpoint, expected none before an import", b.name)
	}
	return err
}

func checkPutBucketStandby(m *cellindexv1.PutBucketStandbyRequest) error {
	switch {
	case m.Standby == nil && m.Configuration != nil:
		return newInvalidArgument("configuration is set, expected none in a promotion")
	case m.Standby != nil && (m.Standby.WriterId == 0 || m.Standby.WriterId == lostWriterID):
		return newInvalidArgument("standby.writer_id is %d, expected a random number", m.Standby.WriterId)
	}
	return cmp.Or(
		checkNestedFields("standby", m.Standby),
		checkRange("standby.earlier_garbage",
			int64(m.Standby.GetEarlierGarbage()), 0, int64(cellindexv1.BucketStandby_DELIVER)),
		checkText("standby.source", m.Standby.GetSource(), maxStandbySourceSize),
		checkSize("standby.checkpoint", len(m.Standby.GetCheckpoint()), 0, maxCheckpointSize),
		checkRange("configuration.versioning",
			int64(m.Configuration.GetVersioning()), 0, int64(cellindexv1.Bucket_SUSPENDED)),
		ValidateConfiguration(m.Configuration, m.Configuration.GetVersioning()))
}

func (b *bucketWriter) putBucketStandby(request *cellindexv1.PutBucketStandbyRequest) (*cellindexv1.Response, error) {
	if b.protocolVersion < replicationProtocolVersion {
		return nil, newProtocolVersionError("PutBucketStandby", replicationProtocolVersion)
	}
	writerID, demotionCount := b.standbyWriterID, b.demotionCount
	if b.isUnconfirmedOwner(b.demotionCheck) || (!b.isStandby() && request.Standby != nil) {
		demotionCount++
	}
	if b.hasLostDemotion(b.demotionCheck) {
		writerID, demotionCount = lostWriterID, max(demotionCount, b.demotionCheck.minDemotionCount)
	}
	if request.IfWriterId != writerID {
		return nil, cellindexv1.Errorf(cellindexv1.Error_PRECONDITION_FAILED,
			"bucket %q has writer_id %d, but if_writer_id is %d", b.name, writerID, request.IfWriterId)
	}
	if err := cmp.Or(b.checkRoleRevision(request.IfRevision), b.checkDemotionHasRevision(request)); err != nil {
		return nil, err
	}
	if demotionCount != b.demotionCount {
		b.setDemotionCount(demotionCount)
		b.recordStateChange()
	}
	err := b.updateConfiguration(func(next *cellindexv1.BucketConfiguration) *cellindexv1.BucketConfiguration {
		if copied := request.Configuration; copied != nil {
			next.Versioning = cmp.Or(copied.Versioning, next.Versioning)
			next.ObjectLock, next.Documents = copied.ObjectLock, copied.Documents
		}
		next.Standby = request.Standby
		return next
	})
	if err != nil {
		return nil, err
	}
	return (&cellindexv1.PutBucketStandbyResponse{}).Envelope(), nil
}

// checkRoleRevision accepts any configuration if expected is nil. Unlike checkRevision, it covers the role.
func (b *bucketReader) checkRoleRevision(expected *uint64) error {
	if expected == nil {
		return nil
	}
	stored, err := b.readConfiguration()
	if err != nil || stored.Revision == *expected {
		return err
	}
	return cellindexv1.Errorf(cellindexv1.Error_PRECONDITION_FAILED,
		"the role of bucket %q has revision %d, but if_revision is %d", b.name, stored.Revision, *expected)
}

func describeStandby(
	b bucketReader, scope Scope, _ *cellindexv1.GetBucketStandbyRequest,
) (*cellindexv1.Response, error) {
	stored, err := b.readConfiguration()
	if err != nil {
		return nil, err
	}
	check := scope.findDemotionCheck(&b)
	hasLostDemotion := b.hasLostDemotion(check)
	if hasLostDemotion {
		stored.Standby = newLostStandby()
	}
	return (&cellindexv1.GetBucketStandbyResponse{
		Standby: stored.Standby, BucketId: b.id().String(),
		DemotionCount: b.demotionCount, HasLostDemotion: hasLostDemotion,
		IsRoleUnconfirmed: b.isRoleUnconfirmed(check), Revision: &stored.Revision,
		Holds: b.standbyHolds.listStandbys(), HistoryId: scope.HistoryID,
		Configuration: &cellindexv1.BucketConfiguration{
			Versioning: stored.Versioning, ObjectLock: stored.ObjectLock, Documents: stored.Documents,
		},
	}).Envelope(), nil
}
