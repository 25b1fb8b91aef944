package cell

import (
	"github.com/vokara/cellindex/internal/base/concurrent"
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

// waitForFence submits call again once the fence of its key has ended.
func (l *Leader) waitForFence(call *Call) {
	l.waitWhile(call, func(state *ownership.State) bool { return isPartitionFenced(state, call.getPosition()) })
}

// activateFor reports whether call proves the handoff of an incoming move. If
// so, it activates the span and submits call again afterwards.
func (l *Leader) activateFor(call *Call) bool {
	move, found := l.applied.Load().FindIncoming(call.getPosition())
	if !found || ownership.CheckProof(move, call.HandoffProof) != nil {
		return false
	}
	l.Transitions.Activate(move, call.HandoffProof)
	l.waitWhile(call, func(state *ownership.State) bool { return state.CheckIncoming(move) == nil })
	return true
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
		l.cell.Submit(calls...)
		if err := concurrent.WaitForClose(l.term, changed); err != nil {
			return
		}
	}
}

func (l *Leader) replaceWaitingCalls(replacement waitingCalls) (calls []*Call, changed <-chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	calls, l.waiting = l.waiting.calls, replacement
	return calls, l.changed
}
