# A removal deleted a log that the backup lacked

**Case:** `cell-remove-drops-backup-tail`.

**Found by** an independent tester of backups.

**Symptom.** `cell remove` during 6 s of failed uploads left a permanent gap, which nothing reported.

**Cause.** A move waits only for its destination's backup, and the removal waited only for the moves.

**Fix.** A leader reports whether its backup lacks a change of its ownership. The removal ends once the backup has the
last handoff, and names the store's error as its obstacle until then. Waiting in each move for the source's backup would
have kept the buckets in a cell that the operator wants to empty.

**Cost.** The empty cell stays until its uploads work, or the backup is disabled.

**Test.** `TestRemovalOfACellWaitsForItsBackup`.
