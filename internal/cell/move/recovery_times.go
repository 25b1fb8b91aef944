package move

import "github.com/vokara/cellindex/internal/base/concurrent"

// storeRecoveryTimes copies the recovery times of the fences into the span records, until the term ends.
// A backup has only those records.
func (t *term) storeRecoveryTimes() {
	for {
		state, changed := t.leader.Ownership()
		recoveries := t.config.Fences.ListV3Recoveries()
		if state.MergeRecoveryTimes(recoveries) != state {
			_ = t.leader.Transitions.MergeRecoveryTimes(recoveries).Wait(t.ctx) // The next term or change repeats it.
		}
		if err := concurrent.WaitForClose(t.ctx, changed); err != nil {
			return
		}
	}
}
