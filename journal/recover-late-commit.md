# Span time and IDs after a recovery

**Found by** an independent tester of garbage and retries. [The design of recovery](cell-recovery.md) had accepted the reuse of IDs.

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

**Limits.** A first recovery needs no correct clock. A later one needs the clock to be right within half the time since the previous one:
nothing else survives the loss of every replica. A cell makes no jump before protocol version 4.

**Cost.** A mutation with a deadline from before a recovery can no longer commit after it. For one restore window after a recovery,
`ResolveLocation` can answer `PENDING` for longer than necessary.

**Tests.** `TestDeadlineStaysPassedAfterRecoveryFromAnOlderState`, `TestDeadlineStaysPassedWhenASpanReturnsToItsSource`,
`TestRecoveryReusesNoVersionIDAlthoughTheClockHasGoneBack`. `TestSecondRecoveryWithAClockErrorAboveHalfTheInterval` is an expected failure.

**An open regression.** An independent tester of the fix found `import-refused-after-recovery`. An import compares write IDs from the wall clock
with the IDs of delivered garbage, which are now decades ahead, so every version looks old. Converting them by the current span time would accept
freed locations after a second jump. The bucket needs to record the wall time of its last delivered garbage.
