# An interrupted restore could not finish

**Cases:** `half-restored-bucket`, J13.

**Found by** the developers, and reproduced by an independent tester of recoveries.

**Symptom.** A cell restarted during a restore whose time then left the window. Under 3,000 of 200,000 objects were
back, and the repetition was refused.

**Cause.** Only the memory of one term withheld the garbage, so each attempt had to check the window again.

**Fix.** The first step stores a hold in the bucket, which moves with it, withholds its garbage and keeps
`ResolveLocation` at `PENDING`. A file in `restores/` keeps every cell from expiring the time. A command with the time
of the unfinished restore skips the window. It compares the bucket anew, so it does not need the first step in the
backup. The check for delivered garbage still applies to every step. The control cell reports a hold that delays the
expiry.

**Options.** Skipping the check alone would fail at the first delivery or expiry. A leader that resumes by itself could
overwrite keys hours after the operator gave up.

**A regression.** An independent tester of the fix found that the hold outlived its backup (`restore-hold-never-ends`):
after `backup disable`, another URL or a restore of the region, the bucket never delivered garbage again. A hold now
counts only while the backup of its time is enabled. `TestRestoreThatCannotFinishWithholdsNoGarbage` shows that.

**A store that refuses the file.** The restore proceeded without it, and could then lose its state to the expiry
(`restore-without-hold`). The cell now commits the hold to its own state instead, and writes it once it can. Until then
it expires nothing and hands no span off, so no other cell needs to know. That cannot protect the backup of an earlier
owner, so such a restore is refused before its first step. Refusing every restore was rejected: an operator may well
make the store read-only during an incident.

**Two finds of an independent tester of the operator's tools.** The file outlived `backup disable` and stopped all expiry
(`restore-hold-outlives-backup`); it is now deleted once its time precedes the backup. A recovery from a replica that had
stopped within a restore brought back the bucket's hold without the file, so its garbage was withheld and nothing reported
it (`recovery-revives-restore-hold`). A new incarnation now writes the file of each unfinished restore before its first
snapshot, at the cost of one read per bucket. Doing that before it serves was rejected, because it lengthens the outage.
`TestHoldOfAnInterruptedRestoreEndsWithItsBackup` and `TestRestoreWhoseEndARecoveryHasLostIsReportedAndCanFinish` show them.

**Cost.** One upload per restore, one listing per expiry, and one read per bucket in a page of garbage. An abandoned
restore keeps garbage and backup files until a restore of that bucket finishes.

**Tests.** `TestInterruptedRestoreFinishesLongAfterItsTimeHasLeftTheWindow`,
`TestUnfinishedRestoreWithholdsTheGarbageOfItsBucket`, `TestRestoreThatBeginsOnAFullStoreCanAlwaysFinish`,
`TestFullStoreDelaysOnlyARestoreFromTheBackupOfAnotherCell`.
