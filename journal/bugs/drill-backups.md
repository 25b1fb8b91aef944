# The backup of a drill restored freed locations

**Found by** an independent tester of recoveries (`drill-backup-freed`).

**Symptom.** A region that was restored for a drill wrote its own backup. Its source kept running and freed locations. `backup verify` and
`init --from-backup` accepted the drill's backup, whose objects referenced them.

**Cause.** `CheckSources` asked only whether a source was retired.

**Fix.** A restored region records the time of its copy, and `CheckSources` compares it with the released times in the source's marks. A copy that
an earlier release made has no such time, and needs `--accept-freed-locations` once its source has any mark.

The first version took an empty listing for "nothing released". An independent tester of the fixes passed it by deleting the source's backup
(`drill-source-deleted`). Each cell of the source's map now needs a mark, as `TestSourceWithoutMarksMayHaveFreedLocations` shows.

**Promotion.** `garbage resume --confirm` accepted such a copy (`outdated-drill-promoted`), and retired the source's intact backup. It now makes
the same check first. Three cases needed more:

| Case | Decision |
|---|---|
| The command fails after it has retired the source, and is repeated | A retirement names its region, and a paused region ignores its own |
| The source disables its backup, frees locations, and enables it again | No mark records that, so every retirement since the copy counts |
| A window of seconds, and idle cells that end further apart | Without a loss, the copy's time includes what the marks had released then |

**Cost.** One listing per cell of each source. The flag is also needed, although nothing may be freed, if the source's store is lost, its backup
has no marks, or a cell was restored with a loss of more than one window. **Tests:** `TestBackupOfADrillIsRefusedOnceItsSourceHasFreedLocations`,
`TestRetirementOfASourceCountsUnlessItEndedBeforeTheCopyOrIsTheCopysOwn`.

## Regression: a paused source blocked the promotion

**Found by** an independent tester of the fixes (`paused-source-blocks-promotion`). The marks of a paused cell kept advancing, so its copy
counted as outdated after one restore window, although nothing was delivered.

**Fix.** A paused cell keeps the released times of its last mark, which bound everything that it delivered before the pause.

| Case | Decision |
|---|---|
| The incarnation has no recorded release, as after lost marks, an upgrade from layout 1 or a recovery | It advances once, as if it were not paused |
| The cell is younger than the window | It records one window before the pause, because the marks of its spans' earlier owners expire with them |
| Bound every mark by the time of the pause | Rejected: a cell can apply the pause late, and a repeated pause moves that time |

**Cost.** After `garbage resume`, newer garbage waits for the next upload. A recovered cell
[inherits its released time](recovered-source-blocks-promotion.md).
**Tests:** `TestPausedCellRecordsOnlyWhatItMayHaveReleasedEarlier`,
`TestCopyOfAPausedSourceIsOutdatedOnlyByReleasesBeforeThePause`.
