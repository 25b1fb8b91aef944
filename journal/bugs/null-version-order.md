# The order of a null version depended on the order of the calls

**Found** by independent testers of replication. With the lines of an export, oldest first, `PutVersion` stored `null` below
an older version. A copy accepted an older version that its original refused, which blocked the cutback. A standby that was
still unversioned refused a key's older versions for good. And, as known before, a copy that applied the feed kept the
newer `null` version after a restore.

**Cause.** A `null` version whose time implies its write ID is stored in slot 0, below every other entry. `PutVersion`
guessed from `newer_version_count` whether format version 1 had left one there out of order, and refused lower write IDs.

**Fix.** An older version moves that entry to the slot of its write ID. The guess is gone: the line of such a version and
that of an ordinary one whose successors have not arrived are identical, so only the caller can tell, by `is_oldest`. The
replicator sees it in the export. A restore that lowers a write ID records a `DELETE` before the `PUT`.

Refusing the older version in the copy too would have needed a mark on every copied `null` version, and would have kept the
unversioned standby's refusal.

**That fix caused two bugs,** which an independent tester of it found. A change of the feed has no position, so such a version
became current in the standby. And the previous release's replicator, which relies on the guess, got the same result. A
standby now answers `is_order_assumed`, after which the replicator compares the key, and rejects the request that used to be
guessed. See `TestFeedKeepsANullVersionOfFormatVersion1TheOldest` and
`TestStandbyGuessesNoOrderOfANullVersionWithNewerVersions`.

**Cost.** A program that copies such versions of format version 1 must set the field.

**Tests.** `TestNullVersionIsOrderedByItsWriteIDInAnyOrderOfCalls`, `TestIndexMatchesModel`,
`TestVersionBelowANullVersionFromBeforeVersioningIsOlderInBothRegions` and
`TestCopyThatAppliesEachChangeFollowsARestoreOfTheNullVersion`.
