# An import accepted the freed locations of a lost bucket

> **Superseded** by [unverified-imports](../unverified-imports.md).

**Found by** the developers, as a limit of [an earlier fix](import-freed-after-recovery.md).

**Symptom.** After `cell recreate`, an import of an older export succeeded, although the lost bucket had since freed its locations. The same
held after a recovery from a state that preceded the bucket, and for a bucket that was deleted and created again after a recovery.

**Cause.** The span's time of loss applied only to a bucket that had survived it, and only `--accept-freed-locations` set that time. The
argument was that the file could as well be from another region. That shows that the cell cannot know the answer, not that it may accept.

**Fix.** The time applies to every bucket of the span. Each recovery, restore, recreation and span repair that leaves a span `empty` or
`outdated` sets it, and so does `init --from-backup` for a lost cell. Earlier versions with a location then need `--confirm-bytes-exist`.

| Option | Decision |
|---|---|
| Refuse only the names of lost buckets | Rejected: nothing lists them after `cell recreate` |
| Refuse only versions with a `writeId` | Rejected: the lost bucket can have been imported from another system's file |
| Let the time expire | Rejected: an export does not |

**Cost.** In such a span, every import of versions from before the loss needs the flag, for good. That includes another system's file, the
output of `cell export-archive`, and a span that a repair has returned to a complete copy.

## What no fix can cover

This is part of `unverifiable-import`; [location-evidence](location-evidence.md#what-no-cell-can-detect) has the other parts.

| Case | Run with the same state and file, in which the import must succeed |
|---|---|
| The previous release has recovered, restored or recreated the cell. It stores no time of loss in the span | The span has since moved to a cell that was never recovered, and the first cell was removed. A region that never lost anything can reach the same state by moves. To refuse there is to refuse every file from before the upgrade, in every region |

The incarnation of a cell shows an earlier recovery only until its spans move, and not whether it lost a delivery.

**Tests.** `TestImportRefusesEarlierVersionsAfterACellIsRecreated`, `TestImportRefusesAFreedLocationOfALostBucket`,
`TestLostSpanRecordsADeliveryLoss`, `TestKnownIssueImportAcceptsAFreedLocationAfterAnUnmarkedRecovery`.
