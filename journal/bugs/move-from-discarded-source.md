# A discarded majority completed a move

**Found by** the developers, in 1 of 91 seeds of `TestBucketRestoresAreExactAcrossRecoveriesAndLaggingMoves`.

**Symptom.** A source was recovered behind a partition while its move had copied nothing. When the partition ended, the
discarded majority finished that move in 0.1 s, just before it learned of the recovery. The destination then owned the
discarded copy, and the new incarnation its own.

**Cause.** The recovery had revoked the move, but the control cell keeps its ID and epoch for the new incarnation. The
destination accepted it from whichever incarnation came first. The new one now waits until the store has
[its start](restore-from-discarded-side.md), which had widened that race.

**Fix.** A destination refuses each batch from an incarnation below the fence of its source. A handoff needs the
acknowledgement of a batch.

**Limit.** This relies on the fence of the destination's leader. A recovery gives it to most nodes, and the others get it
from their peers.

**Cost.** One map lookup per batch. **Test:** `TestDestinationTakesNoSpanFromADiscardedIncarnation`.
