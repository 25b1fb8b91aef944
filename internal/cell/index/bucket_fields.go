package index

import (
	"reflect"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// bucketRecord is the state of one partition. The struct that has a field decides what a split, a merge and the
// peerpb.BucketState do with it. A split copies the whole record, and divides the usage and the feed.
//
// Invariant: once written, the record of a first partition is never deleted and its names never
// change. Deleting the bucket only clears exists. That keeps bucket IDs, version
// IDs and garbage record IDs unique, lets ResolveLocation answer for a deleted
// bucket, and lets nameCache work without invalidation.
type bucketRecord struct {
	sharedFields
	combinedFields
	localFields
}

// sharedFields are equal in all partitions with one stateRevision. The peerpb.BucketState carries each, and a merge
// requires equality. A partition that must deviate from a state calls recordStateChange, so that the others follow.
type sharedFields struct {
	account, name  []byte
	exists         bool
	generation     uint64
	creationTimeMs int64
	// These are copies from the configuration. A deleted bucket keeps them.
	versioning    cellindexv1.Bucket_Versioning
	hasObjectLock bool
	// defaultRetention is stored only with hasObjectLock.
	defaultRetention retentionRule
	// documentRevision is the result of getDocumentRevision. It is stored only if it is not 0.
	documentRevision uint64
	standbyWriterID  uint64
	withholdsGarbage bool
	// stateRevision is that of the peerpb.BucketState. It is 0 before the first split.
	stateRevision sequence
	// isClosed means that the partition is empty, and refuses writes until a DeleteBucket has been decided.
	isClosed bool
	// These are zero before restoreStateProtocolVersion.
	reservedRestore, finishedRestore restoreReference
}

// combinedFields of a merged partition are the sum, the maximum or the disjunction of those of its parts.
type combinedFields struct {
	usage        usage
	lastSequence sequence
	// identifierOffset is added to Scope.MinIdentifier for each sequence. It is 0 before protocol version 4.
	identifierOffset uint64
	// collectedTimeMs is the result of getCollectedTimeMs. It is 0 before protocol version 4.
	collectedTimeMs int64
	// hasBeenSplit is set when the bucket begins its first split, and is never cleared.
	hasBeenSplit bool
	// hasLostAllRows means that a repair has found neither a record nor a row for some of the partition's keys,
	// as after "cell recreate". It is never cleared.
	hasLostAllRows bool
	// demotionCount counts how often the bucket name has become a standby, so it is the revision of the role. The
	// peerpb.BucketState carries it, but protocol version 5 has let it differ within a revision.
	demotionCount uint64
	// promotionTime is the span time of the last change of role that the partition has seen from
	// roleProtocolVersion on, or 0. It and firstUploadRole are stored only if it is not 0.
	promotionTime time.Duration
	// firstUploadRole is the result of getFirstUploadRole.
	firstUploadRole uint64
	// No other bucket has owned the locations while the demotion count rose from returnedFromRole to returnedToRole,
	// because each of those cutovers was canceled. Both are 0 before roleProtocolVersion.
	returnedFromRole, returnedToRole uint64
}

// localFields describe one partition. Their sequences and times are never compared with those of another.
type localFields struct {
	// end is the start of the next partition, or empty.
	end string
	// feed is stored only once it has been enabled.
	feed feedState
	// delivered is stored only once a record has been delivered.
	delivered deliveredRange
	// FetchGarbage drops the chunks up to lastDisownedChunk, also after a promotion.
	lastDisownedChunk sequence
	// standbyHolds is empty before standbyHoldProtocolVersion.
	standbyHolds standbyHolds
	// deletedStandby is written only in the first partition, from roleProtocolVersion on.
	deletedStandby deletedStandby
	// recoveries is zero before recoveryRecordProtocolVersion.
	recoveries recoveryRecord
	// lastMerge keeps apart the key ranges that have been separate partitions.
	lastMerge mergeRecord
	rows      rowEncoding
	// firstKeyedIDChunk is the first garbage chunk whose record IDs have the object key, or 0. It is set once,
	// so the ID of a record never changes.
	firstKeyedIDChunk sequence
	// classCursor is the storage key at which the count per storage class continues, or empty after it.
	classCursor string
	// classRowCursor is the same for the class rows. It is empty without them, and finalClassCursor after their count.
	classRowCursor string
	// isUnpublished means that this is the first partition, and that others may lack stateRevision.
	isUnpublished bool
	// restoreOnlyRevision equals stateRevision if all that is unpublished is the phase of a restore.
	restoreOnlyRevision sequence
	// lacksState means that a repair has created the record, which has no peerpb.BucketState yet.
	// Until it gets one, versioning and hasObjectLock are what its rows need.
	lacksState bool
	// confirmedHistoryID is the Scope.HistoryID in which stateRevision was last known to be the latest.
	confirmedHistoryID uint64
	// transfer is nil unless garbage is moving between two streams.
	transfer *garbageTransfer
}

// isMergeableWith ignores the settings of a deleted bucket, which a repair loses. It also ignores what can differ
// within a revision of protocol version 5: the restores, and the versioning, which the merge amends for both sides.
func (f sharedFields) isMergeableWith(other sharedFields) bool {
	if !f.exists && !other.exists {
		return f.stateRevision == other.stateRevision
	}
	other.versioning, other.reservedRestore, other.finishedRestore = f.versioning, f.reservedRestore, f.finishedRestore
	return reflect.DeepEqual(f, other)
}

// addCombinedFields applies the rule of each of the combinedFields.
func (r *bucketRecord) addCombinedFields(other *bucketRecord) {
	r.usage.add(&other.usage)
	r.lastSequence = max(r.lastSequence, other.lastSequence)
	r.identifierOffset = max(r.identifierOffset, other.identifierOffset)
	r.collectedTimeMs = max(r.getCollectedTimeMs(), other.getCollectedTimeMs())
	r.hasBeenSplit = r.hasBeenSplit || other.hasBeenSplit
	r.hasLostAllRows = r.hasLostAllRows || other.hasLostAllRows
	r.addRoleChanges(other)
}
