package replica

// machineWorker schedules the tasks that use the StateMachine or write to the store, and
// runs them on a goroutine of its own.
type machineWorker struct {
	executor  *executor
	local     *localState
	role      *role
	lock      *machineLock
	term      *machineTerm
	committed *applyQueue
	applier   *applier
	proposer  *proposer

	wake chan struct{}
}

func (w *machineWorker) runWorker() error {
	for w.executor.waitForSignal(w.wake) {
		if err := w.runTasks(); err != nil {
			return err
		}
	}
	return nil
}

// runTasks runs tasks until none is left. It ends with an evaluation if one is possible.
func (w *machineWorker) runTasks() error {
	for {
		var task func() error
		var batch *evaluation
		w.executor.runEvent(func() { task, batch = w.takeWorkLocked() })
		if batch != nil {
			w.proposer.evaluateBatch(batch)
		}
		if task == nil {
			return nil
		}
		if err := task(); err != nil {
			return err
		}
	}
}

// takeWorkLocked ends the previous task. It begins a task, an evaluation or neither.
func (w *machineWorker) takeWorkLocked() (task func() error, batch *evaluation) {
	if w.lock.state == machineInTask {
		w.lock.endTask()
	}
	if w.lock.state != machineIdle {
		return nil, nil
	}
	task = w.takeTaskLocked()
	if task == nil {
		return nil, w.proposer.tryBeginEvaluationLocked()
	}
	w.lock.beginTask(w.local.tickCount)
	return task, nil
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
	}
	return nil
}

// wakeIfNeededLocked signals the worker if its task can resume, or if new work can begin.
func (w *machineWorker) wakeIfNeededLocked() {
	if w.lock.state == machineResumable || (w.lock.allowsEvaluation() && w.hasWorkLocked()) {
		sendSignal(w.wake)
	}
}

func (w *machineWorker) hasWorkLocked() bool {
	return w.isTermOverLocked() || w.canApplyLocked() || w.proposer.canEvaluateLocked()
}

func (w *machineWorker) isTermOverLocked() bool { return w.term.lead != nil && w.term.lead.ended }

func (w *machineWorker) canApplyLocked() bool {
	return w.committed.due || (w.role.leading != nil && len(w.committed.entries) > 0)
}
