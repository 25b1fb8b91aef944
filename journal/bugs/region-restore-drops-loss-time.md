# A region restore during an upgrade lost the time of a recovery

> **Superseded** by [unverified-imports](../unverified-imports.md).

**Found by** the developers, as a limit of [the fence's recovery times](upgrade-drops-loss-time.md), and reproduced on real processes.

**Symptom.** A cell of protocol version 3 was recovered with `--accept-freed-locations`, and then moved a span. The region was restored from its backup, and an import of earlier versions needed no confirmation.

**Cause.** A leader of the previous release had erased the times from the span records. Only the fences had them, and a backup has no fences.

**Fix.** If the backup of any cell ends before protocol version 4, `init --from-backup` marks a delivery loss at the time of the restore in every span.

| Option | Decision |
|---|---|
| Store the fences in the backup | Rejected: the control leader, which writes the region's files, can run the previous release |
| Mark only cells with a later incarnation | Rejected: the span can have moved, and the recovered cell can have been removed |

**Cost.** After such a restore, an import of earlier versions needs `--confirm-bytes-exist`, even if no cell was recovered.

**Test.** `TestRecoveryDuringUpgrade/loss_time_outlasts_a_region_restore`.
