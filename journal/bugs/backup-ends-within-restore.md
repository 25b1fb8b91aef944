# A backup that ends within a bucket restore

**Found by** the developers, by reading the code, and reproduced in the simulator.

**Symptom.** After `init --from-backup`, the bucket had a mix of two states. Nothing reported it, and the repeated restore was refused, because
the new region has no backup of that time. `cell restore` was not affected: its new incarnation stores the hold, as after a recovery.

**Cause.** The backup ended within [an unfinished restore](half-restored-bucket.md).

**Fix.** Staging lists the unfinished restores. `init` names each with its command, exits with 1, and marks it in the bucket. The cell finishes a
marked restore from the source's backup, and writes nothing there.

| Option | Decision |
|---|---|
| Restore the cell to a state before the first step | Rejected: it loses the later writes of other buckets |
| Finish the restore within `init` | Rejected: it lengthens the outage, and would overwrite the keys of an abandoned restore |
| Recognize the source's restore by its time | Rejected: a running source has the same times as its copy |
| Trust the source's file in `restores/` instead of its marks | Rejected: a read-only store keeps the file after a later restore has superseded it |

**Limits.** The restore is refused once the source is retired or has released garbage from after its time: the lost end of the source can have
superseded it and freed its locations. [`status` reports the bucket](unreported-half-restored-bucket.md). After a failover, the command must be repeated.

**Cost.** Staging reads every bucket record. One key per inherited restore.

**Tests.** `TestRestoredRegionNamesAndFinishesAnUnfinishedBucketRestore`, `TestInheritedRestoreIsRefusedOnceItsSourceIsRetired`,
`TestRestoredCellReportsAndFinishesAnUnfinishedBucketRestore`.
