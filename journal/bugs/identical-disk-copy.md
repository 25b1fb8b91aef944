# A copy of whole disks with the same identifiers, whose original stays stopped

**Cases:** `identical-disk-copy`, J8.

**Found by** the developers, who had listed it as a limit.

**Symptom.** The copy continues its original's backup.

## What no fix can cover

Every input of the copy equals that of the original after a restart, which must continue its backup without an operator.
Host names, addresses and machine IDs do not separate the two: an isolated copy keeps them, and reattached disks change
them. A lease in the store does not either, because a stopped original renews none. Asking an operator after every
restart of a whole cell would leave a region without a backup after each power loss. Once the original runs again, it
records a fork.

**Test.** `TestKnownIssueCopyOfWholeDisksContinuesTheBackupOfAStoppedOriginal` has the expected failure.
