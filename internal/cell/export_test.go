package cell

import (
	"context"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/cell/ownership"
	"github.com/vokara/cellindex/internal/storage"
)

// StartRead takes a read as far as loading the ownership. The returned function takes the remaining steps.
func (l *Leader) StartRead(call Call) (finish func() Result) {
	term, state := l.getReplica().TermState(), l.applied.Load()
	return func() Result {
		l.evaluateReads(term, state, []*Call{&call}, foregroundRead)
		return call.result
	}
}

// EncodeOwnership returns the writes that store state, without the time jump of a recovery.
func EncodeOwnership(state *ownership.State) (effects kv.Batch, err error) {
	err = writeMessage(&effects, ownershipKey, state.Proto())
	return effects, err
}

// PlanMigrationStep plans a step for span. The returned function proposes it.
func (l *Leader) PlanMigrationStep(span routing.Span) (propose func() *Proposal, _ error) {
	state := l.applied.Load()
	step, err := l.migrator.planStep(state, span)
	return func() *Proposal { return l.migrator.proposeStep(state, step) }, err
}

// BeginSplit performs only the first step of Split.
func (p *Partitions) BeginSplit(ctx context.Context, boundary routing.Position) error {
	return p.execute(ctx, boundary, func(transaction kv.Transaction, e *entry, scope index.Scope) error {
		_, err := e.evaluator.BeginSplit(transaction, scope, boundary.ObjectKey)
		return err
	})
}

// CountEntries commits an entry, and returns its number.
func (l *Leader) CountEntries(ctx context.Context) (count uint64) {
	_ = l.proposeEntry(func(_ kv.Transaction, e *entry) error {
		count = uint64(e.sequence)
		return nil
	}).Wait(ctx)
	return count
}

// HasWritesBeforeBulkCommand reports whether the entry of a command that may ingest tables has a write before it.
func (l *Leader) HasWritesBeforeBulkCommand(ctx context.Context) (hasWrites bool, _ error) {
	err := l.proposeBulk(func(transaction *storage.Transaction, _ *entry) error {
		hasWrites = len(transaction.GetEffects()) > 0
		return nil
	}).Wait(ctx)
	return hasWrites, err
}

// BlockScans takes the turn of request in the queue of long scans until release is closed.
func (c *Cell) BlockScans(request cellindexv1.RequestBody, release <-chan struct{}) {
	c.scans.tryEnqueue(getScanFlow(request.Envelope()), func() { <-release })
}
