# The backup of a drill restored freed locations

**Found by** an independent tester of recoveries (`drill-backup-freed`).

**Symptom.** A region that was restored for a drill wrote its own backup. Its source kept running and freed locations. `backup verify` and
`init --from-backup` accepted the drill's backup, whose objects referenced them.

**Cause.** `CheckSources` asked only whether a source was retired.

**Fix.** A restored region records the time of its copy, and `CheckSources` compares it with the released times in the source's marks. A copy that
an earlier release made has no such time, and needs `--accept-freed-locations` once its source has any mark.

The first version took an empty listing for "nothing released". An independent tester of the fixes passed it by deleting the source's backup
(`drill-source-deleted`). Each cell of the source's map now needs a mark, as `TestSourceWithoutMarksMayHaveFreedLocations` shows.

**Still open.** `garbage resume --confirm` promotes such a copy without this check.

**Cost.** One listing per cell of each source. **Test:** `TestBackupOfADrillIsRefusedOnceItsSourceHasFreedLocations`.
