package cell

import (
	"cmp"
	"context"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/index"
)

const (
	// exchangeTimeout outlasts an election and the fence of a move.
	exchangeTimeout       = 5 * time.Second
	exchangeRetryInterval = 50 * time.Millisecond
)

// errNeedsClosing marks a DeleteBucket that must be evaluated again after closeBucket.
var errNeedsClosing = cellindexv1.NewError(cellindexv1.Error_UNAVAILABLE, index.ErrNeedsClosing.Error())

// ExchangeFunc is the type of Partitions.ExchangeBucketState.
type ExchangeFunc func(context.Context, routing.Position, *peerpb.BucketState) (*peerpb.BucketStateResult, error)

// ExchangeBucketState commits index.Evaluator.ExchangeBucketState in the partition that contains position.
func (p *Partitions) ExchangeBucketState(
	ctx context.Context, position routing.Position, received *peerpb.BucketState,
) (*peerpb.BucketStateResult, error) {
	var result *peerpb.BucketStateResult
	err := p.execute(ctx, position, func(transaction kv.Transaction, e *entry, scope index.Scope) (err error) {
		e.buckets.RecordChange(scope.Revision, position.Key)
		result, err = e.evaluator.ExchangeBucketState(transaction, scope, received)
		return err
	})
	if received != nil {
		p.requestMaintenance(position)
	}
	if err != nil {
		return nil, err
	}
	return result, nil
}

// exchangeWithOwner is ExchangeBucketState in whichever cell owns position. It retries until exchangeTimeout.
func (p *Partitions) exchangeWithOwner(
	ctx context.Context, position routing.Position, sent *peerpb.BucketState,
) (*peerpb.BucketStateResult, error) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	for {
		exchange := p.cell.config.ExchangeBucketState
		if state, _ := p.getOwnership(); exchange == nil || state.FindOwned(position) != nil {
			exchange = p.ExchangeBucketState
		}
		result, err := exchange(ctx, position, sent)
		if err == nil {
			return result, nil
		}
		if !concurrent.Sleep(ctx, exchangeRetryInterval) {
			return nil, cellindexv1.Errorf(cellindexv1.Error_UNAVAILABLE,
				"the partition with key %q did not answer within %v: %v", position.ObjectKey, exchangeTimeout, err)
		}
	}
}

// findPartition sends a state, which may be nil, to the partitions from startKey on, until a result matches.
// It returns that result, or nil. Each result names the next partition, so splits and merges make it omit none.
func (p *Partitions) findPartition(
	ctx context.Context, next routing.Position, sent *peerpb.BucketState, matches func(*peerpb.BucketStateResult) bool,
) (*peerpb.BucketStateResult, error) {
	for next.ObjectKey != "" {
		result, err := p.exchangeWithOwner(ctx, next, sent)
		if err != nil || matches(result) {
			return result, err
		}
		next.ObjectKey = result.EndKey
	}
	return nil, nil
}

// publishState returns once every partition has the state that the first has now, or a later one.
// It reopens a closed bucket that any partition refuses or fails to close, and returns that refusal.
func (p *Partitions) publishState(ctx context.Context, key routing.Key) (deletionRefusal string, _ error) {
	var newer *peerpb.BucketState
	for {
		first, err := p.ExchangeBucketState(ctx, key.Start(), newer)
		if err != nil {
			return deletionRefusal, err
		}
		own, second := first.State, routing.Position{Key: key, ObjectKey: first.EndKey}
		differing, err := p.findPartition(ctx, second, own, func(result *peerpb.BucketStateResult) bool {
			return result.State.GetRevision() != own.Revision
		})
		newer = nil
		switch {
		case err == nil && differing == nil:
			return deletionRefusal, p.finishPublication(ctx, key, own.Revision)
		case err == nil && differing.State.GetRevision() > own.Revision:
			newer = differing.State
		case !own.IsClosed && err == nil:
			return deletionRefusal, cellindexv1.Errorf(cellindexv1.Error_UNAVAILABLE,
				"the partition before key %q has not adopted revision %d", differing.EndKey, own.Revision)
		case !own.IsClosed:
			return deletionRefusal, err
		default:
			if err := cmp.Or(p.reopenBucket(key, own.Revision), err); err != nil {
				return deletionRefusal, err
			}
			deletionRefusal = differing.DeletionRefusal
		}
	}
}

func (p *Partitions) finishPublication(ctx context.Context, key routing.Key, revision uint64) error {
	return p.execute(ctx, key.Start(), func(transaction kv.Transaction, e *entry, scope index.Scope) error {
		return e.evaluator.FinishPublication(transaction, scope, revision)
	})
}

func (p *Partitions) reopenBucket(key routing.Key, closedRevision uint64) error {
	return p.execute(p.term, key.Start(), func(transaction kv.Transaction, e *entry, scope index.Scope) error {
		return e.evaluator.ReopenBucket(transaction, scope, closedRevision)
	})
}

// exchangeWithFirstPartition confirms a recovered partition, and opens a closed one that a publication has missed.
func (p *Partitions) exchangeWithFirstPartition(start routing.Position) error {
	own, err := p.ExchangeBucketState(p.term, start, nil)
	if err != nil {
		return err
	}
	first, err := p.exchangeWithOwner(p.term, start.Key.Start(), own.State)
	if err != nil {
		return err
	}
	return p.execute(p.term, start, func(transaction kv.Transaction, e *entry, scope index.Scope) error {
		_, err := e.evaluator.ExchangeBucketState(transaction, scope, first.State)
		return err
	})
}

// closeBucket performs the first phase of a DeleteBucket. It first asks each partition without closing it,
// so that a deletion which must fail delays no write.
func (p *Partitions) closeBucket(ctx context.Context, key routing.Key) (deletionRefusal string, _ error) {
	first, err := p.ExchangeBucketState(ctx, key.Start(), nil)
	if err != nil {
		return "", err
	}
	second := routing.Position{Key: key, ObjectKey: first.EndKey}
	refusing, err := p.findPartition(ctx, second, nil, func(result *peerpb.BucketStateResult) bool {
		return result.DeletionRefusal != ""
	})
	if err != nil || refusing != nil {
		return refusing.GetDeletionRefusal(), err
	}
	err = p.execute(ctx, key.Start(), func(transaction kv.Transaction, e *entry, scope index.Scope) error {
		return e.evaluator.CloseBucket(transaction, scope)
	})
	if err != nil {
		return "", err
	}
	return p.publishState(ctx, key)
}

// continueCall runs step for a mutation of a whole bucket. The node's admission control bounds the number of those.
func (p *Partitions) continueCall(call *Call, step func()) {
	call.Completer.SuspendCall()
	start := call.Key.Start()
	go func() {
		defer p.cell.replica.Load().ContainPanic()
		step()
		p.requestMaintenance(start)
	}()
}

// submitAfterClosing submits a DeleteBucket again, with the refusal of any partition.
func (p *Partitions) submitAfterClosing(call *Call) {
	p.continueCall(call, func() {
		refusal, err := p.closeBucket(p.term, call.Key)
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
	p.continueCall(call, func() {
		if _, err := p.publishState(p.term, call.Key); err != nil {
			call.fail(cellindexv1.Errorf(cellindexv1.Error_OUTCOME_UNKNOWN,
				"the bucket's last change is durable, but has not reached all its partitions: %v", err))
			return
		}
		call.complete()
	})
}
