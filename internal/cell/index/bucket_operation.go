package index

import (
	"slices"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// bucketOperation takes several log entries, and concerns a whole bucket.
type bucketOperation uint8

const (
	deletionOperation bucketOperation = iota
	importOperation
	restoreOperation
	// cutoverOperation lasts while a standby withholds its garbage. A demotion that drops it is no such operation.
	cutoverOperation
	// boundaryOperation is a split or a merge. It takes effect in one entry, so it excludes no other operation.
	boundaryOperation
)

// excludedOperations lists what cannot begin during each operation. docs/reference/guarantees.md has the same table.
// Moves and changes of settings are never excluded.
var excludedOperations = map[bucketOperation][]bucketOperation{
	// An import closes the partitions as a deletion does, so each of the two continues from a closed state.
	deletionOperation: {restoreOperation, cutoverOperation, boundaryOperation},
	importOperation:   {deletionOperation, importOperation, restoreOperation, cutoverOperation, boundaryOperation},
	// A later restore replaces an unfinished one.
	restoreOperation: {deletionOperation, importOperation, cutoverOperation, boundaryOperation},
	cutoverOperation: {deletionOperation, importOperation, restoreOperation},
}

// checkMayBegin is the only function that decides whether operations exclude each other. The first partition
// calls it for all but a boundaryOperation, which relies on the published state.
func (b *bucketReader) checkMayBegin(requested bucketOperation, scope *Scope) error {
	imported, err := b.readImport()
	if err != nil {
		return err
	}
	isRestoring, err := b.isHeldForRestore(scope)
	isExcludedBy := func(running bucketOperation) bool {
		return slices.Contains(excludedOperations[running], requested)
	}
	switch {
	case err != nil:
		return err
	case imported.isIncomplete() && requested == boundaryOperation:
		return newUnavailable("bucket %q has an incomplete import", b.name)
	case imported.isIncomplete() && isExcludedBy(importOperation):
		return b.checkNoIncompleteImport()
	case isRestoring && isExcludedBy(restoreOperation):
		return cellindexv1.Errorf(requested.getRefusalReason(), "bucket %q has an unfinished restore; wait for it, "+
			"or run the command that 'cellindex status' prints", b.name)
	case b.exists && b.withholdsGarbage && isExcludedBy(cutoverOperation):
		return cellindexv1.Errorf(requested.getRefusalReason(), "bucket %q is a standby with earlier_garbage "+
			"WITHHOLD, expected another value; finish its cutover, or promote it", b.name)
	case b.isClosed && isExcludedBy(deletionOperation):
		return b.newClosedError()
	default:
		return nil
	}
}

// getRefusalReason keeps PRECONDITION_FAILED from a request, whose caller would take it for a failed condition.
func (o bucketOperation) getRefusalReason() cellindexv1.Error_Reason {
	if o == boundaryOperation || o == restoreOperation {
		return cellindexv1.Error_PRECONDITION_FAILED
	}
	return cellindexv1.Error_INVALID_BUCKET_STATE
}

// checkMayBeginRequest is checkMayBegin for the operation of a mutation, if it has one.
func (b *bucketWriter) checkMayBeginRequest(request *cellindexv1.Request, scope *Scope) error {
	switch garbage := request.GetPutBucketStandby().GetStandby().GetEarlierGarbage(); {
	case !b.exists:
		return nil
	case request.GetDeleteBucket() != nil:
		return b.checkMayBegin(deletionOperation, scope)
	case garbage != cellindexv1.BucketStandby_DROP && !b.isStandby():
		return b.checkMayBegin(cutoverOperation, scope)
	default:
		return nil
	}
}
