package cell

import (
	"cmp"
	"context"
	"slices"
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
	exchangeTimeout            = 5 * time.Second
	exchangeRetryInterval      = 50 * time.Millisecond
	maxConcurrentExchangeCount = 64
)

// errNeedsClosing marks a DeleteBucket that must be evaluated again after closeBucket.
var errNeedsClosing = cellindexv1.NewError(cellindexv1.Error_UNAVAILABLE, index.ErrNeedsClosing.Error())

// ExchangeFunc is the type of Partitions.ExchangeBucketState.
type ExchangeFunc func(context.Context, routing.Position, *peerpb.BucketState) (*peerpb.BucketStateResult, error)

// ExchangeBucketState commits index.Evaluator.ExchangeBucketState in the partition that contains position.
func (p *Partitions) ExchangeBucketState(
	ctx context.Context, position routing.Position, received *peerpb.BucketState,
) (*peerpb.BucketStateResult, error) {
	if received != nil {
		defer p.requestMaintenance(position)
	}
	return p.exchangeState(ctx, position, received)
}

// exchangeState also keeps the baseline of a restore that the partition adopts.
func (p *Partitions) exchangeState(
	ctx context.Context, position routing.Position, received *peerpb.BucketState,
) (*peerpb.BucketStateResult, error) {
	if received.GetRestoreId() != 0 {
		select {
		case p.baselines.exchangeSlot <- struct{}{}:
			defer func() { <-p.baselines.exchangeSlot }()
		case <-ctx.Done():
			return nil, errPartitionWorkStopped
		}
	}
	var result *peerpb.BucketStateResult
	var start routing.Position
	var previousID index.RestoreID
	err := p.execute(ctx, position, func(transaction kv.Transaction, e *entry, scope index.Scope) (err error) {
		e.buckets.RecordChange(scope.Revision, position.Key)
		start = scope.Span.Start()
		if previousID, err = index.ReadRestoreID(transaction, start); err == nil {
			result, err = e.evaluator.ExchangeBucketState(transaction, scope, received)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if id := index.RestoreID(result.State.RestoreId); id > previousID {
		p.baselines.addBaseline(start, id)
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

// exchangeWithLaterPartitions sends a state, which may be nil, to each partition from second on, and returns
// their results in order. After an error, it still has those of the partitions that it has reached.
//
// The boundaries in the routing map only divide the work. Each result names the next partition, so an outdated
// map, a split or a merge makes it omit no key.
func (p *Partitions) exchangeWithLaterPartitions(
	ctx context.Context, second routing.Position, sent *peerpb.BucketState,
) ([]*peerpb.BucketStateResult, error) {
	if second.ObjectKey == "" {
		return nil, nil
	}
	starts := []string{second.ObjectKey}
	for _, route := range p.listRoutedPartitions(second.Key) {
		if route.Span.StartKey > second.ObjectKey {
			starts = append(starts, route.Span.StartKey)
		}
	}
	results, errs := make([][]*peerpb.BucketStateResult, len(starts)), make([]error, len(starts))
	exchangeUpToNextStart := func(ctx context.Context, i int, next string) error {
		for next != "" && (i+1 == len(starts) || next < starts[i+1]) {
			result, err := p.exchangeWithOwner(ctx, routing.Position{Key: second.Key, ObjectKey: next}, sent)
			if errs[i] = err; err != nil {
				break
			}
			results[i], next = append(results[i], result), result.EndKey
		}
		return nil
	}
	_ = concurrent.ForEach(ctx, maxConcurrentExchangeCount, starts, exchangeUpToNextStart)
	return slices.Concat(results...), cmp.Or(errs...)
}

func (p *Partitions) listRoutedPartitions(key routing.Key) []routing.Route {
	if getMap := p.cell.config.GetRoutingMap; getMap != nil {
		if routingMap := getMap(); routingMap != nil {
			return routingMap.ListPartitions(key)
		}
	}
	return nil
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
		results, err := p.exchangeWithLaterPartitions(ctx, second, own)
		var refusing *peerpb.BucketStateResult
		newer = nil
		for _, result := range results {
			if revision := result.State.GetRevision(); revision < own.Revision {
				refusing = result
			} else if revision > max(own.Revision, newer.GetRevision()) {
				newer = result.State
			}
		}
		switch {
		case newer != nil:
		case err == nil && refusing == nil:
			return deletionRefusal, p.finishPublication(ctx, key, own.Revision)
		// Reopening raises the revision, so a recovered state would replace a later one that err has hidden.
		case own.IsClosed && (err == nil || !own.IsUnconfirmed):
			deletionRefusal = refusing.GetDeletionRefusal()
			if err := cmp.Or(p.reopenBucket(key, own.Revision), err); err != nil {
				return deletionRefusal, err
			}
		case err != nil:
			return deletionRefusal, err
		default:
			return deletionRefusal, cellindexv1.Errorf(cellindexv1.Error_UNAVAILABLE,
				"the partition before key %q has not adopted revision %d", refusing.EndKey, own.Revision)
		}
	}
}

// describePartitions returns the result of each partition in order, without sending a state.
func (p *Partitions) describePartitions(ctx context.Context, key routing.Key) ([]*peerpb.BucketStateResult, error) {
	first, err := p.ExchangeBucketState(ctx, key.Start(), nil)
	if err != nil {
		return nil, err
	}
	later, err := p.exchangeWithLaterPartitions(ctx, routing.Position{Key: key, ObjectKey: first.EndKey}, nil)
	isSamePartition := func(a, b *peerpb.BucketStateResult) bool { return a.EndKey == b.EndKey }
	return slices.CompactFunc(slices.Insert(later, 0, first), isSamePartition), err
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
	_, err = p.exchangeState(p.term, start, first.State)
	return err
}

// closeBucket performs the first phase of a DeleteBucket. It first asks each partition without closing it,
// so that a deletion which must fail delays no write.
func (p *Partitions) closeBucket(ctx context.Context, key routing.Key) (deletionRefusal string, _ error) {
	partitions, err := p.describePartitions(ctx, key)
	for _, partition := range partitions {
		if partition.DeletionRefusal != "" {
			return partition.DeletionRefusal, nil
		}
	}
	if err != nil {
		return "", err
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
		closeBucket := func() (string, error) { return p.closeBucket(p.term, call.Key) }
		refusal, err := p.closings.joinRound(call.Key, closeBucket)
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
		publishState := func() (string, error) { return p.publishState(p.term, call.Key) }
		if _, err := p.publications.joinRound(call.Key, publishState); err != nil {
			call.fail(cellindexv1.Errorf(cellindexv1.Error_OUTCOME_UNKNOWN,
				"the bucket's last change is durable, but has not reached all its partitions: %v", err))
			return
		}
		call.complete()
	})
}
