# An intact backup stalled, or was refused

**Found by** an independent tester of the operator's tools, first in random runs.

| Case | Symptom | Cause | Fix |
|---|---|---|---|
| `backup-stalls-on-released-table` | A backup that was enabled again wrote nothing for 10 minutes | A restarted member had an old entry without its table. The leader took its answer for a failure, and retried | The answer has the code `OutOfRange`, and counts like a truncated log |
| `reenabled-backup-stale-map` | `bucket restore` refused a time that `backup status` showed | The last stored map was from the earlier activation, and named a removed cell | If the log is missing there, the search starts again in the bucket's current cell |
| `canceled-cell-breaks-backup` | `backup verify` failed for good after a canceled `cell add` | A cell with a snapshot that no stored map lists counted as newly added | It does not if the newest map has used its ID, and no running operation names it |

Writing a map in `backup enable` was rejected, because the backup may belong to another copy of the region. The second search is safe, since each
accepts only a state that proves its ownership at that time.

**Limits.** The restore is still refused if the bucket has moved again and its current cell knew nothing of it at that time. The canceled cell's
few files never expire.

**Tests:** `TestBackupStartsAnewIfAMemberHasAnEntryWithoutItsTable`, `TestBucketThatMovedWhileTheBackupWasDisabledIsRestorable`,
`TestCellThatWasRemovedBetweenTwoMapsIsNotRestored`.
