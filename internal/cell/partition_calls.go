package cell

import (
	"context"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/cell/index"
)

// This file has the calls that wait for all partitions of their bucket. Each keeps its admission ticket meanwhile,
// which bounds their number.

// errNeedsClosing marks a DeleteBucket that must be evaluated again after a closing.
var errNeedsClosing = cellindexv1.NewError(cellindexv1.Error_UNAVAILABLE, index.ErrNeedsClosing.Error())

var errRoundUnfinished = cellindexv1.NewError(cellindexv1.Error_UNAVAILABLE,
	"a partition has not answered in time")

var errPartitionsStalled = cellindexv1.NewError(cellindexv1.Error_UNAVAILABLE,
	"a partition of the bucket has not answered, and many changes already wait for it")

// replyMarginDivisor leaves a part of a call's remaining timeout for the reply that says why the call has failed.
const replyMarginDivisor = 16

// getWaitDeadline returns a time shortly before the timeout of call, or zero if that has none.
func (call *Call) getWaitDeadline() time.Time {
	if call.ExpiryTime.IsZero() {
		return time.Time{}
	}
	return call.ExpiryTime.Add(-time.Until(call.ExpiryTime) / replyMarginDivisor)
}

// suspendForRound calls finish after the next round of the bucket of call, or when limiter ends the wait.
func suspendForRound[Outcome any](
	rounds *sharedRounds[Outcome], limiter *waitLimiter, call *Call, finish func(Outcome, error),
) {
	call.Completer.SuspendCall()
	ctx, cancel := context.Background(), context.CancelFunc(func() {})
	deadline, endWait := limiter.beginWait(call.Key, call.getWaitDeadline())
	if !deadline.IsZero() {
		ctx, cancel = context.WithDeadline(ctx, deadline)
	}
	rounds.joinRound(ctx, call.Key, func(outcome Outcome, err error) {
		cancel()
		endWait(err == nil)
		finish(outcome, err)
	})
}

// refuseIfStalled fails a mutation of a whole bucket, without a commit, if too many already wait for a partition.
func (p *Partitions) refuseIfStalled(call *Call) bool {
	isRefused := p.waitingMutations.isStalled(call.Key) && index.IsBucketMutation(call.Request)
	if isRefused {
		call.fail(errPartitionsStalled)
	}
	return isRefused
}

// submitAfterClosing submits a DeleteBucket again, with the refusal of any partition.
func (p *Partitions) submitAfterClosing(call *Call) {
	suspendForRound(p.closings, p.waitingMutations, call, func(refusal string, err error) {
		if refusal == "" && err != nil {
			call.fail(cellindexv1.Errorf(cellindexv1.Error_UNAVAILABLE, "check all partitions of the bucket: %v", err))
			return
		}
		if refusal != "" {
			call.deletionRefusal = cellindexv1.NewError(cellindexv1.Error_BUCKET_NOT_EMPTY, refusal)
		}
		p.cell.Submit(call)
	})
}

// completeAfterPublication withholds the result of call until every partition has the state that it has left.
func (p *Partitions) completeAfterPublication(call *Call) {
	suspendForRound(p.publications, p.waitingMutations, call, func(_ publication, err error) {
		if err != nil {
			p.requestMaintenance(call.Key.Start()) // It finishes the publication.
			call.fail(cellindexv1.Errorf(cellindexv1.Error_OUTCOME_UNKNOWN,
				"the bucket's last change is durable, but has not reached all its partitions: %v", err))
			return
		}
		call.complete()
	})
}

// repeatAfterPublication lets a read of the settings use the state that the next publication spreads. Later changes
// therefore cannot starve it, and it holds no response while it waits.
func (p *Partitions) repeatAfterPublication(call *Call) {
	if p.waitingReads.isStalled(call.Key) {
		call.fail(index.ErrUnpublished)
		return
	}
	suspendForRound(p.publications, p.waitingReads, call, func(published publication, err error) {
		if err != nil {
			call.fail(cellindexv1.Errorf(cellindexv1.Error_UNAVAILABLE, "%s: %v", index.ErrUnpublished.Message, err))
			return
		}
		call.publishedState = published.state
		call.Completer.RepeatCall()
	})
}
