# An outage of a disabled backup's store hid the next backup

**Found by** an independent tester of backups (`outage-hides-successor`, later part of `unknown-backup`).

**Symptom.** One side of a partition disabled the backup, and enabled another while the first store was absent. That side was lost, and the other recovered.
A restore from the second backup served a freed location, in 2 of 2 runs.

**Cause.** `retireDisabledBackup` ignores a failure of the store, because a disabled backup may have been deleted. Nothing repeats the write.

**Fix and cost.** The command reads the record back. Without it, the new backup is [provisional](provisional-backup.md) while a node is silent.

**Test.** `TestOutageOfADisabledBackupMakesItsSuccessorProvisional`.
