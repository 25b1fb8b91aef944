package index

import (
	"cmp"
	"errors"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
)

// The first partition of a split bucket evaluates each mutation of the whole bucket, gives the resulting
// peerpb.BucketState a new revision, and then publishes it to the other partitions in ascending order. Its cell
// withholds the result until then. A split copies the state, and a merge requires equal revisions.
//
// DeleteBucket has two phases. A closed state is published first, which only empty partitions adopt. The mutation
// is then evaluated again, and deletes the bucket. If it is not, ReopenBucket ends the first phase.
//
// Invariant: the first partition deletes a bucket only while its closed state is published. No partition then has
// a version, or accepts one.

// ErrNeedsClosing is the result of a DeleteBucket that has written nothing, because other partitions are not closed.
var ErrNeedsClosing = errors.New("the deletion needs all partitions of the bucket to be closed")

// IsBucketMutation reports whether a valid request changes a whole bucket, and not one of its keys.
func IsBucketMutation(request *cellindexv1.Request) bool {
	return findMethod(request).evaluate != nil && request.RoutedKey() == ""
}

// recordStateChange follows each change to a field of the peerpb.BucketState.
func (b *bucketWriter) recordStateChange() {
	if b.hasBeenSplit {
		b.stateRevision, b.isUnpublished = b.allocateSequence(), b.start == "" && b.end != ""
	}
}

// hasUnpublishedSettings is false if other partitions can lack only the phase of a restore.
func (r *bucketRecord) hasUnpublishedSettings() bool {
	return r.isUnpublished && !r.isRestoreOnlyRevision()
}

func (r *bucketRecord) isRestoreOnlyRevision() bool {
	return r.restoreOnlyRevision != 0 && r.restoreOnlyRevision == r.stateRevision
}

// isUnconfirmed reports whether a recovery can have made the partition lose an acknowledged state.
func (b *bucketReader) isUnconfirmed(historyID uint64) bool {
	return b.isPartial() && (b.lacksState || b.confirmedHistoryID != historyID)
}

// requireExchange makes the partition refuse writes until the others have its state.
func (b *bucketWriter) requireExchange(historyID uint64) {
	b.confirmedHistoryID, b.modified = ^historyID, true
}

// checkAcceptsWrites refuses a write that a later attempt can perform.
func (b *bucketReader) checkAcceptsWrites(historyID uint64) error {
	switch {
	case b.isUnconfirmed(historyID):
		return newUnavailable("partition %v has been recovered, and must reach the other partitions of bucket %q",
			b.getPartition(), b.name)
	case b.isClosed:
		return b.newClosedError()
	default:
		return nil
	}
}

func (r *bucketRecord) newClosedError() error {
	return newUnavailable("a DeleteBucket is checking the partitions of bucket %q", r.name)
}

// ErrUnpublished is the result of a read that needs a Scope.PublishedState.
var ErrUnpublished = cellindexv1.NewError(cellindexv1.Error_UNAVAILABLE,
	"the settings of the bucket have not yet reached all its partitions")

// selectPublishedSettings keeps a read from seeing settings that another partition may not enforce. A caller would
// take them as proof that a change with an unknown outcome is in effect.
func (b *bucketReader) selectPublishedSettings(scope *Scope) error {
	if !b.hasUnpublishedSettings() && !b.isUnconfirmed(scope.HistoryID) {
		return nil
	}
	published := scope.PublishedState
	if published == nil || b.isUnconfirmed(scope.HistoryID) ||
		!published.Exists || published.Generation != b.generation {
		return ErrUnpublished
	}
	b.publishedConfiguration, b.demotionCount = published.Configuration, published.DemotionCount
	b.feed.isEnabled = published.Configuration.ChangeFeedEnabled
	b.copySettings(published.Configuration)
	return nil
}

// checkAcceptsRequest lets only a DeleteBucket pass a closed state.
func (b *bucketReader) checkAcceptsRequest(historyID uint64, request *cellindexv1.Request) error {
	if request.GetDeleteBucket() != nil && !b.isUnconfirmed(historyID) {
		return nil
	}
	return b.checkAcceptsWrites(historyID)
}

// NeedsPublication reports whether the result of a mutation of the whole bucket must wait for FinishPublication.
func (e *Evaluator) NeedsPublication(transaction kv.Transaction, scope Scope) (bool, error) {
	bucket, err := e.loadRecord(transaction, scope.Key.Start())
	return err == nil && bucket.hasUnpublishedSettings(), err
}

// loadForExchange also accepts a record that lacks its state.
func (e *Evaluator) loadForExchange(transaction kv.Transaction, scope Scope) (*bucketWriter, error) {
	partition := scope.getPartition()
	bucket, err := e.loadRecord(transaction, partition.Start())
	if err != nil {
		return nil, err
	}
	if !bucket.hasBounds(partition) {
		return nil, bucket.checkBounds(partition)
	}
	bucket.setScope(scope)
	if bucket.lacksRevision() {
		bucket.stateRevision, bucket.modified = unsplitRevision, true
		bucket.isUnpublished = bucket.start == "" && bucket.end != ""
	}
	return bucket, nil
}

// unsplitRevision is that of a state from before the first split. It is above the revision of a partition that lacks
// a state, and below all that a split or a change has allocated.
const unsplitRevision sequence = 1

// lacksRevision reports whether the partition has a state from before a first split that a recovery has lost.
func (r *bucketRecord) lacksRevision() bool {
	return r.hasBeenSplit && r.stateRevision == 0 && r.generation != 0
}

// ExchangeBucketState makes the partition of scope adopt received if that is newer than its own state, and
// describes the partition afterwards. received may be nil. Errors are as for BeginSplit.
func (e *Evaluator) ExchangeBucketState(
	transaction kv.Transaction, scope Scope, received *peerpb.BucketState,
) (*peerpb.BucketStateResult, error) {
	bucket, err := e.loadForExchange(transaction, scope)
	if err != nil {
		return nil, err
	}
	var refusal error
	if received.GetIsClosed() && sequence(received.Revision) > bucket.stateRevision {
		if refusal = bucket.checkClosing(scope.Uploads); refusal != nil && !isRejection(refusal) {
			return nil, refusal
		}
	}
	if received != nil && bucket.hasBeenSplit {
		previousGarbageSize := len(bucket.pendingGarbage)
		// A deletion follows a closing, so it succeeds, and scans the uploads once.
		bucket.lookahead = &Lookahead{uploads: &UploadCheck{rejection: refusal}}
		if err := bucket.receiveState(received, &scope); err != nil {
			return nil, err
		}
		e.pendingGarbageSize += len(bucket.pendingGarbage) - previousGarbageSize
	}
	return bucket.describePartition(scope.HistoryID, refusal)
}

func (b *bucketWriter) receiveState(received *peerpb.BucketState, scope *Scope) error {
	historyID := scope.HistoryID
	if b.lacksState {
		b.lastSequence = max(b.lastSequence, sequence(received.LastSequence))
		b.identifierOffset, b.modified = max(b.identifierOffset, received.IdentifierOffset), true
	}
	if b.isUnconfirmed(historyID) {
		b.adoptHolds(received.Holds)
	}
	if revision := sequence(received.Revision); revision > b.stateRevision {
		adopt := b.adoptState
		if b.isUnconfirmed(historyID) {
			adopt = b.adoptStateAfterRecovery
		}
		previous := restoreProgress{b.stateRevision, b.finishedRestore.id, b.isUnconfirmed(historyID) && !b.lacksState}
		err := adopt(received)
		if err == nil && b.stateRevision >= revision {
			err = b.adoptRestore(received, previous, scope.EntryWallTime)
		}
		if err != nil {
			return err
		}
	}
	// Other partitions hear only from the first, which confirms itself by FinishPublication.
	isConfirmed := b.start != "" && !received.IsUnconfirmed && sequence(received.Revision) == b.stateRevision
	// Only the first partition shows a lost demotion, and can end it.
	if isConfirmed && b.exists && b.demotionCount < b.demotionCheck.minDemotionCount {
		return b.becomeLostStandby()
	}
	if isConfirmed && b.isUnconfirmed(historyID) {
		b.confirmState(historyID)
	}
	return nil
}

func (b *bucketWriter) confirmState(historyID uint64) {
	b.confirmedHistoryID, b.lacksState, b.modified = historyID, false, true
}

func (r *bucketRecord) endsGeneration(received *peerpb.BucketState) bool {
	return r.exists && (!received.Exists || received.Generation != r.generation)
}

// adoptState never deletes a version. Only a recovery can leave one in a bucket that has been deleted since.
// The partition then keeps its own state under a higher revision, which the others adopt.
func (b *bucketWriter) adoptState(received *peerpb.BucketState) error {
	if err := b.endOwnImport(received); err != nil {
		return err
	}
	endsGeneration := b.endsGeneration(received)
	var deletion *bucketDeletion
	var refusal error
	if endsGeneration || received.IsClosed {
		if refusal = cmp.Or(b.checkDeletionCounts(), b.lookahead.uploads.rejection); endsGeneration {
			deletion, refusal = b.checkDeletion()
		}
		if refusal != nil && !isRejection(refusal) {
			return refusal
		}
		refusal = cmp.Or(refusal, b.checkNoUploads(received))
	}
	if refusal != nil && received.IsClosed && b.start != "" {
		return nil
	}
	// Only a recovery makes a state lack the Object Lock under which the partition's versions may be.
	losesLock := b.exists && b.hasObjectLock && !received.Configuration.GetObjectLock().GetEnabled() &&
		(!endsGeneration || refusal != nil)
	isRejected := losesLock || (refusal != nil && (received.IsClosed || !received.Exists))
	if isRejected || b.start == "" {
		b.raiseLastSequence(sequence(received.Revision))
	}
	if isRejected && received.Exists && received.Generation > b.generation {
		return b.joinLaterGeneration(received, losesLock)
	}
	if isRejected {
		b.recordStateChange()
		return nil
	}
	if endsGeneration && refusal == nil {
		if err := deletion.apply(); err != nil {
			return err
		}
		b.flushReleases()
	}
	return b.writeAmendedState(received)
}

// writeAmendedState does not create a bucket that an import is filling.
func (b *bucketWriter) writeAmendedState(received *peerpb.BucketState) error {
	required := b.getRowRequirements()
	required.needsBucket = required.needsBucket && !IsImporting(received)
	if err := b.writeState(received); err != nil {
		return err
	}
	return b.amendState(required)
}

// joinLaterGeneration adds the versions of a deleted bucket to the one that has its name now. That bucket keeps its
// ID, uploads and settings, which the partition's own state would replace in all other partitions.
func (b *bucketWriter) joinLaterGeneration(received *peerpb.BucketState, needsObjectLock bool) error {
	if err := b.writeAmendedState(received); err != nil {
		return err
	}
	b.isClosed = false
	b.recordStateChange()
	return b.amendState(rowRequirements{needsObjectLock: needsObjectLock})
}

func (b *bucketWriter) writeState(received *peerpb.BucketState) error {
	if err := b.adoptImport(received); err != nil {
		return err
	}
	b.account, b.name, b.exists = []byte(received.Account), []byte(received.Name), received.Exists
	b.generation, b.creationTimeMs, b.isClosed = received.Generation, received.CreationTimeMs, received.IsClosed
	b.stateRevision, b.isUnpublished, b.modified = sequence(received.Revision), b.start == "" && b.end != "", true
	b.adoptDemotionCount(received)
	configuration := cmp.Or(received.Configuration.CloneVT(), &cellindexv1.BucketConfiguration{})
	return b.adoptConfiguration(configuration)
}

func (b *bucketWriter) adoptConfiguration(next *cellindexv1.BucketConfiguration) error {
	if !b.exists {
		return nil
	}
	b.setChangeFeed(next.ChangeFeedEnabled)
	return b.writeConfiguration(next)
}

// FinishPublication records that every partition has the state with revision.
// Errors here and in the next two methods are as for BeginSplit.
func (e *Evaluator) FinishPublication(transaction kv.Transaction, scope Scope, revision uint64) error {
	bucket, err := e.loadForExchange(transaction, scope)
	if err == nil && bucket.hasBeenSplit && uint64(bucket.stateRevision) == revision {
		bucket.isUnpublished = false
		bucket.confirmState(scope.HistoryID)
	}
	return err
}

// CloseBucket begins the first phase of a DeleteBucket in the first partition, unless that has begun,
// or the evaluation of the mutation would reject it.
func (e *Evaluator) CloseBucket(transaction kv.Transaction, scope Scope) error {
	bucket, err := e.loadPartition(transaction, scope.getPartition())
	if err != nil || bucket.isClosed || !bucket.exists || !bucket.isPartial() {
		return err
	}
	if err := bucket.checkAcceptsWrites(scope.HistoryID); err != nil || bucket.usage.countVersions() > 0 {
		return err
	}
	bucket.setScope(scope)
	bucket.isClosed = true
	bucket.recordStateChange()
	return nil
}

// ReopenBucket ends the first phase whose state has revision, unless a DeleteBucket has done so.
func (e *Evaluator) ReopenBucket(transaction kv.Transaction, scope Scope, revision uint64) error {
	bucket, err := e.loadForExchange(transaction, scope)
	if err == nil && bucket.isClosed && uint64(bucket.stateRevision) == revision {
		bucket.isClosed = false
		bucket.recordStateChange()
	}
	return err
}
