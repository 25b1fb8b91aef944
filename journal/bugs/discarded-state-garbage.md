# A restore to a discarded state referenced freed locations

**Found by** an independent tester of backups (`restore-freed-after-recover`).

**Symptom.** Objects were deleted and brought back by `bucket restore`. A recovery lost that restore. The recovered cell delivered the locations,
and a second restore, to a time after the first, referenced them.

**Cause.** The restore window protects a state from garbage that is recorded after it. A discarded state can instead reference a location whose
only surviving record is older.

**Fix.** A span delivers nothing, and resolves no location as unreferenced, until the window has passed the span time at which a recovery resumed
it. Refusing the restore was rejected, because it is the way to get back what the recovery lost.

**A wrong first version** stored the time in the cell's settings, so a bucket that moved within the window left the hold behind
(`discarded-state-after-move`). The resume time is in the span's record, which moves with it. It is also set where a dispute revives an old copy
in a cell that was not recovered, which a time in the move's messages would have missed.

**Cost.** The garbage of a recovered span is delayed by up to one window. **Tests:** `TestGarbageIsWithheldWhileADiscardedStateIsRestorable`,
`TestHoldOfARecoveredSpanFollowsItsMove`.
