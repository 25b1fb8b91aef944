package cell

import (
	"context"
	"errors"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/storage"
)

const (
	// One step of a restore delays the cell's other writes by about a millisecond.
	maxRestoreStepChangeCount = 256
	maxRestoreStepSize        = 128 << 10
	maxPendingRestoreSteps    = 8
	// partitionOutageTimeout is how long a restore waits for a partition before its first step.
	partitionOutageTimeout = exchangeTimeout
)

// BucketRestorer returns buckets to earlier states during one term.
type BucketRestorer struct {
	cell         *Cell
	clocks       *voterClocks
	proposeEntry proposeFunc
	partitions   *Partitions
}

// LogSpanTime commits an entry, and returns the partition that contains position, and the entry's time in it.
func (r BucketRestorer) LogSpanTime(
	ctx context.Context, position routing.Position,
) (partition routing.Span, spanTime time.Duration, _ error) {
	var logged index.Scope
	proposal := r.proposeWrite(position, func(_ kv.Transaction, _ *entry, scope index.Scope) error {
		logged = scope
		return nil
	})
	if err := waitForRestoreStep(ctx, proposal); err != nil {
		return partition, 0, err
	}
	return logged.Span, logged.Time, nil
}

// ReadPartition calls read with a view that has the data of position.
func (r BucketRestorer) ReadPartition(position routing.Position, read func(kv.Reader) error) error {
	view, err := r.openView(position)
	if err != nil {
		return err
	}
	defer view.Close()
	return read(view)
}

// IsUnfinished calls index.IsRestoreUnfinished.
func (r BucketRestorer) IsUnfinished(start routing.Position, targetTime time.Time) (isUnfinished bool, _ error) {
	err := r.ReadPartition(start, func(view kv.Reader) (err error) {
		isUnfinished, err = index.IsRestoreUnfinished(view, start, targetTime)
		return err
	})
	return isUnfinished, err
}

// IsPending reports whether a restore to targetTime is reserved or unfinished in the first partition of a bucket.
func (r BucketRestorer) IsPending(key routing.Key, targetTime time.Time) (isPending bool, _ error) {
	err := r.ReadPartition(key.Start(), func(view kv.Reader) (err error) {
		if isPending, err = index.IsRestoreUnfinished(view, key.Start(), targetTime); err == nil && !isPending {
			isPending, err = index.IsRestoreHeld(view, key.Start(), targetTime)
		}
		return err
	})
	return isPending, err
}

// GetAdoptions returns a channel that has an element after a partition has adopted a running restore.
func (r BucketRestorer) GetAdoptions() <-chan struct{} { return r.partitions.baselines.adoptions }

// ConfirmState lets a recovered first partition learn from the others which restore is unfinished.
func (r BucketRestorer) ConfirmState(ctx context.Context, order index.RestoreOrder) error {
	if status, err := r.partitions.readStatus(order.GetStart()); err != nil || !status.NeedsExchange {
		return err
	}
	return r.reachPartitions(ctx, order, r.publishRestore)
}

// ReserveRestore returns once every partition withholds its garbage and keeps its bounds for order.
// It reserves none while one is down.
func (r BucketRestorer) ReserveRestore(ctx context.Context, order index.RestoreOrder) error {
	err := r.reachPartitions(ctx, order, func(ctx context.Context, order index.RestoreOrder) error {
		_, err := r.partitions.descriptions.waitForRound(ctx, order.Key)
		return err
	})
	if err != nil {
		return err
	}
	proposal := r.proposeWrite(order.GetStart(), func(transaction kv.Transaction, e *entry, scope index.Scope) error {
		return e.evaluator.ReserveRestore(transaction, scope, order)
	})
	if err := waitForRestoreStep(ctx, proposal); err != nil {
		return err
	}
	return r.reachPartitions(ctx, order, r.publishRestore)
}

// EndReservation has no effect on a restore that has had its first step.
func (r BucketRestorer) EndReservation(ctx context.Context, order index.RestoreOrder) error {
	proposal := r.proposeWrite(order.GetStart(), func(transaction kv.Transaction, e *entry, scope index.Scope) error {
		return e.evaluator.EndReservation(transaction, scope, order)
	})
	if err := waitForRestoreStep(ctx, proposal); err != nil {
		return err
	}
	if status, _ := r.partitions.readStatus(order.GetStart()); status.NeedsExchange {
		ctx, cancel := context.WithTimeout(ctx, minClosingTimeout)
		defer cancel()
		_ = r.publishRestore(ctx, order) // The maintenance repeats it.
	}
	return nil
}

// reachPartitions repeats exchange until partitionOutageTimeout. It then returns an error that no caller retries.
func (r BucketRestorer) reachPartitions(
	ctx context.Context, order index.RestoreOrder, exchange func(context.Context, index.RestoreOrder) error,
) error {
	for startTime := time.Now(); ; {
		err := exchange(ctx, order)
		if err == nil {
			return nil
		}
		if state, _ := r.partitions.getOwnership(); state.FindOwned(order.GetStart()) == nil {
			return r.cell.newRedirect(state, order.GetStart()).Error
		}
		if time.Since(startTime) >= partitionOutageTimeout || !concurrent.Sleep(ctx, exchangeRetryInterval) {
			return errors.New("reach all partitions of the bucket: " + err.Error())
		}
	}
}

// PlanRestore counts the changes of StartRestore.
func (r BucketRestorer) PlanRestore(
	ctx context.Context, restore *index.BucketRestore,
) (*cellindexv1.BucketRestorePlan, error) {
	view, err := r.openView(restore.GetStart())
	if err != nil {
		return nil, err
	}
	defer view.Close()
	if err := r.setMajorityTime(restore); err != nil {
		return nil, err
	}
	plan := &cellindexv1.BucketRestorePlan{}
	if err := restore.PlanSettings(view, plan); err != nil {
		return nil, err
	}
	return plan, restore.ScanChanges(ctx, view, func(change index.VersionRestore) error {
		countRestoreChanges(plan, change)
		return nil
	})
}

// setMajorityTime lets restore change the versions whose retention has ended. It precedes the first change.
func (r BucketRestorer) setMajorityTime(restore *index.BucketRestore) error {
	view, err := r.openView(restore.GetStart())
	if err != nil {
		return err
	}
	defer view.Close()
	if needsClocks, err := restore.NeedsClocks(view); err != nil || !needsClocks {
		return err
	}
	reading := r.clocks.waitForReading()
	if reading == nil {
		return errClocksUnavailable
	}
	restore.MajorityTime = reading.getMajorityTime()
	return nil
}

// StartRestore applies restore in many log entries. If it fails with the reason WRONG_CELL
// or UNAVAILABLE, another attempt on the bucket's current leader completes it.
func (r BucketRestorer) StartRestore(
	ctx context.Context, restore *index.BucketRestore,
) (*cellindexv1.BucketRestorePlan, error) {
	settings := &cellindexv1.BucketRestorePlan{}
	if err := waitForRestoreStep(ctx, r.proposeStep(restore, index.RestoreStep{Settings: settings})); err != nil {
		return nil, err
	}
	view, err := r.openView(restore.GetStart())
	if err != nil {
		return nil, err
	}
	defer view.Close()
	plan, err := r.ContinueRestore(ctx, restore, view)
	if err == nil {
		plan.ChangedSettings, plan.OmittedSettings = settings.ChangedSettings, settings.OmittedSettings
	}
	return plan, err
}

// ContinueFromBaseline is ContinueRestore for the state in which the partition has adopted restore.
// It returns nil and no error if the leader no longer has that state.
func (r BucketRestorer) ContinueFromBaseline(
	ctx context.Context, restore *index.BucketRestore,
) (*cellindexv1.BucketRestorePlan, error) {
	baseline := r.partitions.baselines.takeBaseline(restore.RestoreOrder)
	if baseline == nil {
		return nil, nil
	}
	defer baseline.Close()
	return r.ContinueRestore(ctx, restore, baseline)
}

// ContinueRestore completes a restore that has started. initial is the bucket at its first step,
// so the restore keeps the later writes to all versions that it need not change.
func (r BucketRestorer) ContinueRestore(
	ctx context.Context, restore *index.BucketRestore, initial kv.Reader,
) (*cellindexv1.BucketRestorePlan, error) {
	if err := r.setMajorityTime(restore); err != nil {
		return nil, err
	}
	if err := r.publishRestore(ctx, restore.RestoreOrder); err != nil {
		return nil, err
	}
	plan := &cellindexv1.BucketRestorePlan{}
	writer := restoreWriter{restorer: r, restore: restore, plan: plan}
	err := restore.ScanChanges(ctx, initial, func(change index.VersionRestore) error {
		return writer.addChange(ctx, change)
	})
	if err != nil {
		return nil, err
	}
	writer.proposeStep()
	// A fence can refuse one step and admit the next, so the result must wait for all of them.
	if err := writer.waitForSteps(ctx, 0); err != nil {
		return nil, err
	}
	lastStep := index.RestoreStep{Result: plan}
	if plan.Applied = true; isFirstOfSeveral(restore.RestoreOrder) {
		lastStep = index.RestoreStep{FollowsAllChanges: true}
	}
	return plan, waitForRestoreStep(ctx, r.proposeStep(restore, lastStep))
}

func isFirstOfSeveral(order index.RestoreOrder) bool {
	return order.StartKey == "" && order.EndKey != ""
}

// FinishRestore ends the restore of a split bucket, once all its partitions have applied theirs.
func (r BucketRestorer) FinishRestore(
	ctx context.Context, order index.RestoreOrder, result *cellindexv1.BucketRestorePlan,
) error {
	proposal := r.proposeWrite(order.GetStart(), func(transaction kv.Transaction, e *entry, scope index.Scope) error {
		return e.evaluator.FinishRestore(transaction, scope, order, result)
	})
	if err := waitForRestoreStep(ctx, proposal); err != nil {
		return err
	}
	return r.ConfirmEnd(ctx, order)
}

// ConfirmEnd publishes the end of a restore. It fails if a partition has lost steps, and has begun it again.
func (r BucketRestorer) ConfirmEnd(ctx context.Context, order index.RestoreOrder) error {
	if !isFirstOfSeveral(order) {
		return nil
	}
	if err := r.publishRestore(ctx, order); err != nil {
		return err
	}
	return r.ReadPartition(order.GetStart(), order.CheckNotReopened)
}

// publishRestore passes a phase of a restore from the first partition to the others.
func (r BucketRestorer) publishRestore(ctx context.Context, order index.RestoreOrder) error {
	if !isFirstOfSeveral(order) {
		return nil
	}
	if _, err := r.partitions.publications.waitForRound(ctx, order.Key); err != nil {
		r.partitions.requestMaintenance(order.GetStart())
		return cellindexv1.NewError(cellindexv1.Error_UNAVAILABLE, err.Error())
	}
	return nil
}

// openView returns a view that holds the data of position, and that the caller closes.
func (r BucketRestorer) openView(position routing.Position) (*storage.View, error) {
	view := r.cell.config.Store.NewPacedView(scheduling.RepairWork)
	state, err := readOwnership(view)
	if err == nil && state.FindOwned(position) == nil {
		err = r.cell.newRedirect(state, position).Error
	}
	if err != nil {
		view.Close()
		return nil, err
	}
	return view, nil
}

// proposeWrite calls write only if the cell accepts writes to position.
func (r BucketRestorer) proposeWrite(position routing.Position, write partitionCommand) *Proposal {
	return r.proposeEntry(func(transaction kv.Transaction, e *entry) error {
		scope, err := r.partitions.findScope(e, e.state, position)
		if errors.Is(err, errFenced) {
			return cellindexv1.NewError(cellindexv1.Error_WRONG_CELL, errFenced.Message)
		} else if err != nil {
			return err
		}
		return write(transaction, e, scope)
	})
}

func (r BucketRestorer) proposeStep(restore *index.BucketRestore, step index.RestoreStep) *Proposal {
	return r.proposeWrite(restore.GetStart(), func(transaction kv.Transaction, e *entry, scope index.Scope) error {
		if r.cell.config.IsDiskFull() && step.HasInsertion() {
			return r.cell.newDiskFullError()
		}
		e.buckets.Invalidate(index.Revision(e.sequence))
		return e.evaluator.ApplyRestore(transaction, scope, restore, step)
	})
}

// waitForRestoreStep returns nil or a *cellindexv1.Error.
func waitForRestoreStep(ctx context.Context, proposal *Proposal) error {
	err := proposal.Wait(ctx)
	if _, isRejection := errors.AsType[*cellindexv1.Error](err); err == nil || isRejection {
		return err
	}
	return cellindexv1.NewError(cellindexv1.Error_UNAVAILABLE, err.Error())
}

func countRestoreChanges(plan *cellindexv1.BucketRestorePlan, changes ...index.VersionRestore) {
	for _, change := range changes {
		if change.IsLocked {
			plan.LockedVersionCount++
			continue
		}
		if change.IsInsertion() {
			plan.RestoredVersionCount++
		}
		if change.IsRemoval {
			plan.RemovedVersionCount++
		}
	}
}

type pendingRestoreStep struct {
	proposal *Proposal
	changes  []index.VersionRestore
}

// restoreWriter groups changes into steps, of which it keeps a few in flight.
type restoreWriter struct {
	restorer    BucketRestorer
	restore     *index.BucketRestore
	changes     []index.VersionRestore
	changesSize int
	pending     []pendingRestoreStep
	// plan counts the changes of the applied steps.
	plan *cellindexv1.BucketRestorePlan
}

func (w *restoreWriter) addChange(ctx context.Context, change index.VersionRestore) error {
	w.changes, w.changesSize = append(w.changes, change), w.changesSize+change.Size()
	if len(w.changes) == maxRestoreStepChangeCount || w.changesSize >= maxRestoreStepSize {
		w.proposeStep()
	}
	return w.waitForSteps(ctx, maxPendingRestoreSteps)
}

func (w *restoreWriter) proposeStep() {
	proposal := w.restorer.proposeStep(w.restore, index.RestoreStep{Changes: w.changes})
	w.pending = append(w.pending, pendingRestoreStep{proposal, w.changes})
	w.changes, w.changesSize = nil, 0
}

func (w *restoreWriter) waitForSteps(ctx context.Context, maxPendingCount int) error {
	for ; len(w.pending) > maxPendingCount; w.pending = w.pending[1:] {
		if err := waitForRestoreStep(ctx, w.pending[0].proposal); err != nil {
			return err
		}
		countRestoreChanges(w.plan, w.pending[0].changes...)
	}
	return nil
}
