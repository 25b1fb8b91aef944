package replica

import (
	"context"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vokara/cellindex/internal/base/peerpb"
)

// Replica is a running replica. Its methods are safe for concurrent use.
type Replica struct {
	config Config
	id     uint64
	logger *slog.Logger

	// ctx ends when the replica stops or fails. It is canceled only under mu.
	ctx     context.Context
	cancel  context.CancelCauseFunc
	workers sync.WaitGroup
	// proposers is read-locked while Propose uses the store. Stop locks it for good.
	proposers sync.RWMutex
	stopOnce  sync.Once

	// termState and descriptor are immutable values, replaced under mu.
	termState  atomic.Pointer[TermState]
	descriptor atomic.Pointer[peerpb.CellDescriptor]

	// mu guards the fields below. Its holder performs no I/O and runs no callback.
	mu   sync.Mutex
	raft *raft.RawNode
	// hardState and softState mirror raft as of the last Ready.
	hardState     *raftpb.HardState
	softState     raft.SoftState
	log           logView
	writer        logWriter
	machine       machine
	election      election
	following     following
	followerReads followerReads
	lease         lease
	speed         speedMonitor
	// leading is nil unless the replica is the leader.
	leading *leadership
	// addresses holds the address from which each peer last sent a message. It
	// overrides the descriptor, which may be out of date or lack the peer.
	addresses map[uint64]string
	snapshots snapshotReceiver
	tables    tableReplicator
	digest    *digestJob
	tickCount uint64
	counters  peerpb.ReplicaCounters
	outbox    outbox
	// callbacks run when mu is released.
	callbacks []func()
}

// Done is closed when the replica has stopped or failed. It does not imply
// that the log and store are unused: Stop does.
func (r *Replica) Done() <-chan struct{} { return r.ctx.Done() }

// Err returns why Done is closed, or nil while the replica runs.
func (r *Replica) Err() error { return context.Cause(r.ctx) }

// Descriptor returns the last applied descriptor. The caller must not modify it.
func (r *Replica) Descriptor() *peerpb.CellDescriptor { return r.descriptor.Load() }

// Stop fails all pending calls and waits until the replica no longer uses its
// log, store and state machine. It must also be called after a failure.
func (r *Replica) Stop() {
	r.stopOnce.Do(func() {
		r.Fail(ErrStopped)
		r.proposers.Lock()
		r.workers.Wait()
		defer r.ContainPanic()
		r.endMachineTerm()
	})
}

// update runs event under the mutex and processes its consequences. After
// releasing the mutex it sends messages and runs callbacks. It returns false,
// and skips event, if the replica has stopped.
//
// Processing an event on the goroutine that has it saves a goroutine wake-up
// for every message and proposal, which costs more than the processing.
func (r *Replica) update(event func()) (running bool) {
	defer r.ContainPanic()
	r.mu.Lock()
	defer r.unlockAndDispatch()
	if r.ctx.Err() != nil {
		return false
	}
	running = true
	event()
	r.advanceLocked()
	return running
}

func (r *Replica) unlockAndDispatch() {
	var buffer [8]string
	addresses := append(buffer[:0], r.outbox.addresses...)
	r.outbox.addresses = r.outbox.addresses[:0]
	callbacks := r.callbacks
	r.callbacks = nil
	r.mu.Unlock()

	r.flushMessages(addresses)
	for _, callback := range callbacks {
		r.runCallback(callback)
	}
}

func (r *Replica) runCallback(callback func()) {
	defer r.ContainPanic()
	callback()
}

// advanceLocked does all the work that the current state allows.
func (r *Replica) advanceLocked() {
	r.drainReadyLocked()
	if r.leading != nil && r.proposeEvaluatedLocked() {
		r.drainReadyLocked()
	}
	if r.leading != nil {
		r.queueUnsyncedCommitsLocked()
		r.advanceReadsLocked()
	}
	r.advanceFollowerReadsLocked()
	if !r.machine.busy && r.hasMachineTaskLocked() {
		signal(r.machine.wake)
	}
}

func (r *Replica) drainReadyLocked() {
	for r.ctx.Err() == nil && r.raft.HasReady() {
		ready := r.raft.Ready()
		r.observeStateLocked(ready.HardState, ready.SoftState)
		for _, message := range ready.Messages {
			switch message.GetType() {
			case raftpb.MsgStorageAppend:
				r.queueWriteLocked(message, ready.MustSync)
			case raftpb.MsgStorageApply:
				r.queueApplyLocked(message)
			case raftpb.MsgSnap:
				r.startSnapshotLocked(message.GetTo())
			default:
				r.sendRaftLocked(message)
			}
		}
	}
}

// deliverLocked passes on the responses of completed log or apply work.
func (r *Replica) deliverLocked(responses []*raftpb.Message) {
	for _, response := range responses {
		if response.GetTo() == r.id {
			r.stepRaftLocked(response)
		} else {
			r.sendRaftLocked(response)
		}
	}
}

func (r *Replica) stepRaftLocked(message *raftpb.Message) {
	// Step fails only for a response from a replica that is no longer a member.
	_ = r.raft.Step(message)
}

// startWorker runs work on a goroutine that Stop waits for. An error or panic
// stops the replica. After Start has returned, call it only inside update.
func (r *Replica) startWorker(work func() error) {
	r.workers.Go(func() {
		defer r.ContainPanic()
		if err := work(); err != nil {
			r.Fail(err)
		}
	})
}

// ContainPanic turns a panic into a failure of this replica. Defer it
// in any goroutine that works on the replica's behalf.
func (r *Replica) ContainPanic() {
	if value := recover(); value != nil {
		r.logger.Error("replica panicked", "panic", value, "stack", string(debug.Stack()))
		r.Fail(fmt.Errorf("%w: %v", ErrPanic, value))
	}
}

// Fail stops the replica with cause, unless it has stopped already. It does not wait.
func (r *Replica) Fail(cause error) {
	r.mu.Lock()
	defer r.unlockAndDispatch()
	r.failLocked(cause)
}

// failLocked stops the replica. It does not call raft, which may have panicked.
func (r *Replica) failLocked(cause error) {
	if r.ctx.Err() != nil {
		return
	}
	r.cancel(cause)
	r.softState = raft.SoftState{}
	r.endLeadershipLocked()
	r.publishTermStateLocked()
	r.failFollowerReadsLocked()
}

// signal wakes the receiver of a channel with capacity 1.
func signal(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

// waitForSignal reports false if the replica stops before wake is signaled.
func (r *Replica) waitForSignal(wake <-chan struct{}) bool {
	select {
	case <-wake:
		return true
	case <-r.ctx.Done():
		return false
	}
}
