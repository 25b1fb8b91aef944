package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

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
	// task is runTask, bound once.
	task func()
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
	if w.isBusy || !w.hasWorkLocked() || !w.executor.isRunning() {
		return
	}
	w.isBusy = true
	w.timer.restartLocked(0)
	if w.task == nil {
		w.task = func() { w.executor.runWork(w.runTask) }
	}
	w.executor.workers.Add(1)
	if w.isUrgentLocked() {
		w.executor.loop.Post(w.task)
	} else {
		w.executor.loop.PostDeferred(w.task)
	}
}

// isUrgentLocked is false if reads may overtake the next task: a leader's large batch, or an apply that no read needs.
func (w *machineWorker) isUrgentLocked() bool {
	if lead := w.role.leading; lead != nil {
		return w.committed.size < minApplySliceSize && len(lead.proposals.queued) < minPipelinedCommandCount
	}
	return w.committed.isAwaited
}

// runTask chooses its work only now, so that it covers whatever has arrived since it was posted.
//
// A leader with a backlog continues for the loop's time slice, as reads do. With one step per turn, its
// write rate would fall with the number of other tasks. See journal/rebuild-near-capacity.md.
func (w *machineWorker) runTask() error {
	startTime := time.Now()
	for isContinuing := true; isContinuing; {
		var work machineWork
		w.executor.runEvent(func() { work = w.takeWorkLocked() })
		if err := w.runStep(work); err != nil {
			return err
		}
		isContinuing = false // A stopped replica runs no event.
		w.executor.runEvent(func() {
			isContinuing = w.hasWriteBacklogLocked() && time.Since(startTime) < w.executor.loop.GetTimeSlice()
			w.isBusy = isContinuing
			w.timer.restartLocked(0)
		})
	}
	return nil
}

func (w *machineWorker) hasWriteBacklogLocked() bool {
	return w.proposer.canEvaluateLocked() && len(w.role.leading.proposals.queued) >= minDeepPipelineCommandCount
}

func (w *machineWorker) runStep(work machineWork) error {
	switch {
	case work.endsTerm:
		w.term.endTerm()
	case work.lead != nil:
		w.proposer.evaluateBatch(work.lead, work.commands)
	case len(work.entries)+len(work.responses) > 0:
		return w.applier.applyCommitted(work.entries, work.responses)
	}
	return nil
}

// machineWork is the end of a term, the commands that lead evaluates, committed entries, or nothing.
type machineWork struct {
	endsTerm  bool
	lead      *leadership
	commands  []Command
	entries   []*raftpb.Entry
	responses []*raftpb.Message
}

func (w *machineWorker) takeWorkLocked() (work machineWork) {
	switch {
	case w.isTermOverLocked():
		work.endsTerm = true
	case w.canApplyLocked():
		work.entries, work.responses = w.committed.takeEntries()
	case w.proposer.canEvaluateLocked():
		work.lead, work.commands = w.role.leading, w.role.leading.proposals.takeBatch()
	}
	return work
}

func (w *machineWorker) hasWorkLocked() bool {
	return w.isTermOverLocked() || w.canApplyLocked() || w.proposer.canEvaluateLocked()
}

func (w *machineWorker) isTermOverLocked() bool { return w.term.lead != nil && w.term.lead.ended }

func (w *machineWorker) canApplyLocked() bool {
	return w.committed.due || (w.role.leading != nil && len(w.committed.entries) > 0)
}
