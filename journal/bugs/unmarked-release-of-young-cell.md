# A young cell delivered garbage that no mark recorded

**Found by** an independent tester of the operator's tools (`young-cell-unmarked-release`, `brief-resume-unmarked-release`).

**Symptom.** A bucket with older garbage moved into a cell that was younger than the restore window, which delivered that garbage. If the
older cells were removed, or the garbage was resumed only between two uploads, a copy was then promoted without a flag and referenced 10 freed
locations.

**Cause.** The start of such a cell's window is a negative cell time. Its marks recorded 0 for "nothing released", and the leader took that 0
for a permission up to cell time 0.

**Fix.** A leader delivers only what its last stored mark has released. A mark that was written while the garbage was paused, or without a
snapshot, releases nothing. Every other mark raises its wall time to the start of the window, whatever the cell's age.

That also covers a span that arrives during a pause. The earlier rule applied a mark's cell time to it, which can be a later wall time for
that span if the cell has been down.

A negative cell time in the mark's name was rejected: 0 would still have had two meanings, and the previous release reads these names.

**Cost.** After `garbage resume`, and after the snapshot that closes a gap, all garbage waits for the next upload, and not only the newer. A
resumed cell uploads within 0.5 s, whatever its upload interval.

**Tests.** `TestDeliveryOfAYoungCellOutdatesACopy`, `TestResumedCellDeliversOnlyAfterItsNextMark`.
