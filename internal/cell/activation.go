package cell

import (
	"maps"
	"sync"
	"time"

	"github.com/vokara/cellindex/internal/cell/ownership"
)

// activationTimes holds, by incoming move, the cell time at which a leader first saw the proof of its handoff.
// The span's time continues from there, so its clock is known before the activation is evaluated.
type activationTimes struct {
	mutex  sync.Mutex
	byMove map[ownership.Move]time.Duration
}

// getActivationTime returns the present cell time for an invalid proof.
func (l *Leader) getActivationTime(move ownership.Move, proof []byte) time.Duration {
	times, state := &l.activationTimes, l.applied.Load()
	if ownership.CheckProof(move, proof) != nil {
		return l.readClock()
	}
	times.mutex.Lock()
	defer times.mutex.Unlock()
	if _, isKnown := times.byMove[move]; !isKnown {
		maps.DeleteFunc(times.byMove, func(other ownership.Move, _ time.Duration) bool {
			return state.CheckIncoming(other) != nil
		})
		if times.byMove == nil {
			times.byMove = map[ownership.Move]time.Duration{}
		}
		times.byMove[move] = l.readClock()
	}
	return times.byMove[move]
}

// activateFor activates the span of an incoming move if call proves its handoff. It reports whether it has taken
// the call. A read waits for the activation. A mutation is evaluated behind it, unless its attempt is refused.
func (l *Leader) activateFor(call *Call) bool {
	state := l.applied.Load()
	move, found := state.FindIncoming(call.getPosition())
	if !found || ownership.CheckProof(move, call.HandoffProof) != nil {
		return false
	}
	l.Transitions.Activate(move, call.HandoffProof)
	if !call.Request.IsMutation() {
		l.waitWhile(call, func(state *ownership.State) bool { return state.CheckIncoming(move) == nil })
		return true
	}
	// The retry can then share the commit of the activation. A wrong prediction only causes another refusal.
	view := l.cell.config.Store.NewView()
	defer view.Close()
	receipt, err := readReceipt(view, move)
	if err == nil {
		state, err = state.Activate(move, call.HandoffProof, receipt, l.getActivationTime(move, call.HandoffProof))
	}
	return err == nil && l.refuseOtherClock(state, call)
}
