package cell

import (
	"context"
	"errors"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/base/scheduling"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/storage"
)

const (
	// One step of a restore delays the cell's other writes by about a millisecond.
	maxRestoreStepChangeCount = 256
	maxRestoreStepSize        = 128 << 10
	maxPendingRestoreSteps    = 8
)

// BucketRestorer returns buckets to earlier states during one term.
type BucketRestorer struct {
	cell          *Cell
	clocks        *voterClocks
	proposeEntry  proposeFunc
	newWriteScope func(routing.Key, *ownership.Record) index.Scope
}

// LogSpanTime commits an entry, and returns its time in the span of key.
func (r BucketRestorer) LogSpanTime(ctx context.Context, key routing.Key) (time.Duration, error) {
	var spanTime time.Duration
	proposal := r.proposeWrite(key, func(_ kv.Transaction, _ *entry, scope index.Scope) error {
		spanTime = scope.Time
		return nil
	})
	if err := waitForRestoreStep(ctx, proposal); err != nil {
		return 0, err
	}
	return spanTime, nil
}

// AdmitAttempt calls index.RestoreOrder.AdmitAttempt. arrivalTime is a result of LogSpanTime.
func (r BucketRestorer) AdmitAttempt(order index.RestoreOrder, arrivalTime time.Duration) (index.RestoreRecord, error) {
	view, err := r.openView(order.Key)
	if err != nil {
		return index.RestoreRecord{}, err
	}
	defer view.Close()
	return order.AdmitAttempt(view, arrivalTime)
}

// IsUnfinished calls index.IsRestoreUnfinished.
func (r BucketRestorer) IsUnfinished(key routing.Key, targetTime time.Time) (bool, error) {
	view, err := r.openView(key)
	if err != nil {
		return false, err
	}
	defer view.Close()
	return index.IsRestoreUnfinished(view, key, targetTime)
}

// PlanRestore counts the changes of StartRestore.
func (r BucketRestorer) PlanRestore(
	ctx context.Context, restore *index.BucketRestore,
) (*cellindexv1.BucketRestorePlan, error) {
	view, err := r.openView(restore.Key)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	if err := r.setMajorityTime(restore); err != nil {
		return nil, err
	}
	plan := &cellindexv1.BucketRestorePlan{}
	return plan, restore.ScanChanges(ctx, view, func(change index.VersionRestore) error {
		countRestoreChanges(plan, change)
		return nil
	})
}

// setMajorityTime lets restore change the versions whose retention has ended. It precedes the first change.
func (r BucketRestorer) setMajorityTime(restore *index.BucketRestore) error {
	view, err := r.openView(restore.Key)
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
	if err := waitForRestoreStep(ctx, r.proposeStep(restore, index.RestoreStep{})); err != nil {
		return nil, err
	}
	view, err := r.openView(restore.Key)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	return r.ContinueRestore(ctx, restore, view)
}

// ContinueRestore completes a restore that has started. initial is the bucket at its first step,
// so the restore keeps the later writes to all versions that it need not change.
func (r BucketRestorer) ContinueRestore(
	ctx context.Context, restore *index.BucketRestore, initial kv.Reader,
) (*cellindexv1.BucketRestorePlan, error) {
	if err := r.setMajorityTime(restore); err != nil {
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
	plan.Applied = true
	return plan, waitForRestoreStep(ctx, r.proposeStep(restore, index.RestoreStep{Result: plan}))
}

// openView returns a view that holds the data of key, and that the caller closes.
func (r BucketRestorer) openView(key routing.Key) (*storage.View, error) {
	view := r.cell.config.Store.NewPacedView(scheduling.RepairWork)
	state, err := readOwnership(view)
	if err == nil {
		err = r.cell.checkOwnsWholeBucket(state, key)
	}
	if err != nil {
		view.Close()
		return nil, err
	}
	return view, nil
}

// proposeWrite calls write only if the cell accepts writes to key.
func (r BucketRestorer) proposeWrite(key routing.Key, write func(kv.Transaction, *entry, index.Scope) error) *Proposal {
	return r.proposeEntry(func(transaction kv.Transaction, e *entry) error {
		if err := r.cell.checkOwnsWholeBucket(e.state, key); err != nil {
			return err
		}
		if e.state.IsFenced(routing.SingleKeySpan(key)) {
			return cellindexv1.NewError(cellindexv1.Error_WRONG_CELL, errFenced.Message)
		}
		return write(transaction, e, r.newWriteScope(key, e.state.FindOwned(key.Start())))
	})
}

func (r BucketRestorer) proposeStep(restore *index.BucketRestore, step index.RestoreStep) *Proposal {
	return r.proposeWrite(restore.Key, func(transaction kv.Transaction, e *entry, scope index.Scope) error {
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
