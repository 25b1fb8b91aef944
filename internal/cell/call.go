package cell

import (
	"errors"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/dedup"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/replica"
)

// Call is one request on its way through a cell. The cell keeps its working state
// in the Call, so that a caller which embeds it allocates nothing else. A Call
// belongs to the cell from Submit until it calls the Completer.
type Call struct {
	// Request has passed index.Validate.
	Request *cellindexv1.Request
	Key     routing.Key
	// LacksPartitionSupport means that the client would take the answer of one partition for that of the bucket.
	LacksPartitionSupport bool
	// GeneratedID and GeneratedDeadline say that the client library chose the
	// request ID or the commit deadline, so no later call can repeat it.
	GeneratedID, GeneratedDeadline bool
	// DeletionKeys, unless it is nil, limits the entries that a DeleteObjects applies.
	DeletionKeys *cellindexv1.KeyRange
	// AttemptDeadline limits when a mutation is executed, in addition to its commit deadline.
	AttemptDeadline AttemptDeadline
	// ExpiryTime, unless it is zero, is when the caller's timeout ends. No mutation starts to execute after it,
	// and at most a few reads of a batch.
	ExpiryTime time.Time
	// HandoffProof comes from the redirect that led to this cell. It may be nil.
	HandoffProof []byte
	// AllowsFollower lets any replica answer an object read.
	AllowsFollower bool
	// ChecksTerm lets the leader leave the confirmation of an object read to the caller; see Result.UncheckedTerm.
	ChecksTerm bool
	// FollowerReadCount is the number of reads on followers that this read represents in the load report.
	FollowerReadCount int
	Completer         Completer
	// OwnerMemory, unless it is empty, is the object that contains the call. It is only prefetched.
	OwnerMemory []byte

	result   Result
	identity dedup.Identity
	cell     *Cell
	// leader has evaluated the call in a log entry with the cell time entryTime.
	leader    *Leader
	entryTime time.Duration
	// lookahead is set for a mutation that is evaluated again after a long scan.
	lookahead *index.Lookahead
	// clockReading is set once a mutation has used the clocks of the voters.
	clockReading *clockReading
	// hasOwnClockReading means that the mutation has waited for clockReading.
	hasOwnClockReading bool
	// deletionRefusal is set for a DeleteBucket that is evaluated again after another partition has refused it.
	deletionRefusal *cellindexv1.Error
	// needsPublication means that result must wait until all partitions have the state of the bucket.
	needsPublication bool
	// publishedState is set for a read of the settings that has waited for a publication.
	publishedState *peerpb.BucketState
	// garbagePage is set while a FetchGarbage awaits its garbageDelivery.
	garbagePage *index.GarbagePage
	// changeWaiter is set once a ReadChanges has begun its wait.
	changeWaiter *changeWaiter
	arrival      readArrival
	// dependencies holds the keys on which the unconfirmed result of a follower depends.
	dependencies []kv.Dependency
	// next links the reads that share a confirmation.
	next *Call
}

// Completer receives the result of a Call.
type Completer interface {
	// CompleteCall is called exactly once, on any goroutine, and must not block.
	CompleteCall(result *Result, now time.Time)
	// RepeatCall must make the call's owner submit it again, or end it, in place of a CompleteCall.
	// It runs on any goroutine and must not block.
	RepeatCall()
	// SuspendCall announces that the call will wait for a move or a long scan. It may be
	// called repeatedly before the call ends, on any goroutine, and must not block.
	SuspendCall()
	// RecordEvaluation announces that a mutation has left the leader's queue of proposals. It may be
	// called like SuspendCall.
	RecordEvaluation()
}

// Result is the answer to a Call.
type Result struct {
	// Exactly one of Response and Error is set.
	Response *cellindexv1.Response
	Error    *cellindexv1.Error
	// Span is the owned span that contains the call's key, and SpanTime its time.
	// SpanTime is 0 unless the replica leads the cell that owns the key.
	Span     routing.Span
	SpanTime time.Duration
	// Clock and HistoryID are set together with SpanTime.
	Clock     ClockID
	HistoryID ownership.HistoryID
	// UncheckedTerm, unless it is nil, is the leader's state at a time after Submit. The result may be stale
	// unless a majority of its voters had no later term when the read began.
	UncheckedTerm *replica.TermState

	// SpanTime is the time of clockOwner plus timeOffset, first at the evaluation and then at the completion.
	clockOwner *Leader
	timeOffset time.Duration
}

// Submit starts calls. It performs reads on the calling goroutine, so it can
// block on this replica's disk.
func (c *Cell) Submit(calls ...*Call) {
	term, leader := c.TermState(), c.leader.Load()
	isStoreLocked := term.Serving && leader != nil && !leader.isRecovering.Load() && c.storeUsers.TryRLock()
	if !isStoreLocked {
		c.submitAsFollower(calls)
		return
	}
	defer c.storeUsers.RUnlock()

	// The capacities keep the lists of a typical frame on the stack.
	reads, mutations := make([]*Call, 0, 64), make([]replica.Command, 0, 32)
	for _, call := range calls {
		call.cell = c
		switch {
		case call.HandoffProof != nil && leader.activateFor(call):
		case call.Request.IsMutation() && leader.refuseWithoutCommit(call):
		case call.Request.IsMutation():
			mutations = append(mutations, newCommand(call))
			leader.load.sampleCall(call, callCounts{writes: 1})
		default:
			reads = append(reads, call)
			leader.load.sampleRead(call)
		}
	}
	if len(mutations) > 0 {
		c.counters.writes.Add(uint64(len(mutations)))
		c.replica.Load().Propose(mutations...)
	}
	if len(reads) > 0 {
		c.counters.reads.Add(uint64(len(reads)))
		leader.serveReads(term, reads, foregroundRead)
	}
}

func (call *Call) complete() {
	now := time.Now()
	if result := &call.result; result.clockOwner != nil {
		// The client takes it for the time of the reply, and would shorten its deadlines by the duration of a commit.
		result.SpanTime = result.clockOwner.convertToCellTime(now) + result.timeOffset
	}
	call.Completer.CompleteCall(&call.result, now)
}

func (call *Call) fail(failure *cellindexv1.Error) {
	call.result = Result{Error: failure}
	call.complete()
}

func (c *Cell) failAsFollower(calls []*Call) {
	notLeader := &replica.NotLeaderError{}
	if term := c.TermState(); term.Leader.GetReplicaId() != term.ReplicaID {
		notLeader.Leader = term.Leader
	}
	failCalls(calls, ConvertError(notLeader))
}

func failCalls(calls []*Call, failure *cellindexv1.Error) {
	for _, call := range calls {
		call.fail(failure)
	}
}

// ConvertError returns the API error for an error of package replica.
func ConvertError(err error) *cellindexv1.Error {
	if notLeader, ok := errors.AsType[*replica.NotLeaderError](err); ok {
		failure := cellindexv1.NewError(cellindexv1.Error_NOT_LEADER, err.Error())
		failure.Leader = notLeader.Leader.GetNode()
		return failure
	}
	switch {
	case errors.Is(err, replica.ErrOutcomeUnknown):
		return cellindexv1.NewError(cellindexv1.Error_OUTCOME_UNKNOWN, err.Error())
	case errors.Is(err, replica.ErrOverloaded):
		return cellindexv1.NewError(cellindexv1.Error_OVERLOADED, err.Error())
	case errors.Is(err, replica.ErrEntryTooLarge):
		return cellindexv1.Errorf(cellindexv1.Error_INVALID_ARGUMENT,
			"%v; split the request, or finish the upgrade of the cell's nodes", err)
	default:
		return cellindexv1.NewError(cellindexv1.Error_UNAVAILABLE, err.Error())
	}
}

// convertReadError is ConvertError for the log entry of a read, which can be repeated.
func convertReadError(err error) *cellindexv1.Error {
	failure := ConvertError(err)
	if failure.Reason == cellindexv1.Error_OUTCOME_UNKNOWN {
		return cellindexv1.NewError(cellindexv1.Error_UNAVAILABLE, failure.Message)
	}
	return failure
}

// setOutcome records what package index returned. It returns a storage fault.
func (r *Result) setOutcome(response *cellindexv1.Response, err error) error {
	if rejection, ok := errors.AsType[*cellindexv1.Error](err); ok {
		r.Error = rejection
		return nil
	}
	r.Response = response
	return err
}
