# An outdated copy without the time of its span

**Case:** J15.

**Found by** [the design of recovery](../cell-recovery.md), which accepted it.

**Symptom.** A recovery made the copy of an incoming move the owner. If the bucket had moved before, its garbage was delivered too early or
too late, by the difference between the ages of two cells.

**Cause.** Only the handoff proof held the span's time offset, and the recovered replica never got it.

**Fix.** Each batch of a move carries the source's records of the span. The destination stores them in its receipt, converted to its own
cell time, and a recovery uses them.

**Cost.** About 50 bytes per batch for each part of the span.

**Test.** `TestOutdatedCopyKeepsTheGracePeriodsOfItsSpan`.

**A second path.** An independent tester of the fix recreated the source of a move, and got garbage after 5.8 s of 40
(`recreate-shortens-grace`). The destination took the time from the source's new record. It now uses its receipt there too, as
`TestRevokedCopyKeepsItsTimeIfTheSourceWasRecreated` shows.
