# A provisional backup passed a test of retirement

**Found by** an independent tester of backups.

**Symptom.** `TestBackupThatAnotherPartitionReplacesIsRetiredBeforeItsGarbageIsReleased` no longer checked the retirement.

**Cause.** Its backup is also provisional, and the errors for both states wrap `ErrRetired`.

**Fix.** Each of the three tests of the error of `FindFirstRestorableRevision` asserts "has retired its backup". The other tests of `ErrRetired` write no
provisional record. The product is unchanged.

**Test.** That test fails if `retireReplacedBackups` retires nothing.
