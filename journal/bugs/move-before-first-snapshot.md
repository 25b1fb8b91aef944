# A move into a cell whose backup had no snapshot

**Found by** `TestBucketRestoresAreExactUnderRandomFaults`, in 2 of about 150 runs of seed 3.

**Symptom.** A cell was added during an outage of the backup store, and a bucket moved into it. `bucket restore` to a time inside the
window failed with "its backup has no snapshot", and later, for good, with "the backup of cell-003 starts at".

**Cause.** A move waited for the destination's backup only after the handoff. The states between the handoff and the destination's first
snapshot were in no backup.

**Fix.** While the backup is enabled, a destination lets the copy begin only once its leader knows a restorable state of its backup.

A check in the control cell was rejected: it has only reports, which can be stale. Waiting in the restore cannot help, because no later
snapshot has the earlier states.

**Cost.** A move waits for the destination's first snapshot, and for the first upload of a new leader. It is canceled after 10 minutes
without progress. The source serves the span meanwhile.

**Test.** `TestBucketStaysRestorableDuringAMoveToACellWithoutASnapshot`.
