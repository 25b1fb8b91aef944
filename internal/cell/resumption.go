package cell

import (
	"time"

	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/cell/ownership"
)

// resumeSpans calls ownership.State.ResumeSpans. A node before protocol version 4 would
// never deliver the garbage that follows such a jump, so its cell makes none.
func (e *entry) resumeSpans(previous, next *ownership.State) *ownership.State {
	if !e.supportsProtocolV4 {
		return next
	}
	return next.ResumeSpans(previous, e.time, e.wallTime)
}

// finishRecovery resumes all spans of a new incarnation, which answers no call as a leader until then.
func (l *Leader) finishRecovery() error {
	if !l.isRecovering.Load() {
		return nil
	}
	err := l.proposeEntry(func(transaction kv.Transaction, e *entry) error {
		transaction.Delete(recoveryKey)
		return e.setState(transaction, e.resumeSpans(ownership.NewState(e.state.Cell), e.state))
	}).Wait(l.term)
	l.isRecovering.Store(err != nil)
	return err
}

// computeMinIdentifier returns a floor above the IDs of lost writes. No bucket sustains a write
// per microsecond, and a resumption puts span time decades above the wall clock.
func computeMinIdentifier(wallTime time.Time, spanTime time.Duration) uint64 {
	return uint64(max(wallTime.UnixMicro(), spanTime.Microseconds(), 0))
}
