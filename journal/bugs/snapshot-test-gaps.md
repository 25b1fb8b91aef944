# Two changed snapshot tests left faults uncovered

**Case:** J39.

**Found by** [an independent review of changed fault tests](../promise-check.md).

**Symptom.** `TestSnapshotResumesAfterEachInterruption` no longer covered a disk error in the copy of a table.
`TestSlowSnapshotConvergesUnderWrites` missed an idle timer that is never reset, as it did at 556257d.

**Cause.** In the first, connection resets had replaced `ENOSPC`. The cause of the second is not recorded.

**Fix.** d9c97335 adds a test for each, and does not change the product.

**Tests.** `TestSnapshotResumesAfterEachFailedWriteOfATable`, `TestSnapshotThatProgressesOutlastsTheIdleTimeout`.
