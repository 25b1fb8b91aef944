# `backup enable` printed the retirement that it had just ended

**Found by** an independent tester of backups.

**Symptom.** After a promotion by the previous release, the `backup enable` that `status` asked for ended with "the backup is marked as retired", although
`backup verify` passed. Any other retirement of a running backup had the same effect.

**Cause.** The command prints the backup's status, which repeated the control cell's last check. That is up to 3 s old.

**Fix.** `backup status` reads the store before it repeats that problem, and omits it only if the read shows an active backup.

**Cost.** Four listings per status while the problem is reported.

**Test.** `TestRetirementOfARunningBackupIsAProblemUntilItIsEnabledAgain` failed without the fix. With a real promotion by 2a452cb, the message appeared before
the fix and not after it.
