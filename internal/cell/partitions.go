package cell

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/storage"
)

// Partitions splits and merges the partitions of a leader's buckets, and keeps their records consistent with the
// ownership and with each other. It is safe for concurrent use.
//
// An error of its methods is a *cellindexv1.Error, wraps ownership.ErrRefused, or comes from package replica.
// After UNAVAILABLE or MOVING the same call can succeed.
type Partitions struct {
	cell            *Cell
	term            context.Context
	proposeEntry    proposeFunc
	getOwnership    func() (_ *ownership.State, changed <-chan struct{})
	newWriteScope   func(routing.Key, *ownership.Record) index.Scope
	getReleasedTime func() time.Duration
	newReadScope    func(routing.Key, *ownership.Record) index.Scope
	// confirmLeadership succeeds if no other leader had acknowledged a write before the call.
	confirmLeadership func(context.Context) error
	baselines         *restoreBaselines

	// termStartTime is when the leader began to serve.
	termStartTime time.Time
	merging       mergePredictions

	// transferSlot is full while a split is prepared or garbage is transferred, which would abandon a preparation.
	transferSlot chan struct{}

	publications *sharedRounds[publication]
	descriptions *sharedRounds[[]*peerpb.BucketStateResult]
	closings     *sharedRounds[string]

	waitingReads, waitingMutations *waitLimiter
	// closingDuration is the time.Duration that the partitions of the last closed bucket have taken to answer.
	closingDuration atomic.Int64
	// adoptionSizes has the capacity maxAdoptionSize.
	adoptionSizes, uploadScanSlots *semaphore.Weighted

	mutex sync.Mutex
	// isRequested has the partitions with a running maintenance, and is true if it must read their status again.
	isRequested map[routing.Position]bool
	// maintenances is nil outside of run.
	maintenances *sync.WaitGroup
}

func newPartitions(l *Leader) *Partitions {
	p := &Partitions{
		termStartTime: time.Now(),
		cell:          l.cell, term: l.term, proposeEntry: l.proposeEntry, getOwnership: l.Ownership,
		newWriteScope: l.newWriteScope, getReleasedTime: l.GetReleasedTime,
		newReadScope: func(key routing.Key, record *ownership.Record) index.Scope {
			return l.newScope(key, record, l.readClock())
		},
		confirmLeadership: func(ctx context.Context) error {
			_, err := l.Confirm(ctx)
			return err
		},
		transferSlot: make(chan struct{}, 1), isRequested: map[routing.Position]bool{},
		baselines:       newRestoreBaselines(l.term, l.cell),
		adoptionSizes:   semaphore.NewWeighted(maxAdoptionSize),
		uploadScanSlots: semaphore.NewWeighted(maxScanWorkerCount),
	}
	p.waitingReads, p.waitingMutations = newWaitLimiter(maxLongReadCount), newWaitLimiter(maxLongMutationCount)
	p.publications = newSharedRounds(l.term, l.cell, p.publishState)
	p.descriptions = newSharedRounds(l.term, l.cell, p.describePartitions)
	p.closings = newSharedRounds(l.term, l.cell, p.closeBucket)
	return p
}

// rewriteCostFactor is the cost of rewriting a byte through the log, relative to that of copying it. It includes
// the byte's garbage collection, flush and compactions. See journal/bugs/split-near-saturation.md.
const rewriteCostFactor = 8

// partitionCommand is evaluated with the scope of one partition that the cell owns and that accepts writes.
type partitionCommand func(kv.Transaction, *entry, index.Scope) error

// execute commits command for the partition that contains position.
func (p *Partitions) execute(ctx context.Context, position routing.Position, command partitionCommand) error {
	return p.proposeEntry(func(transaction kv.Transaction, e *entry) error {
		scope, err := p.findScope(e, e.state, position)
		if err != nil {
			return err
		}
		return command(transaction, e, scope)
	}).Wait(ctx)
}

func (p *Partitions) findScope(e *entry, state *ownership.State, position routing.Position) (index.Scope, error) {
	partition, isOwned := state.FindPartition(position)
	if !isOwned {
		return index.Scope{}, p.cell.newRedirect(state, position).Error
	}
	if state.IsFenced(partition.Span) {
		return index.Scope{}, errFenced
	}
	scope := p.newWriteScope(position.Key, &partition)
	scope.Revision = index.Revision(e.sequence)
	return scope, nil
}

// readView fails the replica if read returns a storage failure.
func (p *Partitions) readView(ctx context.Context, class scheduling.WorkClass, read func(*storage.View) error) error {
	if !p.cell.storeUsers.TryRLock() {
		return errPartitionWorkStopped
	}
	defer p.cell.storeUsers.RUnlock()
	view := p.cell.config.Store.NewPacedView(class)
	defer view.Close()
	err := read(view)
	if _, isRejection := errors.AsType[*cellindexv1.Error](err); err != nil && !isRejection && ctx.Err() == nil {
		p.cell.replica.Load().Fail(err)
	}
	return err
}

var errPartitionWorkStopped = cellindexv1.NewError(cellindexv1.Error_UNAVAILABLE,
	"the replica has stopped, or the caller's timeout has ended")

// newPause ends a scan with ctx or with the term.
func (p *Partitions) newPause(ctx context.Context) index.PauseFunc {
	return func() error {
		if ctx.Err() != nil || p.term.Err() != nil {
			return errPartitionWorkStopped
		}
		return nil
	}
}

// FindSplitKey returns a boundary that divides the versions of the partition with position about evenly.
func (p *Partitions) FindSplitKey(ctx context.Context, position routing.Position) (boundary string, _ error) {
	state, _ := p.getOwnership()
	partition, isOwned := state.FindPartition(position)
	if !isOwned {
		return "", p.cell.newRedirect(state, position).Error
	}
	err := p.readView(ctx, scheduling.MoveWork, func(view *storage.View) (err error) {
		boundary, err = index.FindSplitKey(view, p.cell.config.Store.EstimateSize, partition.Span)
		return err
	})
	return boundary, err
}

// Split makes boundary the start of a partition, unless it is one. It takes the time of a scan of the smaller side.
func (p *Partitions) Split(ctx context.Context, boundary routing.Position, class scheduling.WorkClass) error {
	defer p.requestMaintenance(boundary)
	if err := p.acquireTransferSlot(ctx); err != nil {
		return err
	}
	defer p.releaseTransferSlot()
	if !p.canResumeSplit(boundary) {
		if err := p.transferGarbage(ctx, class, boundary, nil); err != nil {
			return err
		}
	}
	var split *index.Split
	err := p.execute(ctx, boundary, func(transaction kv.Transaction, e *entry, scope index.Scope) error {
		next, err := e.state.Split(boundary)
		if err == nil && next != e.state {
			split, err = e.evaluator.BeginSplit(transaction, scope, boundary.ObjectKey)
		}
		return err
	})
	if err != nil || split == nil {
		return err
	}
	err = p.readView(ctx, class, func(view *storage.View) error {
		return split.CountRecords(view, p.cell.config.Store.EstimateSize, p.newPause(ctx))
	})
	if err != nil {
		return err
	}
	if err := p.transferGarbage(ctx, class, boundary, split); err != nil {
		return err
	}
	return p.execute(ctx, boundary, func(transaction kv.Transaction, e *entry, scope index.Scope) error {
		next, err := e.state.Split(boundary)
		if err != nil {
			return err
		}
		if err := e.evaluator.FinishSplit(transaction, scope, split); err != nil {
			return err
		}
		return e.setState(transaction, next)
	})
}

// canResumeSplit reports whether an earlier attempt, as of a former leader, has left its preparation at boundary.
func (p *Partitions) canResumeSplit(boundary routing.Position) bool {
	state, _ := p.getOwnership()
	partition, isOwned := state.FindPartition(boundary)
	if !isOwned {
		return false
	}
	status, err := p.readStatus(partition.Span.Start())
	return err == nil && status.SplitBoundary == boundary.ObjectKey
}

// Merge joins the two partitions that meet at boundary, unless one partition has both sides.
func (p *Partitions) Merge(ctx context.Context, boundary routing.Position) error {
	defer p.requestMaintenance(boundary)
	historyID := ownership.NewHistoryID()
	if merged := p.predictMerge(boundary, historyID); merged != nil {
		defer p.merging.addRecord(merged)()
	}
	return p.execute(ctx, boundary, func(transaction kv.Transaction, e *entry, _ index.Scope) error {
		next, err := e.state.Merge(boundary, p.getReleasedTime(), historyID)
		if err != nil || next == e.state {
			return err
		}
		scope, err := p.findScope(e, next, boundary)
		if err != nil {
			return err
		}
		lower, upper := e.state.FindOwned(scope.Span.Start()), e.state.FindOwned(boundary)
		sides := [2]index.MergedSide{
			{ResumeTime: lower.ResumeTime, HistoryID: uint64(lower.HistoryID)},
			{ResumeTime: upper.ResumeTime, HistoryID: uint64(upper.HistoryID)},
		}
		if err := e.evaluator.MergePartitions(transaction, scope, boundary.ObjectKey, sides); err != nil {
			return err
		}
		return e.setState(transaction, next)
	})
}

// predictMerge returns the record that a merge at boundary would create, or nil if it is likely to be refused.
func (p *Partitions) predictMerge(boundary routing.Position, historyID ownership.HistoryID) *ownership.Record {
	state, _ := p.getOwnership()
	next, err := state.Merge(boundary, p.getReleasedTime(), historyID)
	if err != nil || next == state {
		return nil
	}
	merged := next.FindOwned(boundary)
	for _, start := range [...]routing.Position{merged.Span.Start(), boundary} {
		if status, err := p.readStatus(start); err != nil || status != (index.PartitionStatus{}) {
			return nil
		}
	}
	return merged
}

func (p *Partitions) acquireTransferSlot(ctx context.Context) error {
	select {
	case p.transferSlot <- struct{}{}:
		return nil
	case <-ctx.Done():
		return errPartitionWorkStopped
	}
}

func (p *Partitions) releaseTransferSlot() { <-p.transferSlot }

// transferGarbage ends the transfer of the partition with position. If that is the one of prepared, which may be
// nil, it returns once the transfer has reached the newest chunk. The caller holds transferSlot.
func (p *Partitions) transferGarbage(
	ctx context.Context, class scheduling.WorkClass, position routing.Position, prepared *index.Split,
) error {
	for {
		state, _ := p.getOwnership()
		partition, isOwned := state.FindPartition(position)
		if !isOwned {
			return p.cell.newRedirect(state, position).Error
		}
		start := partition.Span.Start()
		var step *index.TransferStep
		err := p.readView(ctx, class, func(view *storage.View) (err error) {
			step, err = index.PlanGarbageTransfer(view, start, prepared, index.TransferLimits)
			return err
		})
		if err != nil || step == nil {
			return err
		}
		err = p.execute(ctx, start, func(transaction kv.Transaction, e *entry, _ index.Scope) error {
			return e.evaluator.ApplyGarbageTransfer(transaction, step)
		})
		if err != nil || (prepared != nil && step.IsLast) {
			return err
		}
		cost := rewriteCostFactor * scheduling.EstimateCopyTime(step.WriteSize)
		if p.cell.config.Store.Budget().WaitForWork(ctx, class, cost) != nil {
			return errPartitionWorkStopped
		}
	}
}
