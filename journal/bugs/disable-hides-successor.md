# `backup disable` hid the next backup from the other side of a partition

**Found by** an independent tester of the fixes to backups.

**Symptom.** One side ran `backup disable` and `backup enable B`, and was destroyed. The other side freed a location that B referenced, and
`init --from-backup B` accepted it. With `--abandon-store`, a failed store also left the remaining successors unretired.

**Cause.** No record in the first store named B. The loop over the successors returned at its first error.

**Fix.** The settings keep the disabled URL, and the next `backup enable` writes a retirement there, as a direct change does. The loop
continues after an error. Requiring that write was rejected: operators delete a disabled backup. The opposite order
makes the new backup [provisional](provisional-backup.md).

**Cost.** One field in the settings. That command waits up to 10 s for a disabled store that does not answer.

**Tests.** `TestUpdateRetiresTheBackupThatTheOtherSideHasEnabledAfterADisable`, `TestAbandonedStoreDoesNotHideAnotherSuccessor`,
`TestDeletedStoreOfADisabledBackupDoesNotBlockTheNextBackup`.
