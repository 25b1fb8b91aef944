# The recovery of a paused source blocked the promotion of its copy

**Found by** the developers, as a limit of [an earlier fix](drill-backups.md).

**Symptom.** A cell of a paused source was recovered more than one window after the copy. `garbage resume --confirm` in the copy then needed
`--accept-freed-locations`, although nothing had been delivered.

**Cause.** An incarnation without a mark cannot tell what was released, so it recorded the start of its window even while paused.

**Fix.** A paused incarnation that has uploaded nothing has released nothing. Its first mark takes the latest released time of the earlier
incarnations' marks, and so keeps it after those expire. That requires a recorded release of the last incarnation with files in the store.

Recording no release at all was rejected: the earlier marks expire, and a copy from before the pause would then pass.

That mark first followed the first segment, as every other mark does. A leader that failed between the two left a store that looked as if
marks had been deleted, and the flag was needed again. The inherited mark, with index 0, now precedes the segment.

**Cost.** One more upload per recovery of a paused cell. The flag is still needed if the earlier mark is missing.

**Tests.** `TestRecoveryOfAPausedSourceDoesNotOutdateItsCopy`, `TestOnlyANewIncarnationInheritsARecordedRelease`,
`TestLeaderThatFailsAfterTheFirstSegmentOfARecoveryDoesNotOutdateACopy`.
