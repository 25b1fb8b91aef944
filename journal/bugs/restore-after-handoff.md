# A restore returned the state at a handoff

**Cases:** `restore-after-handoff`, `restore-after-handoff-gap`.

**Found by** an independent tester of backups.

**Symptom.** With a slow store, or a gap in the destination's backup, `bucket restore` to a time after a move exited 0
with the state at the handoff, and removed later writes.

**Cause.** The source refers to the destination, whose backup ended while the move was incoming, and so referred back.
The restore took that for a time between handoff and activation.

**Fix.** A state is accepted in two cases. Its cell owns the bucket, and the replay has met an entry after the time. Or
it has handed off the same move that the destination still had as incoming before such an entry. A backup that ends
earlier is only a hint for where to look. Refusing at every short backup would have been simpler, but that of a removed
cell is short for good.

**Cost.** Such a time is refused until the destination's backup has it.

**Test.** `TestRestoreIsRefusedUntilTheBackupOfADestinationHasItsTime`.
