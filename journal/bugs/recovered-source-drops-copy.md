# A recovered source deleted the only copy in any backup

**Cases:** `recovered-source-drops-copy`, `source-restore-drops-only-copy`.

**Found by** independent testers of backups and of recoveries.

**Symptom.** A move waited for its destination's failing backup. After `cell restore` or `cell recover` of the source,
no backup ended with the bucket. The loss of the destination then lost objects from before the backup was enabled.

**Cause.** A recovery turns the move into a dispute, and only the end of a move waited for the destination's backup.

**Fix.** Before a dispute deletes a copy, the cell asks its peer to confirm that the peer's backup has its ownership.
Moves and disputes share that wait. The destination serves the bucket meanwhile. Relying on the source's archive was no
option: it is on disks that the loss of a region takes too.

[A second bug](region-restore-disputed-copy.md) showed in the rerun.

**Cost.** The dispute stays open while the peer's backup is stalled, and neither cell starts a move until then. A peer
of an earlier release answers without waiting.

**Test.** `TestRecoveredSourceKeepsItsCopyUntilTheBackupOfTheDestinationHasOne`.
