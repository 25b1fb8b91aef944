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

const (
	// retentionMargin is how long a result outlives its commit deadline.
	retentionMargin = time.Second

	// A caller that sets a request ID and no deadline gets a new deadline with
	// each call. Its results are retained for deduplicationWindow.
	deduplicationWindow = 10 * time.Minute

	// A deletion of minBulkObjectCount objects has about the effects of a full batch of single mutations.
	minBulkObjectCount = 256
)

// errFenced marks a mutation that must be evaluated again after the fence.
var errFenced = cellindexv1.NewError(cellindexv1.Error_MOVING, "the bucket is being handed to another cell")

// mutation is a Call as a replica.Command.
//
// Every mutation passes through the log, also one that is refused or is a
// duplicate. Its entry then proves that the state which decided it is committed.
type mutation Call

func newCommand(call *Call) replica.Command {
	if len(call.Request.GetDeleteObjects().GetObjects()) >= minBulkObjectCount {
		return replica.BulkCommand{Command: (*mutation)(call)}
	}
	return (*mutation)(call)
}

func (m *mutation) Prefetch(reader kv.Reader) {
	m.identity = dedup.Identify(m.Key, m.Request)
	m.cell.prefetcher.Prefetch(reader, m.Key, m.Request)
	_, _ = m.scanPromotions(reader) // Evaluate meets any error again.
}

func (m *mutation) Evaluate(transaction kv.Transaction) error {
	l := m.cell.leader.Load()
	m.leader = l
	entry := l.beginEntry()
	record := entry.state.FindOwned(m.Key)
	if record == nil {
		m.result = m.cell.newRedirect(entry.state, m.Key)
		return nil
	}
	scope := l.newWriteScope(m.Key, record)
	m.result = Result{Span: record.Span, SpanTime: scope.Time}
	if entry.state.IsFenced(scope.Span) {
		scope.Span = routing.SingleKeySpan(m.Key)
		if entry.state.IsFenced(scope.Span) {
			m.result.Error = errFenced
			return nil
		}
	}

	if stored, found, err := entry.results.Find(transaction, m.identity); found || err != nil {
		m.cell.counters.duplicates.Add(1)
		m.result.Response, m.result.Error = stored.Response, stored.Rejection
		return err
	}
	deadline := time.Duration(m.Request.CommitDeadline())
	m.result.Error = cmp.Or(m.checkFirstAttempt(deadline, scope.Time), entry.results.CheckCapacity(m.Key))
	if m.result.Error != nil {
		return nil
	}
	return m.executeFirstAttempt(transaction, entry, scope)
}

// executeFirstAttempt writes the effects of m and retains its result.
func (m *mutation) executeFirstAttempt(transaction kv.Transaction, entry *entry, scope index.Scope) error {
	var err error
	switch scope.Lookahead, err = m.scanPromotions(transaction); {
	case errors.Is(err, kv.ErrScanLimit):
		m.result.Error = errNeedsLookahead
		return nil
	case err != nil:
		return err
	case m.lookahead != nil:
		scope.Lookahead = m.lookahead.getValidHistories(m.leader)
	}
	scope.Revision = index.Revision(entry.sequence)
	entry.buckets.RecordMutation(scope.Revision, m.Key, m.Request)
	err = m.result.setOutcome(entry.evaluator.Evaluate(entry.journal.wrapTransaction(transaction), scope, m.Request))
	if err != nil {
		return err
	}

	retention := time.Duration(m.Request.CommitDeadline()) - scope.Time + retentionMargin
	if m.GeneratedDeadline && !m.GeneratedID {
		retention = deduplicationWindow
	}
	result := dedup.Result{Response: m.result.Response, Rejection: m.result.Error}
	return entry.results.Add(m.identity, result, entry.time+retention)
}

func (m *mutation) Complete(err error) {
	call := (*Call)(m)
	switch {
	case err != nil:
		call.fail(ConvertError(err))
	case m.result.Error == errFenced:
		m.leader.waitForFence(call)
	case m.result.Error == errNeedsLookahead:
		m.cell.continueInBackground(call, call.submitWithLookahead)
	default:
		call.complete()
	}
}

// checkFirstAttempt returns the refusal of a mutation that has no retained
// result, or nil. A refusal is not retained, so a later attempt can succeed.
func (m *mutation) checkFirstAttempt(deadline, spanTime time.Duration) *cellindexv1.Error {
	switch {
	case m.Request.RequestID() == "":
		return cellindexv1.NewError(cellindexv1.Error_INVALID_ARGUMENT, "request_id is empty")
	case deadline < spanTime-retentionMargin && !m.GeneratedID && !m.GeneratedDeadline:
		return cellindexv1.Errorf(cellindexv1.Error_OUTCOME_UNKNOWN,
			"commit_deadline %d is over %v before span time %d, so the result of an earlier call may have expired",
			deadline, retentionMargin, spanTime)
	case deadline < spanTime:
		return cellindexv1.Errorf(cellindexv1.Error_DEADLINE_PASSED,
			"commit_deadline %d is before span time %d", deadline, spanTime)
	case deadline-spanTime >= ownership.MaxDeadlineDistance:
		return cellindexv1.Errorf(cellindexv1.Error_DEADLINE_TOO_FAR_AHEAD,
			"commit_deadline %d is %v after span time %d, expected less than %v",
			deadline, deadline-spanTime, spanTime, ownership.MaxDeadlineDistance)
	case addsData(m.Request) && m.cell.config.IsDiskFull():
		return m.cell.newDiskFullError()
	default:
		return nil
	}
}

// addsData reports whether a mutation is refused while a disk is full.
func addsData(request *cellindexv1.Request) bool {
	switch request.Body.(type) {
	case *cellindexv1.Request_PutObject, *cellindexv1.Request_PutObjectTagging, *cellindexv1.Request_CreateBucket,
		*cellindexv1.Request_CreateMultipartUpload, *cellindexv1.Request_UploadPart:
		return true
	default:
		return false
	}
}

func (c *Cell) newDiskFullError() *cellindexv1.Error {
	c.counters.diskFullRefusals.Add(1)
	return cellindexv1.Errorf(cellindexv1.Error_DISK_FULL,
		"a disk of %v is full; reads and deletes still work", c.config.ID)
}
