package cell

import (
	"cmp"
	"errors"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/dedup"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/replica"
)

// A deletion of minBulkObjectCount objects, or a version with that many parts, has about the effects of
// a full batch of single mutations.
const minBulkObjectCount = 256

// errFenced marks a mutation that must be evaluated again after the fence.
var errFenced = cellindexv1.NewError(cellindexv1.Error_MOVING, "the bucket is being handed to another cell")

// errOutdatedAttempt makes a client whose call has not ended try again with the time of the reply.
var errOutdatedAttempt = cellindexv1.NewError(cellindexv1.Error_UNAVAILABLE,
	"the attempt's deadline has passed, or derives from the span time of an earlier leader")

var errExpiredInQueue = cellindexv1.NewError(cellindexv1.Error_OVERLOADED,
	"the call timed out in the leader's queue of mutations")

// mutation is a Call as a replica.Command.
//
// Every mutation but those of refuseWithoutCommit passes through the log, also one that is refused or is a
// duplicate. Its entry then proves that the state which decided it is committed.
type mutation Call

func newCommand(call *Call) replica.Command {
	partCount := len(call.Request.GetPutVersion().GetVersion().GetParts())
	if len(call.Request.GetDeleteObjects().GetObjects())+partCount >= minBulkObjectCount {
		return replica.BulkCommand{Command: (*mutation)(call)}
	}
	return (*mutation)(call)
}

func (m *mutation) Prefetch(reader kv.Reader) {
	m.identity = dedup.Identify(m.Key, m.Request).WithLocation(index.FindOfferedLocation(m.Request))
	m.cell.prefetcher.Prefetch(reader, m.Key, (*Call)(m).guessOwnedSpan(), m.Request)
}

func (m *mutation) Evaluate(transaction kv.Transaction) error {
	m.Completer.RecordEvaluation()
	entry := (*Call)(m).joinEntry()
	m.needsPublication = false
	record := m.cell.findOwnedRecord(entry.state, (*Call)(m))
	if record == nil {
		return nil
	}
	scope := m.leader.newWriteScope(m.Key, record)
	m.result = m.leader.newResult(record, entry.time)
	if entry.state.IsFenced(scope.Span) {
		scope.Span = record.Span.ClipToBucket(m.Key)
		if entry.state.IsFenced(scope.Span) {
			m.result.Error = errFenced
			return nil
		}
	}
	isAnswered, err := m.evaluateOnce(transaction, resultKeeper{m, entry, record}, scope)
	if err == nil && isAnswered && scope.Span.EndKey != "" && index.IsBucketMutation(m.Request) {
		m.needsPublication, err = entry.evaluator.NeedsPublication(transaction, scope)
	}
	return err
}

// evaluateOnce executes m, unless an earlier attempt has. It reports whether the result is a retained one.
func (m *mutation) evaluateOnce(
	transaction kv.Transaction, keeper resultKeeper, scope index.Scope,
) (isAnswered bool, _ error) {
	entry := keeper.entry
	match, err := keeper.findResult(transaction)
	switch {
	case err != nil:
		return false, err
	case m.LacksPartitionSupport && match.IsPartial():
		m.result = Result{Error: errPartitionsUnsupported}
		return false, nil
	case match.IsFound:
		return true, keeper.repeatResult(match)
	case match.IsReused:
		// The request that has the ID may have stored the location under another key.
		scope.Rejection, scope.KeepsOffer = errRequestIDReused, match.MayShareLocation
	case m.deletionRefusal != nil:
		scope.Rejection = m.deletionRefusal
	}
	scope.UnappliedKeys = match.LimitUnappliedKeys(m.DeletionKeys)
	m.result.Error = cmp.Or(m.checkFirstAttempt(), entry.results.CheckCapacity(m.Key))
	if m.result.Error != nil {
		return false, nil
	}
	err = m.executeFirstAttempt(transaction, entry, scope)
	if err != nil || m.result.Error.GetReason() == cellindexv1.Error_UNAVAILABLE {
		return false, err // A later attempt or evaluation can succeed.
	}
	return true, keeper.retainFirstResult(match.Identity)
}

// executeFirstAttempt writes the effects of m and sets its result.
func (m *mutation) executeFirstAttempt(transaction kv.Transaction, entry *entry, scope index.Scope) error {
	scope.Lookahead, m.lookahead = m.lookahead, nil
	scope.Revision, scope.Clocks = index.Revision(entry.sequence), m
	entry.buckets.RecordMutation(scope.Revision, m.Key, m.Request)
	response, err := entry.evaluator.Evaluate(transaction, scope, m.Request)
	if longScan, isLong := errors.AsType[*index.LongScanError](err); isLong {
		m.lookahead, m.result.Error = longScan.Lookahead, errNeedsLookahead
		return nil
	}
	if errors.Is(err, index.ErrNeedsClocks) {
		if m.result.Error = errNeedsClocks; m.hasOwnClockReading {
			m.result.Error = errClocksDisagree
		}
		return nil
	}
	if errors.Is(err, index.ErrNeedsClosing) {
		m.result.Error = errNeedsClosing
		return nil
	}
	return m.result.setOutcome(response, err)
}

func (m *mutation) Complete(err error) {
	call := (*Call)(m)
	if err != nil {
		call.fail(ConvertError(err))
		return
	}
	call.publishEntryTime()
	switch m.result.Error {
	case errFenced:
		m.leader.waitForFence(call)
	case errNeedsLookahead:
		m.cell.continueInBackground(call, call.submitWithLookahead)
	case errNeedsClocks:
		call.submitWithClocks()
	case errNeedsClosing:
		m.leader.Partitions.submitAfterClosing(call)
	default:
		if m.needsPublication {
			m.leader.Partitions.completeAfterPublication(call)
		} else {
			call.complete()
		}
	}
}

// checkFirstAttempt returns the refusal of a mutation that has no retained
// result, or nil. A refusal is not retained, so a later attempt can succeed.
func (m *mutation) checkFirstAttempt() *cellindexv1.Error {
	deadline, spanTime := time.Duration(m.Request.CommitDeadline()), m.result.SpanTime
	distanceRefusal := m.checkDeadlineDistance()
	switch {
	case m.Request.RequestID() == "":
		return cellindexv1.NewError(cellindexv1.Error_INVALID_ARGUMENT, "request_id is empty")
	case !m.hasValidDeletionKeys():
		return cellindexv1.NewError(cellindexv1.Error_INVALID_ARGUMENT,
			"deletion_keys has an invalid bound, or does not contain the key that selects the partition")
	case m.hasForeignDeadline():
		return m.newForeignDeadlineError()
	case deadline < spanTime-ownership.RetentionMargin && !m.GeneratedID && !m.GeneratedDeadline:
		return cellindexv1.Errorf(cellindexv1.Error_OUTCOME_UNKNOWN,
			"commit_deadline %d is over %v before span time %d, so the result of an earlier call may have expired; "+
				"derive a new call's deadline from a GetBucket with the object's key",
			deadline, ownership.RetentionMargin, spanTime)
	case deadline < spanTime:
		return cellindexv1.Errorf(cellindexv1.Error_DEADLINE_PASSED,
			"commit_deadline %d is before span time %d", deadline, spanTime)
	case distanceRefusal != nil:
		return distanceRefusal
	case !m.AttemptDeadline.permitsExecution(m.result.Clock, spanTime):
		return errOutdatedAttempt
	case m.isExpired():
		return errExpiredInQueue
	case index.IsRefusedOnFullDisk(m.Request) && m.cell.config.IsDiskFull():
		return m.cell.newDiskFullError()
	default:
		return nil
	}
}

func (m *mutation) hasValidDeletionKeys() bool {
	keys := m.DeletionKeys
	return keys == nil || keys.Contains(m.Request.RoutedKey()) &&
		routing.CheckBoundary(keys.Start) == nil && routing.CheckBoundary(keys.End) == nil
}

// hasForeignDeadline reports whether the caller has derived the commit deadline from the time of another
// history. AttemptDeadline binds a generated deadline to its history.
func (m *mutation) hasForeignDeadline() bool {
	return !m.GeneratedDeadline && ownership.HistoryID(m.Request.HistoryID()) != m.result.HistoryID
}

// newForeignDeadlineError has the reason of a deadline that has passed long ago.
func (m *mutation) newForeignDeadlineError() *cellindexv1.Error {
	reason := cellindexv1.Error_OUTCOME_UNKNOWN
	if m.GeneratedID {
		reason = cellindexv1.Error_DEADLINE_PASSED
	}
	return cellindexv1.Errorf(reason,
		"history_id is %d, expected %d: commit_deadline precedes a recovery of the cell, "+
			"or lacks the history_id that GetBucket returns with span_time", m.Request.HistoryID(), m.result.HistoryID)
}

// isExpired reports whether the caller's timeout has ended before the execution started. A mutation with a
// lookahead has started: refusing it would make every retry repeat a scan that is longer than the timeout.
func (m *mutation) isExpired() bool {
	return m.lookahead == nil && (*Call)(m).hasExpired()
}

func (m *mutation) checkDeadlineDistance() *cellindexv1.Error {
	deadline, spanTime := time.Duration(m.Request.CommitDeadline()), m.result.SpanTime
	if deadline < spanTime+ownership.MaxDeadlineDistance {
		return nil
	}
	return cellindexv1.Errorf(cellindexv1.Error_DEADLINE_TOO_FAR_AHEAD,
		"commit_deadline %d is %v after span time %d, expected less than %v",
		deadline, deadline-spanTime, spanTime, ownership.MaxDeadlineDistance)
}

func (c *Cell) newDiskFullError() *cellindexv1.Error {
	c.counters.diskFullRefusals.Add(1)
	return cellindexv1.Errorf(cellindexv1.Error_DISK_FULL,
		"a disk of %v is full; reads and deletes still work", c.config.ID)
}
