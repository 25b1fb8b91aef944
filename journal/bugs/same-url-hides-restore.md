# Two enable times of one URL hid an unfinished restore

**Found by** an independent tester of backups.

**Symptom.** Both sides of a partition enabled the same first URL, and an outage interrupted a bucket restore on the earlier side. The region was then `HEALTHY`
with under 5,000 of 100,000 objects, in 2 of 2 runs.

**Cause.** The merge takes the later enable time, so the hold was too early to count. The [scan](store-stall-hides-restore.md) ran only if the settings listed a
replaced backup. This merge lists none, and neither does a change of the URL through the previous release.

**Fix.** The scan runs in every cell that has retention settings. Recording a replaced backup in the merge was rejected, because it misses the previous release.

**Cost.** Such a cell makes one paced scan of its bucket records per term, and at most one per 30 s while moves run or settings change. The report can be absent
for 30 s after the merge.

**Test.** `TestCellReportsARestoreThatPrecedesTheEnableTimeOfAnotherPartition` failed without the fix. On real processes, `status` now reports
`restore_unfinished`. The change through the previous release was not run.
