# A restored region never served a disputed copy

**Found by** the rerun of [a recovered source that deleted its copy](recovered-source-drops-copy.md).

**Symptom.** The restored region had the copy, but never served it.

**Cause.** The source disputed the span with a destination whose backup ended before the move.

**Fix.** A region restore now recovers the peer of every dispute too.

**Test.** `TestRegionIsRestoredFromTheDisputedCopyOfARecoveredSource`.
