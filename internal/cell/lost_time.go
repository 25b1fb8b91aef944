package cell

import (
	"time"

	"github.com/vokara/cellindex/internal/base/kv"
)

// lostTimeSkipped is the value of recoveryKey after SkipLostTime. Otherwise that is empty.
const lostTimeSkipped = "skipped"

// SkipLostTime appends the jump of a cell before protocol version 4 to effects, which include a result of
// RecoveryEffects. The first leader then adds none. survivor reproduces the OwnershipKeyspaces of the surviving state,
// and backupEnd is the last entry that the backup has of its incarnation, or zero if it has no later one.
//
// A leader of version 3 counts every jump towards the restore window. Span time therefore continues as if the cell
// had run since the later of the two entries: it has lost no later time, and no restorable write looks older than
// it is. SkipLostTime changes nothing if a span can have jumped in the lost entries.
func SkipLostTime(effects *kv.Batch, survivor kv.Batch, backupEnd EntryTime, wallTime time.Time) error {
	values := valueMap{}
	if err := survivor.ApplyTo(values); err != nil {
		return err
	}
	last, err := readHead(values)
	if err != nil {
		return err
	}
	state, err := ParseRecoveredOwnership(*effects)
	if err != nil {
		return err
	}
	progress, isRecovering := values[string(recoveryKey)]
	if last.wallTime.IsZero() || len(state.Disputes) > 0 || (isRecovering && progress != lostTimeSkipped) {
		return nil
	}
	lostTime := wallTime.Sub(last.wallTime)
	if !backupEnd.Wall.IsZero() {
		lostTime = min(lostTime, backupEnd.Cell-last.time+wallTime.Sub(backupEnd.Wall))
	}
	effects.Set(recoveryKey, []byte(lostTimeSkipped))
	return writeMessage(effects, ownershipKey, state.SkipLostTime(last.time, lostTime).Proto())
}

// RequestTimeJump makes the first leader of a new incarnation resume its spans.
func RequestTimeJump(effects *kv.Batch) { effects.Set(recoveryKey, nil) }
