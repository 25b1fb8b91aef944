package replica

import "time"

// machineWorker runs the tasks that use the StateMachine or write to the store on the loop, one at a time.
type machineWorker struct {
	executor  *executor
	role      *role
	term      *machineTerm
	committed *applyQueue
	applier   *applier
	proposer  *proposer
	timer     *stallTimer

	// isBusy is true while a task waits or runs.
	isBusy bool
}

// getStallLocked returns the age of the task if that counts as stalled, and otherwise 0.
func (w *machineWorker) getStallLocked() time.Duration {
	if !w.isBusy {
		return 0
	}
	return w.timer.getStallLocked()
}

// wakeIfNeededLocked posts a task if new work can begin.
func (w *machineWorker) wakeIfNeededLocked() {
	if !w.isBusy && w.executor.isRunning() && w.hasWorkLocked() {
		w.isBusy = true
		w.timer.restartLocked(0)
		w.executor.postTask(w.runTask)
	}
}

// runTask chooses its work only now, so that it covers whatever has arrived since it was posted.
func (w *machineWorker) runTask() error {
	var task func() error
	w.executor.runEvent(func() { task = w.takeTaskLocked() })
	if task != nil {
		if err := task(); err != nil {
			return err
		}
	}
	w.executor.runEvent(func() { w.isBusy = false })
	return nil
}

func (w *machineWorker) takeTaskLocked() func() error {
	switch {
	case w.isTermOverLocked():
		return func() error {
			w.term.endTerm()
			return nil
		}
	case w.canApplyLocked():
		entries, responses := w.committed.takeEntries()
		return func() error { return w.applier.applyCommitted(entries, responses) }
	case w.proposer.canEvaluateLocked():
		lead := w.role.leading
		commands := lead.proposals.takeBatch()
		return func() error {
			w.proposer.evaluateBatch(lead, commands)
			return nil
		}
	}
	return nil
}

func (w *machineWorker) hasWorkLocked() bool {
	return w.isTermOverLocked() || w.canApplyLocked() || w.proposer.canEvaluateLocked()
}

func (w *machineWorker) isTermOverLocked() bool { return w.term.lead != nil && w.term.lead.ended }

func (w *machineWorker) canApplyLocked() bool {
	return w.committed.due || (w.role.leading != nil && len(w.committed.entries) > 0)
}
