package replica

import (
	"fmt"
	"time"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/storage"
)

// machineTerm is the leader-only state of the StateMachine. The tasks of the machineWorker
// access it. Others may read lead under executor.mu while no task runs.
type machineTerm struct {
	store        *storage.Store
	stateMachine StateMachine
	timer        *stallTimer

	// lead is the leadership for which BeginTerm was called and EndTerm was not.
	lead *leadership
	// overlay holds the effects that lead has evaluated and not yet applied.
	overlay *storage.Overlay
}

// beginTerm ends any earlier term. The store must include an entry of the term of lead.
func (t *machineTerm) beginTerm(lead *leadership, reportProgress func()) error {
	t.endTerm()
	view := t.store.NewView()
	defer view.Close()
	if err := t.stateMachine.BeginTerm(&termReader{view, reportProgress, time.Now()}); err != nil {
		return fmt.Errorf("begin term %d: %w", lead.term, err)
	}
	t.lead, t.overlay = lead, t.store.NewOverlay()
	t.overlay.SetProgressHandler(maxWholeEntrySize, func() { t.timer.extendTask(0) })
	return nil
}

func (t *machineTerm) endTerm() {
	if t.lead != nil {
		t.lead, t.overlay = nil, nil
		t.stateMachine.EndTerm()
	}
}

// evaluateCommands returns the effects of the first count commands.
func (t *machineTerm) evaluateCommands(commands []Command) (effects kv.Batch, count int, err error) {
	transaction := t.overlay.Begin()
	defer transaction.Discard()
	startTime := time.Now()
	for ; count < len(commands) && (count == 0 || t.canExtendEntry(transaction, startTime)); count++ {
		prefetchGroupAt(EvaluateStep, commands, count, transaction)
		if err := commands[count].Evaluate(transaction); err != nil {
			return nil, 0, fmt.Errorf("evaluate command: %w", err)
		}
	}
	if function, ok := commands[0].(*functionCommand); ok {
		if size := transaction.Size(); size > maxFunctionEffectsSize {
			function.rejection = fmt.Errorf("effects have %d bytes, expected at most %d", size, maxFunctionEffectsSize)
		}
		if function.rejection != nil {
			return nil, count, nil
		}
	}
	if err := t.stateMachine.FinishBatch(transaction); err != nil {
		return nil, 0, fmt.Errorf("finish batch of %d commands: %w", count, err)
	}
	return transaction.Commit(), count, nil
}

// canExtendEntry reports whether the entry whose evaluation began at startTime takes a further command.
func (t *machineTerm) canExtendEntry(transaction *storage.Transaction, startTime time.Time) bool {
	return !transaction.HasTables() && transaction.Size()+t.stateMachine.DeferredSize() < maxBatchSize &&
		time.Since(startTime) < maxBatchDuration
}

func readStore(store *storage.Store, read func(kv.Reader) error) error {
	view := store.NewView()
	defer view.Close()
	return read(view)
}
