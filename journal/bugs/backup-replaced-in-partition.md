# A backup that the other side of a partition replaced was not retired

**Symptom and cause.** If both sides of a partition named a URL, the later prevailed in [the merge](retention-merge.md) and the other backup was not retired, so it could restore
freed locations (`backup-replaced-in-partition`, found by the developers). The settings now list the backups that commands have retired. A merge
that replaces any other adds it with its URL, which withholds all garbage until the control cell has marked that store.

| Option | Decision |
|---|---|
| Change the URL only if every cell answers | Rejected: `backup disable` must work while a cell is lost |
| Each cell checks the store that it leaves | Rejected: it cannot tell a missed backup from an abandoned one, and a clone would retire its original's |

A region that is destroyed before the partition ends never has both commands in one place, so neither backup knows of the other
([unknown-backup](unknown-backup.md)).
`TestBackupThatAnotherPartitionReplacesIsRetiredBeforeItsGarbageIsReleased` and
`TestGarbageOfAReplacedBackupIsWithheldUntilItsLostStoreIsAbandoned` cover the fix.

**A retired backup was listed again.** An independent tester of that fix found this regression (`stale-settings-withhold-garbage`). A cell missed
a `backup disable` of the previous release, and returned after any command of this one. The merge checked only whether the latest update records
retirements, so it listed the deleted store and withheld all garbage. The revisions now keep the last update through an earlier release, and only
a backup that was named after it is listed. Checking the last change of the URL instead would fail after a later `backup enable`. A backup that an
update through an earlier release has missed stays unretired, as in that release: its settings are the same as if it had retired that backup.
`TestMergeDoesNotListABackupThatAnEarlierReleaseHasReplaced` covers the fix, which adds one field to the revisions.
