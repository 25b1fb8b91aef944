# A backup that was enabled again stalled on a released table

**Found by** an independent tester of the operator's tools, first in random runs (`backup-stalls-on-released-table`).

**Symptom.** A backup that was enabled again wrote nothing for 10 minutes.

**Cause.** A restarted member had an old entry without its table. The leader took its answer for a failure, and retried.

**Fix.** The answer has the code `OutOfRange`, and counts like a truncated log.

**Test.** `TestBackupStartsAnewIfAMemberHasAnEntryWithoutItsTable`.
