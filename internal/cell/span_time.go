package cell

import (
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/rpc/callpb"
)

// maxReportedTimeLag is how far the time of GetBucket may be behind the leader's clock.
const maxReportedTimeLag = 20 * time.Millisecond

// errNeedsLoggedTime marks a GetBucket that must start again after a timeRefresh.
var errNeedsLoggedTime = cellindexv1.NewError(cellindexv1.Error_UNAVAILABLE, "the logged span time is outdated")

var errUnknownSpanTime = cellindexv1.NewError(cellindexv1.Error_DEADLINE_PASSED,
	"the client has not yet derived a commit deadline from the span time")

// ClockID identifies a period in which a span's time advances without a pause or a jump: one
// term of its owner, with one time offset. A client can extrapolate the time only within it.
type ClockID uint64

// AttemptDeadline is the end of a call in span time. The zero value permits any time.
type AttemptDeadline struct {
	// Clock is the period from which the client has derived Time.
	Clock ClockID
	Time  time.Duration
}

func (d AttemptDeadline) permitsExecution(clock ClockID, spanTime time.Duration) bool {
	return d.Clock == 0 || (d.Clock == clock && spanTime <= d.Time)
}

// refuseOtherClock completes a mutation whose attempt derives from another clock or from none, as each client's first
// one does after a move, a merge or an election. The refusal needs no commit: it says nothing of earlier attempts, and
// its time binds only attempts that name this clock.
func (l *Leader) refuseOtherClock(state *ownership.State, call *Call) bool {
	record, refusal := state.FindOwned(call.getPosition()), errOutdatedAttempt
	if merged := l.Partitions.merging.findRecord(call.getPosition()); record != nil && merged != nil {
		record = merged
	}
	switch {
	case record == nil:
		return false
	case call.GeneratedDeadline && call.Request.CommitDeadline() == callpb.PassedDeadline:
		refusal = errUnknownSpanTime
	case call.AttemptDeadline.Clock == 0 || call.AttemptDeadline.Clock == l.getClockID(record):
		return false
	}
	call.result = l.newResult(record, l.readClock())
	call.result.Error = refusal
	call.complete()
	return true
}

func (l *Leader) getClockID(record *ownership.Record) ClockID {
	return (l.clockSeed + ClockID(record.TimeOffset)) | 1
}

// newResult returns a Result that reports the time of the span of record at cellTime.
func (l *Leader) newResult(record *ownership.Record, cellTime time.Duration) Result {
	return Result{
		Span:      record.Span,
		SpanTime:  cellTime + record.TimeOffset,
		Clock:     l.getClockID(record),
		HistoryID: record.HistoryID,

		clockOwner: l,
		timeOffset: record.TimeOffset,
	}
}

// timeRefresh is the replica.Command that logs the time for a GetBucket call, and then repeats the call.
type timeRefresh Call

func (r *timeRefresh) Prefetch(kv.Reader) {}

func (r *timeRefresh) Evaluate(kv.Transaction) error {
	(*Call)(r).joinEntry()
	return nil
}

func (r *timeRefresh) Complete(err error) {
	call := (*Call)(r)
	if err != nil {
		call.fail(convertReadError(err))
		return
	}
	call.publishEntryTime()
	call.Completer.RepeatCall()
}

// joinEntry returns the entry in which call is evaluated.
func (call *Call) joinEntry() *entry {
	call.leader = call.cell.leader.Load()
	entry := call.leader.beginEntry()
	call.entryTime = entry.time
	return entry
}

// publishEntryTime makes the time of the applied entry of call visible to reads.
func (call *Call) publishEntryTime() { call.leader.publishLoggedTime(call.entryTime) }
