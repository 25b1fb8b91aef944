package cell

import (
	"fmt"
)

// FirstIncarnation is that of a cell which has never been recovered, restored or recreated.
const FirstIncarnation = 1

// CheckCanHandOff fails while the backup store lacks a fact that a bucket restore in another cell would need.
func (l *Leader) CheckCanHandOff() error {
	if !l.Retention.isBackupEnabled() {
		return nil
	}
	newError := func(fact string) error {
		return fmt.Errorf("the backup of %v has not recorded %s yet: %s",
			l.cell.config.ID, fact, l.Retention.describeBackupWait())
	}
	if holds, err := l.Retention.ReadPendingHolds(); err != nil {
		return err
	} else if len(holds) > 0 {
		return newError("a bucket restore")
	}
	incarnation := l.getReplica().Descriptor().Incarnation
	if incarnation == FirstIncarnation {
		return nil
	}
	view := l.cell.config.Store.NewView()
	defer view.Close()
	stored, err := ReadBackupWriters(view)
	// A leader stores the start of its incarnation before it becomes a writer.
	if err == nil && (len(stored.Writers) == 0 || stored.Writers[len(stored.Writers)-1].Incarnation != incarnation) {
		return newError("its recovery")
	}
	return err
}
