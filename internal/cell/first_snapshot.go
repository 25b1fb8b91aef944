package cell

import "fmt"

// CheckBackupStarted fails while the backup is enabled, and the leader knows of no restorable state in it.
// No restore could reach the writes to a span that the cell took over before its first snapshot.
func (r *Retention) CheckBackupStarted() error {
	if r.isBackupEnabled() && r.getBackupProgress().CellTime == 0 {
		return fmt.Errorf("the backup of %v has no known restorable state yet: %s", r.cell, r.describeBackupWait())
	}
	return nil
}
