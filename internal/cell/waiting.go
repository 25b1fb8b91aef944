package cell

import (
	"slices"

	"github.com/vokara/cellindex/internal/base/concurrent"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// waitingCalls holds the calls that wait for a change of ownership. Holding them
// here, instead of refusing them, adds no client backoff to the pause of a move.
// The node's admission control bounds their number.
type waitingCalls struct {
	calls []*Call
	// isClosed is set when nothing will submit the calls again.
	isClosed bool
}

// waitForFence submits call again once the fence of its key has ended, or its removal is proposed.
func (l *Leader) waitForFence(call *Call) {
	l.waitWhile(call, func(state *ownership.State) bool {
		return l.unfence.Load() == nil && isPartitionFenced(state, call.getPosition())
	})
}

// proposeUnfence submits the waiting calls behind its proposal, so that they do not wait for one more commit.
func (l *Leader) proposeUnfence(evaluate func(kv.Transaction, *entry) error) *Proposal {
	proposal := l.newProposal(evaluate)
	l.unfence.Store(proposal)
	l.getReplica().Propose((*proposalCommand)(proposal))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.notifyLocked()
	return proposal
}

func (l *Leader) waitWhile(call *Call, isBlocked func(*ownership.State) bool) {
	call.Completer.SuspendCall()
	l.mutex.Lock()
	isClosed := l.waiting.isClosed
	if !isClosed {
		l.waiting.calls = append(l.waiting.calls, call)
		if !isBlocked(l.applied.Load()) {
			l.notifyLocked()
		}
	}
	l.mutex.Unlock()
	if isClosed {
		l.cell.failAsFollower([]*Call{call})
	}
}

// runWaitingCalls submits the waiting calls after each change of ownership, and
// fails them at the end of the term.
func (l *Leader) runWaitingCalls() {
	defer func() {
		calls, _ := l.replaceWaitingCalls(waitingCalls{isClosed: true})
		l.cell.failAsFollower(calls)
	}()
	for {
		calls, changed := l.replaceWaitingCalls(waitingCalls{})
		l.cell.Submit(slices.DeleteFunc(calls, l.redirectIfHandedOff)...)
		if err := concurrent.WaitForClose(l.term, changed); err != nil {
			return
		}
	}
}

// redirectIfHandedOff saves a fenced mutation another commit. Its first one has shown that it was not executed.
func (l *Leader) redirectIfHandedOff(call *Call) bool {
	state := l.applied.Load()
	if call.result.Error != errFenced || state.FindOwned(call.getPosition()) != nil {
		return false
	}
	call.result = l.cell.newRedirect(state, call.getPosition())
	call.complete()
	return true
}

func (l *Leader) replaceWaitingCalls(replacement waitingCalls) (calls []*Call, changed <-chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	calls, l.waiting = l.waiting.calls, replacement
	return calls, l.changed
}

// refuseWithoutCommit completes a mutation that the applied state refuses, which saves it a commit during a cutover.
func (l *Leader) refuseWithoutCommit(call *Call) bool {
	state := l.applied.Load()
	if len(state.Outgoing) == 0 || state.FindProof(call.getPosition()) == nil ||
		state.FindOwned(call.getPosition()) != nil {
		return l.refuseOtherClock(state, call) || l.Partitions.refuseIfStalled(call)
	}
	call.result = l.cell.newRedirect(state, call.getPosition())
	call.complete()
	return true
}
