package cell

import (
	"cmp"
	"fmt"
)

// CheckBackupStarted fails while the backup is enabled, and the leader knows of no restorable state in it.
// No restore could reach the writes to a span that the cell took over before its first snapshot.
func (r *Retention) CheckBackupStarted() error {
	if progress := r.getBackupProgress(); r.isBackupEnabled() && progress.CellTime == 0 {
		return fmt.Errorf("the backup of %v has no known restorable state yet: %s",
			r.cell, cmp.Or(progress.Status.Problem, "its upload is pending"))
	}
	return nil
}
