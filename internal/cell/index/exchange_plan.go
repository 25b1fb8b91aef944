package index

import (
	"cmp"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

// maxUncheckedUploadCount uploads cannot exceed maxAbortedKeysSize, so a closing needs no scan of them.
const maxUncheckedUploadCount = maxAbortedKeysSize / maxKeySize

// ExchangePlan is what a view shows about an Evaluator.ExchangeBucketState.
type ExchangePlan struct {
	// Result is nil if the exchange can change the partition, and so needs a log entry.
	Result *peerpb.BucketStateResult
	// WriteSize estimates that entry.
	WriteSize int
	// NeedsUploadScan means that only CheckUploads, a long scan for Account, can say whether the partition refuses
	// a DeleteBucket. The caller may set Uploads to its result.
	NeedsUploadScan bool
	Account         string
	Uploads         *UploadCheck
}

// UploadCheck says whether DeleteBucket could abort the uploads of a partition.
type UploadCheck struct {
	// rejection is nil if it could.
	rejection error
	// The scanned partition had these values. Each new upload raises lastSequence.
	start, end   string
	lastSequence sequence
}

// PlanExchange takes the arguments of Evaluator.ExchangeBucketState, with a view in place of the transaction.
func PlanExchange(view kv.Reader, scope Scope, received *peerpb.BucketState) (plan ExchangePlan, err error) {
	var bucket bucketReader
	partition := scope.getPartition()
	if err := bucket.loadRecord(view, partition.Start()); err != nil || !bucket.hasBounds(partition) {
		return plan, cmp.Or(err, bucket.checkBounds(partition))
	}
	isNewer := sequence(received.GetRevision()) > bucket.stateRevision
	plan.Account = string(bucket.account)
	plan.NeedsUploadScan = (received == nil || isNewer) && bucket.checkDeletionCounts() == nil &&
		bucket.usage.uploadCount > maxUncheckedUploadCount
	needsConfirmation := bucket.lacksState || bucket.isUnconfirmed(scope.HistoryID) ||
		bucket.demotionCount < scope.findDemotionCheck(&bucket).minDemotionCount
	if !bucket.lacksRevision() && (received == nil || !isNewer && !needsConfirmation) {
		plan.Result, err = bucket.describePartition(scope.HistoryID, nil)
		return plan, err
	}
	plan.WriteSize = 2 * received.GetConfiguration().SizeVT() // The change feed has a copy.
	if received != nil && bucket.endsGeneration(received) {
		plan.WriteSize += int(bucket.usage.uploadCount) * maxKeySize
	}
	return plan, nil
}

// GetResult returns Result with the refusal of Uploads.
func (p *ExchangePlan) GetResult() *peerpb.BucketStateResult {
	if p.Uploads != nil && p.Uploads.rejection != nil {
		p.Result.DeletionRefusal = cellindexv1.AsError(p.Uploads.rejection).Message
	}
	return p.Result
}

// CheckUploads scans the uploads of the partition of scope.
func CheckUploads(view kv.Reader, scope Scope) (*UploadCheck, error) {
	var bucket bucketReader
	if err := bucket.loadRecord(view, scope.getPartition().Start()); err != nil {
		return nil, err
	}
	return bucket.checkAbortedUploads()
}

// checkClosing returns the refusal of a deletion that applies now. It scans the uploads only if their number does
// not decide, and checked, which may be nil, has missed one. A refusal has no effect, so it is ordered at its scan.
func (b *bucketReader) checkClosing(checked *UploadCheck) error {
	if err := b.checkDeletionCounts(); err != nil || b.usage.uploadCount <= maxUncheckedUploadCount {
		return err
	}
	if checked != nil && checked.start == b.start && checked.end == b.end &&
		(checked.rejection != nil || checked.lastSequence == b.lastSequence) {
		return checked.rejection
	}
	_, err := b.listAbortedUploads()
	return err
}

// checkDeletionCounts returns the refusals of a deletion that need no scan.
func (b *bucketReader) checkDeletionCounts() error {
	return cmp.Or(b.checkNoVersions(), b.checkUploadCount())
}

// describePartition takes the refusal of a closed state that the partition has just received, or nil.
func (b *bucketReader) describePartition(historyID uint64, refusal error) (*peerpb.BucketStateResult, error) {
	configuration, err := b.readConfiguration()
	result := &peerpb.BucketStateResult{EndKey: b.end, State: &peerpb.BucketState{
		Revision: uint64(b.stateRevision), Account: string(b.account), Name: string(b.name),
		Exists: b.exists, Generation: b.generation, CreationTimeMs: b.creationTimeMs,
		Configuration: configuration, IsClosed: b.isClosed, IsUnconfirmed: b.isUnconfirmed(historyID),
		LastSequence: uint64(b.lastSequence), IdentifierOffset: b.identifierOffset, DemotionCount: b.demotionCount,
		Holds: b.standbyHolds.listStandbys(),
	}}
	if refusal = cmp.Or(b.checkDeletionCounts(), refusal); refusal != nil {
		result.DeletionRefusal = cellindexv1.AsError(refusal).Message
	}
	return result, cmp.Or(err, b.describeImport(result), b.describeRestore(result.State))
}
