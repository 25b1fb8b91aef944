# Span time and IDs after a recovery

**Cases:** `recover-late-commit`, J14.

**Found by** an independent tester of garbage and retries. [The design of recovery](../cell-recovery.md) had accepted the reuse of IDs.

**Symptoms.**

- A PUT's location was resolved as `UNREFERENCED`, and freed. After `cell recover` from an isolated follower, the same call succeeded.
- With a wall clock that had gone back, new writes could get the version IDs of lost ones.

**Cause.** A new incarnation continued from the survivor's time, which can be any amount behind. So did a span that returned to the
source of its move. IDs relied on the wall clock alone.

**Fix.** A span's time jumps whenever a cell gets it otherwise than by a move: in the first entry of a recovered, recreated or restored cell,
and at the end of a dispute. The target is 50 years plus twice the wall clock's time since 2000, or 30 days ahead if that is not later. IDs
are at least span time in microseconds, and that time moves with the span.

The jump must shorten no delay. Garbage records now store the time without jumps; before, each jump lengthened all later grace periods.
`ResolveLocation` applies the restore window to the time before the jump.

| Option | Verdict |
|---|---|
| Skip 2 minutes, as an activation does | Rejected: the survivor can lag by more |
| Skip a large constant | Rejected: two restores of one backup would share their times |
| Always skip at least 30 days | Rejected: a later return to an older state would then go back even with correct clocks |
| Jump to the wall clock itself | Rejected: a second recovery would tolerate no clock error |

**Cost.** A mutation with a deadline from before a recovery can no longer commit after it. For one restore window after a recovery,
`ResolveLocation` can answer `PENDING` for longer than necessary.

**Tests.** `TestDeadlineStaysPassedAfterRecoveryFromAnOlderState`, `TestDeadlineStaysPassedWhenASpanReturnsToItsSource`,
`TestRecoveryReusesNoVersionIDAlthoughTheClockHasGoneBack`.

The jump caused [a regression in imports](import-refused-after-recovery.md).

## Repeated recoveries with a wrong clock

The developers had listed this limit. Reading the code for it showed two more ways to reuse an ID in a first recovery.

| Cause | Fix | Test |
|---|---|---|
| Two incarnations can pass through the same span times, and IDs followed those alone | IDs of a resumed span are congruent to its incarnation modulo 16. Fences make incarnations unique and consecutive, and a recreated cell takes the next residue | `TestIncarnationsThatRepeatTheSameTimesShareNoID`, `TestRecreatedCellGetsTheNextIdentifierClass` |
| The first jump exceeds every span time, but with a clock near the year 2000 not the lost IDs, which followed the wall clock | IDs of a resumed span are 50 years above its time, and ignore the wall clock | `TestRecoveryReusesNoVersionIDAlthoughTheClockIsDecadesBehind` |
| An unversioned write derived its ID from the wall clock, also after a jump | It stores a sequence if the clock is behind the lowest new ID | `TestUnversionedWriteIDsDoNotDependOnTheClockAfterARecovery` |
| A slow clock could give a target just above the survivor's time | The jump is at least the time that has survived since the previous one. A correct clock gives as much, so a later return to an older state is unaffected | `TestResumptionFromARecentStateNeedsNoCorrectClock` |

These options were compared, and not built.

| Option | Verdict |
|---|---|
| The incarnation in an ID's high bits | A span moves between cells with unrelated incarnations, and that of a recreated cell has 40 bits |
| A fixed skip, counted in the fences | A skip must be known to every cell that the span can reach, and to a restored region, which has no fences. Otherwise time goes back with correct clocks |
| 256 residues | A bucket with over 4,000 writes per second would outrun the clock, which still separates the IDs of different cells |

Span time still went back if a repeated recovery lost most of the time since the previous one and had a wrong clock. The [resume clock](resume-clock.md) narrows that.

If it goes back, an ID can still recur by chance if it is 16 incarnations old, came from another cell with the same residue, or was assigned by an import to
an older version or an upload. It also needs a write of the same bucket in the same 16 µs of span time.

**Cost.** A recovered bucket's IDs run ahead of span time above 62,500 writes per second. Its unversioned objects store 8 more bytes.

## Cells before protocol version 4

Such a cell made no jump, so the first symptom remained during an upgrade. The full jump is unsafe there: a leader of version 3 would date its
garbage decades ahead, and would not apply the restore window to lost writes. The cell now skips the age of its surviving state by the wall
clock, plus the 2 minutes of an activation. Span time then stays near real time, for which such a leader is right. A span that returns to its
source skips the 2 minutes.

**Test.** `TestDeadlineStaysPassedAfterARecoveryBeforeProtocolV4`, `TestLostTimeIsSkippedInDisputedSpans`.

**Cost.** Garbage that a leader of version 3 writes afterwards is delivered later by that skip.

**A recreated cell** has no state to date. `cell recreate` now chooses only nodes of version 4, so the cell makes the full jump. It is refused
until enough data nodes are upgraded, and those cannot return (`TestStateOfThisReleaseIsRestoredOnlyOnUpgradedNodes`).

[An attempt](recovery-during-upgrade.md) to cover slow clocks and leaders of the previous release has failed.
