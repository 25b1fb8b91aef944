# A promotion by the previous release blocked `backup enable` in the source

**Found by** an independent tester of the fixes to backups. It was a regression of [an earlier fix](unknown-backup.md).

**Symptom.** The `backup enable` that `status` asked for was refused, and named the live backup of the promoted copy as one to abandon.

**Cause.** The previous release does not name the retiring region, so the copy's URL counted as a successor in the source.

**Fix.** A change of the URL has its enable time as revision, and a promotion has a later one. Such a record without a region counts
only if its store has a backup of this region, which covers a change whose revision was raised above a slow clock.

| Rejected | Reason |
|---|---|
| Ignore each record without a region | A change of the URL by the previous release would stay unretired |
| Decide only by the store | Every unmounted store would pass for that of a copy |

**Cost.** One listing per such record. A change by the previous release with a raised revision is missed while its directory is absent, as is that of a
copy on other machines. Any other failed read [blocks the update](unreadable-ambiguous-successor.md).

**Tests.** `TestPromotionByThePreviousReleaseDoesNotBlockAnUpdate`, `TestAbandonedStoreDoesNotHideAnotherSuccessor`.
