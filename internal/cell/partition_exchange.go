package cell

import (
	"context"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/storage"
)

// This file has the exchange of a peerpb.BucketState with one partition.

const (
	// exchangeTimeout outlasts an election, the fence of a move, and several round trips of 2.5 s. A commit that takes
	// even longer still succeeds, and the next exchange then needs none.
	exchangeTimeout       = 15 * time.Second
	exchangeRetryInterval = 50 * time.Millisecond

	// maxAdoptionSize bounds the entries of exchanges that a leader has in flight, behind which other writes wait.
	maxAdoptionSize = 4 << 20
	// minAdoptionSize is the charge for a small state.
	minAdoptionSize = 16 << 10
)

// ExchangeFunc is the type of Partitions.ExchangeBucketState.
type ExchangeFunc func(context.Context, routing.Position, *peerpb.BucketState) (*peerpb.BucketStateResult, error)

// ExchangeBucketState performs index.Evaluator.ExchangeBucketState in the partition that contains position. It commits
// only if that changes the partition. A partition other than the first returns its configuration only if it is
// newer than received.
func (p *Partitions) ExchangeBucketState(
	ctx context.Context, position routing.Position, received *peerpb.BucketState,
) (*peerpb.BucketStateResult, error) {
	if received != nil {
		defer p.requestMaintenance(position)
	}
	result, err := p.exchangeState(ctx, position, received, received == nil || received.IsClosed)
	if err == nil && position.ObjectKey != "" && (received == nil || result.State.Revision <= received.Revision) {
		result.State.Configuration = nil
	}
	return result, err
}

// exchangeState always returns the configuration. Without checksUploads, the result can lack a DeletionRefusal.
func (p *Partitions) exchangeState(
	ctx context.Context, position routing.Position, received *peerpb.BucketState, checksUploads bool,
) (*peerpb.BucketStateResult, error) {
	if received.GetRestoreId() != 0 {
		select {
		case p.baselines.exchangeSlot <- struct{}{}:
			defer func() { <-p.baselines.exchangeSlot }()
		case <-ctx.Done():
			return nil, errPartitionWorkStopped
		}
	}
	var plan index.ExchangePlan
	err := p.readPartition(ctx, position, func(view *storage.View, scope index.Scope) (err error) {
		plan, err = index.PlanExchange(view, scope, received)
		return err
	})
	if err == nil && checksUploads && plan.NeedsUploadScan {
		plan.Uploads, err = p.scanUploads(ctx, position, plan.Account)
	}
	switch {
	case err != nil:
		return nil, err
	case plan.Result == nil:
		return p.commitExchange(ctx, position, received, plan)
	default:
		return plan.GetResult(), p.confirmLeadership(ctx)
	}
}

// readPartition calls read with a view that has all acknowledged writes to the partition with position.
func (p *Partitions) readPartition(
	ctx context.Context, position routing.Position, read func(*storage.View, index.Scope) error,
) error {
	for isCurrent := false; ; {
		state, _ := p.getOwnership()
		partition, isOwned := state.FindPartition(position)
		if !isOwned {
			return p.cell.newRedirect(state, position).Error
		}
		err := p.readView(ctx, scheduling.AwaitedWork, func(view *storage.View) error {
			// The data of a span is deleted only after its handoff is published, or in a later term.
			if current, _ := p.getOwnership(); current != state {
				return nil
			}
			if isCurrent = true; p.term.Err() != nil {
				return errPartitionWorkStopped
			}
			return read(view, p.newReadScope(position.Key, &partition))
		})
		if err != nil || isCurrent {
			return err
		}
	}
}

// scanUploads takes its turn among the long scans of account.
func (p *Partitions) scanUploads(
	ctx context.Context, position routing.Position, account string,
) (check *index.UploadCheck, err error) {
	// A publication asks more partitions at once than the queue holds for one account.
	if p.uploadScanSlots.Acquire(ctx, 1) != nil {
		return nil, errPartitionWorkStopped
	}
	defer p.uploadScanSlots.Release(1)
	done := make(chan struct{})
	err = errPartitionWorkStopped
	isQueued := p.cell.scans.tryEnqueue(account, func() {
		defer close(done)
		defer p.cell.replica.Load().ContainPanic()
		if ctx.Err() != nil {
			return
		}
		err = p.readPartition(ctx, position, func(view *storage.View, scope index.Scope) (err error) {
			check, err = index.CheckUploads(view, scope)
			return err
		})
	})
	if !isQueued {
		return nil, cellindexv1.NewError(cellindexv1.Error_UNAVAILABLE, errScanQueueFull.Message)
	}
	<-done
	return check, err
}

// commitExchange also keeps the baseline of a restore that the partition adopts. It outlasts ctx by at most one
// commit, because the entry uses its share of maxAdoptionSize until then.
func (p *Partitions) commitExchange(
	ctx context.Context, position routing.Position, received *peerpb.BucketState, plan index.ExchangePlan,
) (*peerpb.BucketStateResult, error) {
	size := min(max(int64(plan.WriteSize), minAdoptionSize), maxAdoptionSize)
	if p.adoptionSizes.Acquire(ctx, size) != nil {
		return nil, errPartitionWorkStopped
	}
	defer p.adoptionSizes.Release(size)
	var result *peerpb.BucketStateResult
	var start routing.Position
	var previousID index.RestoreID
	err := p.execute(p.term, position, func(transaction kv.Transaction, e *entry, scope index.Scope) (err error) {
		e.buckets.RecordChange(scope.Revision, position.Key)
		start, scope.Uploads = scope.Span.Start(), plan.Uploads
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

// exchangeWithOwner is ExchangeBucketState in whichever cell owns position. It retries until timeout.
func (p *Partitions) exchangeWithOwner(
	ctx context.Context, position routing.Position, sent *peerpb.BucketState, timeout time.Duration,
) (*peerpb.BucketStateResult, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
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
				"the partition with key %q did not answer within %v: %v", position.ObjectKey, timeout, err)
		}
	}
}
