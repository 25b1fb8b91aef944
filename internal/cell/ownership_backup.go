package cell

// isOwnershipBackupPending reports whether the backup is enabled, and lacks an applied change of ownership.
func (r *Retention) isOwnershipBackupPending() bool {
	return r.isBackupEnabled() && int64(r.getBackupProgress().CellTime) < r.ownershipChangeTime.Load()
}
