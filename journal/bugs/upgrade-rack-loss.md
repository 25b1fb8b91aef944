# An upgraded replica was taken for a copy

An independent tester of recoveries cut the power while one rack was stopped for its upgrade. That rack started on the new release, a second
on the previous one, and the third and the control cell stayed down. 0 of 4 cells served after 100 s.

## Cause

The [check for copied files](copied-files.md) took a manifest without a storage ID for a copy, and no earlier release records one. Each upgraded
replica therefore waited for the silent rack. An absent ID also marked a [cell that the stored map lacks](repeated-voter-creation.md).

## Fix

That second meaning has its own value. A replica without an ID records the ID of its present files once the witnesses have accepted its
directory, and before it exchanges a message. It still counts as a copy if `log/synced` was modified before it was created.

Recording the ID when the node opens was rejected. The log mark of such a replica is imported only while the ID is absent, so a power loss
before the first write of the marks would have made the replica suspect.

## Cost

A copy that preserves no file times, of a directory that never ran the new release, has only the checks of the previous release at its first
start: witnesses, log marks and reachable peers. No record of its original files exists.

## Tests

`TestUpgradedReplicaRestartsWithoutOneRackAndRecordsItsStorageID` and `TestPreservedModificationTimeRevealsACopy`.
