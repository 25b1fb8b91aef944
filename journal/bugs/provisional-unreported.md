# No status named a provisional backup during an upgrade

**Found by** an independent tester of backups.

**Symptom.** The previous release led the control cell, and every node had returned. `status` and `backup status` showed no problem, but `init --from-backup`
refused the backup as provisional, in 3 of 3 runs.

**Cause.** `backup status` read the record only while a node was silent, and otherwise relied on the control leader.

**Fix.** It always reads the record. That costs two listings, and at most 2 s if the store does not answer.

**Open.** `status` takes this problem from the control leader's check, which the previous release lacks (`provisional-during-upgrade`). No fix was tried.
An upgrade of the control nodes ends it.

**Tests.** `TestBackupStatusNamesAProvisionalBackupThatTheControlCellHasNotChecked` failed without the fix.
`TestKnownIssueControlCellOfThePreviousReleaseDoesNotReportAProvisionalBackup` shows the open part.
