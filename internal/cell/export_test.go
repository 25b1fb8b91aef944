package cell

import (
	"context"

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

// HasWritesBeforeBulkCommand reports whether the entry of a command that may ingest tables has a write before it.
func (l *Leader) HasWritesBeforeBulkCommand(ctx context.Context) (hasWrites bool, _ error) {
	err := l.proposeBulk(func(transaction *storage.Transaction, _ *entry) error {
		hasWrites = len(transaction.GetEffects()) > 0
		return nil
	}).Wait(ctx)
	return hasWrites, err
}
