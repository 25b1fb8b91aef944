# `cell restore` returned freed locations from a provisional backup

**Found by** an independent tester of backups.

**Symptom.** Replicas that a recovery had discarded enabled a backup behind a partition, and a second cell spread its settings. The recovered cell was destroyed
before it wrote that backup. `cell restore --confirm` exited 0 and served a delivered location, in 4 of 4 runs.

**Cause.** Only a restore of the region read the [provisional record](provisional-backup.md).

**Fix.** `cell restore` needs `--accept-freed-locations` if the backup is provisional and a later incarnation than the restored one can have served. It reads the
record before the state, because the control cell deletes it once the recovered cell has written a later state. Requiring the flag for every provisional backup
was rejected: the loss of a cell leaves nodes silent, and no recovery can have freed anything then.

**Cost.** Two listings per restore. While a backup is provisional, an interrupted restore that has already fenced the cell also makes the next one need the flag.

**Tests.** `TestCellRestoreFromTheProvisionalBackupOfADiscardedSideNeedsTheFlag` failed without the fix.
`TestCellRestoreFromAProvisionalBackupNeedsNoFlagWithoutARecovery` covers the legal operation. On real processes the restore now exits 3, and 0 if the recovered
cell has written the backup.
