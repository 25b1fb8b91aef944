package cell

import (
	"context"
	"errors"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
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
	proposeEntry  proposeFunc
	newWriteScope func(routing.Key, *ownership.Record) index.Scope
}

// PlanBucketRestore counts the changes of RestoreBucket.
func (r BucketRestorer) PlanBucketRestore(
	ctx context.Context, restore *index.BucketRestore,
) (*cellindexv1.BucketRestorePlan, error) {
	return r.scanRestoreChanges(restore, func(index.VersionChange) error { return ctx.Err() })
}

// RestoreBucket applies restore in many log entries. If it fails with the reason WRONG_CELL
// or UNAVAILABLE, a repetition on the bucket's current leader completes it.
func (r BucketRestorer) RestoreBucket(
	ctx context.Context, restore *index.BucketRestore,
) (*cellindexv1.BucketRestorePlan, error) {
	writer := restoreWriter{restorer: r, restore: restore}
	plan, err := r.scanRestoreChanges(restore, func(change index.VersionChange) error {
		return writer.addChange(ctx, change)
	})
	if err != nil {
		return nil, err
	}
	writer.proposeStep()
	plan.Applied = true
	return plan, writer.waitForSteps(ctx, 0)
}

func (r BucketRestorer) scanRestoreChanges(
	restore *index.BucketRestore, visit func(index.VersionChange) error,
) (*cellindexv1.BucketRestorePlan, error) {
	view := r.cell.config.Store.NewBackgroundView()
	defer view.Close()
	state, err := readOwnership(view)
	if err != nil {
		return nil, err
	}
	if state.FindOwned(restore.Key()) == nil {
		return nil, r.cell.newRedirect(state, restore.Key()).Error
	}
	plan := &cellindexv1.BucketRestorePlan{}
	return plan, restore.ScanChanges(view, func(change index.VersionChange) error {
		if change.IsInsertion() {
			plan.RestoredVersionCount++
		}
		if change.IsRemoval {
			plan.RemovedVersionCount++
		}
		return visit(change)
	})
}

// restoreWriter groups changes into steps, of which it keeps a few in flight.
type restoreWriter struct {
	restorer    BucketRestorer
	restore     *index.BucketRestore
	changes     []index.VersionChange
	changesSize int
	pending     []*Proposal
}

func (w *restoreWriter) addChange(ctx context.Context, change index.VersionChange) error {
	w.changes, w.changesSize = append(w.changes, change), w.changesSize+change.Size()
	if len(w.changes) == maxRestoreStepChangeCount || w.changesSize >= maxRestoreStepSize {
		w.proposeStep()
	}
	return w.waitForSteps(ctx, maxPendingRestoreSteps)
}

func (w *restoreWriter) proposeStep() {
	r, key, changes := w.restorer, w.restore.Key(), w.changes
	w.changes, w.changesSize = nil, 0
	w.pending = append(w.pending, r.proposeEntry(func(transaction kv.Transaction, e *entry) error {
		record := e.state.FindOwned(key)
		if record == nil || e.state.IsFenced(routing.SingleKeySpan(key)) {
			return ownership.ErrRefused
		}
		e.buckets.Invalidate(index.Revision(e.sequence))
		return e.evaluator.ApplyRestore(
			e.journal.wrapTransaction(transaction),
			r.newWriteScope(key, record),
			w.restore,
			changes,
		)
	}))
}

func (w *restoreWriter) waitForSteps(ctx context.Context, maxPendingCount int) error {
	for ; len(w.pending) > maxPendingCount; w.pending = w.pending[1:] {
		err := w.pending[0].Wait(ctx)
		if errors.Is(err, ownership.ErrRefused) {
			return cellindexv1.NewError(cellindexv1.Error_WRONG_CELL, errFenced.Message)
		}
		if rejection, isRejected := errors.AsType[*cellindexv1.Error](err); isRejected {
			return rejection
		}
		if err != nil {
			return cellindexv1.NewError(cellindexv1.Error_UNAVAILABLE, err.Error())
		}
	}
	return nil
}
