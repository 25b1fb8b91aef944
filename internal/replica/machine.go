package replica

import (
	"fmt"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/storage"
)

// machine schedules the tasks that use the StateMachine or write to the store.
type machine struct {
	wake chan struct{}
	// busy is a lock that is held during a task, which began at startTick. The
	// worker goroutine takes it, or a caller of Propose that finds it free.
	busy      bool
	startTick uint64
	// lent is true while the worker has released busy in the middle of a task, and
	// recalled while it waits to take it back. No evaluation starts while recalled.
	lent, recalled bool

	committed applyQueue
	// lastQueuedIndex is the last entry that was added to committed.
	lastQueuedIndex uint64
	// restore is a snapshot that raft has accepted.
	restore *incomingSnapshot

	// term is the leadership for which BeginTerm was called and EndTerm was not.
	// The holder of busy accesses it and overlay; others read it under Replica.mu
	// while busy is false.
	term *leadership
	// overlay holds the effects that term has evaluated and not yet applied.
	overlay *storage.Overlay
}

// runMachine runs tasks until none is left. It ends with an evaluation if one is
// possible, which releases the lock itself.
func (r *Replica) runMachine() error {
	for r.waitForSignal(r.machine.wake) {
		for holding := false; ; holding = true {
			var task func() error
			var batch *evaluation
			r.update(func() {
				if r.machine.busy && !holding {
					return
				}
				if task = r.takeMachineTaskLocked(); task == nil && r.canEvaluateLocked() {
					batch = r.beginEvaluationLocked()
				}
			})
			if batch != nil {
				r.evaluate(batch)
			}
			if task == nil {
				break
			}
			if err := task(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *Replica) hasMachineTaskLocked() bool {
	return r.machine.recalled || r.isMachineTermOverLocked() || r.canApplyLocked() || r.machine.restore != nil || r.canEvaluateLocked()
}

// takeMachineTaskLocked returns the next task with busy set, or nil with busy cleared.
func (r *Replica) takeMachineTaskLocked() func() error {
	m := &r.machine
	m.busy, m.startTick = true, r.tickCount
	switch {
	case r.isMachineTermOverLocked():
		return func() error { r.endMachineTerm(); return nil }
	case r.canApplyLocked():
		committed := m.committed
		m.committed = applyQueue{}
		return func() error { return r.applyCommitted(committed.entries, committed.responses) }
	case m.restore != nil:
		snapshot := m.restore
		m.restore = nil
		return func() error { return r.restoreSnapshot(snapshot) }
	}
	m.busy = false
	return nil
}

// runStoreWrite lets callers of Propose evaluate during write, which takes about
// as long as evaluation. They read the same state before, during and after it,
// because the overlay keeps the written effects until the task continues.
func (r *Replica) runStoreWrite(write func() error) error {
	m := &r.machine
	if m.term == nil {
		return write()
	}
	r.update(func() { m.busy, m.lent = false, true })
	if err := write(); err != nil {
		return err
	}
	for {
		regained := false
		r.update(func() {
			regained = !m.busy
			m.busy, m.lent, m.recalled = true, !regained, !regained
		})
		if regained {
			return nil
		}
		if !r.waitForSignal(m.wake) {
			return r.Err()
		}
	}
}

func (r *Replica) isMachineTermOverLocked() bool {
	return r.machine.term != nil && r.machine.term != r.leading
}

// beginMachineTerm makes lead serve. The store must include an entry of its term.
func (r *Replica) beginMachineTerm(lead *leadership) error {
	if err := r.readStore(r.config.StateMachine.BeginTerm); err != nil {
		return fmt.Errorf("begin term %d: %w", lead.term, err)
	}
	r.machine.term, r.machine.overlay = lead, r.config.Store.NewOverlay()
	r.updateLeadership(lead, func() {
		lead.serving = true
		r.publishTermStateLocked()
	})
	return nil
}

func (r *Replica) endMachineTerm() {
	if r.machine.term != nil {
		r.machine.term, r.machine.overlay = nil, nil
		r.config.StateMachine.EndTerm()
	}
}

func (r *Replica) readStore(read func(kv.Reader) error) error {
	view := r.config.Store.NewView()
	defer view.Close()
	return read(view)
}
