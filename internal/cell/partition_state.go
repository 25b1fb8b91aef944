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

// This file has the rounds in which the first partition of a bucket exchanges with all others.

const (
	maxConcurrentExchangeCount = 64
	// minClosingTimeout outlasts an election and the fence of a move. It is below exchangeTimeout, because the
	// partitions that have closed refuse writes while another does not answer.
	minClosingTimeout = 5 * time.Second
)

// publication is the outcome of publishState.
type publication struct {
	// state is set if every partition has it, or a later one.
	state *peerpb.BucketState
	// deletionRefusal is set if a partition has refused a closed state.
	deletionRefusal string
}

// exchangeWithLaterPartitions sends a state, which may be nil, to each partition from second on, and returns
// their results in order. After an error, it still has those of the partitions that it has reached.
//
// The boundaries in the routing map only divide the work. Each result names the next partition, so an outdated
// map, a split or a merge makes it omit no key.
func (p *Partitions) exchangeWithLaterPartitions(
	ctx context.Context, second routing.Position, sent *peerpb.BucketState, timeout time.Duration,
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
			result, err := p.exchangeWithOwner(ctx, routing.Position{Key: second.Key, ObjectKey: next}, sent, timeout)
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
// It reopens a closed bucket that any partition refuses or fails to close. Only publications runs it.
func (p *Partitions) publishState(ctx context.Context, key routing.Key) (published publication, _ error) {
	defer p.requestMaintenance(key.Start())
	var newer *peerpb.BucketState
	for {
		first, err := p.exchangeState(ctx, key.Start(), newer, false)
		if err != nil {
			return published, err
		}
		own, second := first.State, routing.Position{Key: key, ObjectKey: first.EndKey}
		results, err := p.sendState(ctx, second, own)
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
			published.state = own
			return published, p.finishPublication(ctx, key, own.Revision)
		// Reopening raises the revision, so a recovered state would replace a later one that err has hidden.
		case own.IsClosed && (err == nil || !own.IsUnconfirmed):
			published.deletionRefusal = refusing.GetDeletionRefusal()
			if err := cmp.Or(p.reopenBucket(key, own.Revision), err); err != nil {
				return published, err
			}
		case err != nil:
			return published, err
		default:
			return published, cellindexv1.Errorf(cellindexv1.Error_UNAVAILABLE,
				"the partition before key %q has not adopted revision %d", refusing.EndKey, own.Revision)
		}
	}
}

// sendState doubles the timeout of a closed state after each failure, so that slow partitions close too.
func (p *Partitions) sendState(
	ctx context.Context, second routing.Position, sent *peerpb.BucketState,
) ([]*peerpb.BucketStateResult, error) {
	if !sent.IsClosed {
		return p.exchangeWithLaterPartitions(ctx, second, sent, exchangeTimeout)
	}
	startTime := time.Now()
	defer func() { p.closingDuration.Store(int64(time.Since(startTime))) }()
	timeout := min(max(minClosingTimeout, 2*p.getClosingDuration()), exchangeTimeout)
	return p.exchangeWithLaterPartitions(ctx, second, sent, timeout)
}

func (p *Partitions) getClosingDuration() time.Duration {
	return time.Duration(p.closingDuration.Load())
}

// describePartitions returns the result of each partition in order, without sending a state. It commits nothing.
// Only descriptions runs it.
func (p *Partitions) describePartitions(ctx context.Context, key routing.Key) ([]*peerpb.BucketStateResult, error) {
	first, err := p.ExchangeBucketState(ctx, key.Start(), nil)
	if err != nil {
		return nil, err
	}
	second := routing.Position{Key: key, ObjectKey: first.EndKey}
	later, err := p.exchangeWithLaterPartitions(ctx, second, nil, exchangeTimeout)
	isSamePartition := func(a, b *peerpb.BucketStateResult) bool { return a.EndKey == b.EndKey }
	return slices.CompactFunc(slices.Insert(later, 0, first), isSamePartition), err
}

func (p *Partitions) finishPublication(ctx context.Context, key routing.Key, revision uint64) error {
	if status, err := p.readStatus(key.Start()); err != nil || status == (index.PartitionStatus{}) {
		return err
	}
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
	own, err := p.exchangeState(p.term, start, nil, false)
	if err != nil {
		return err
	}
	first, err := p.exchangeWithOwner(p.term, start.Key.Start(), own.State, exchangeTimeout)
	if err != nil {
		return err
	}
	_, err = p.exchangeState(p.term, start, first.State, first.State.IsClosed)
	return err
}

// closeBucket performs the first phase of a DeleteBucket. It first asks each partition without closing it,
// so that a deletion which must fail delays no write. Only closings runs it.
func (p *Partitions) closeBucket(ctx context.Context, key routing.Key) (deletionRefusal string, _ error) {
	defer p.requestMaintenance(key.Start())
	startTime := time.Now()
	partitions, err := p.descriptions.waitForRound(ctx, key)
	for _, partition := range partitions {
		if partition.DeletionRefusal != "" {
			return partition.DeletionRefusal, nil
		}
	}
	if err != nil {
		return "", err
	}
	p.closingDuration.Store(int64(max(p.getClosingDuration(), time.Since(startTime))))
	err = p.execute(ctx, key.Start(), func(transaction kv.Transaction, e *entry, scope index.Scope) error {
		return e.evaluator.CloseBucket(transaction, scope)
	})
	if err != nil {
		return "", err
	}
	published, err := p.publications.waitForRound(ctx, key)
	return published.deletionRefusal, err
}
