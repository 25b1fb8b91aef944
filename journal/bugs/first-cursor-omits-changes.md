# A feed omitted changes in the ranges that its first page had not reached

**Cases:** `first-cursor-omits-changes`, `followed-cursor-omits-changes`. **Found by** an independent tester of the change feed. About half of the readers of a
split bucket that were stopped until a change expired continued without `CHANGES_LOST`.

**Cause.** Such a range had the zero position, which means "from the oldest change", and was exempt from the check for losses however late it was read.

**Fix.** Every first read asks each cell for its time, as `start_at_end` does. A range that is not reached keeps that start time. It is read from the oldest change,
and has a loss once a floor or a recovery has passed the start time. A page of a span also raises such a range at least to that time. It used to raise it to the
position of another bucket, below a floor of its own, and then reported a loss that was none.

| Option | Decision |
|---|---|
| A new format of segment | Nodes and routers of the previous release would refuse it during an upgrade |
| **Kept:** the start time in the field of the history ID, which the zero position does not use | They pass it on unchanged |
| Start without a cell that is down, and report any later floor there | Every feed that is older than its retention would fail |
| `start_at_end` alone as the first call | It fails for a deleted bucket, whose changes are still readable. Hence `allow_missing_feed` |

**Earlier cursors.** One that has a zero position does not say when its reader started. It gets `CHANGES_LOST` if any change of that range has ever been deleted, or
its cell recovered, and otherwise continues. Taking the time of another range was rejected: that of a cell which was down is behind. All other cursors are unchanged.

**Cost.** A reader's first page takes a second round trip, and fails while a cell of its keys is down. An idle `bucket changes --follow` stores its cursor every 10 s.

**Tests.** `TestFirstCursorReportsTheLossOfALaterChangeInEachPartition`, `TestFirstPageNeedsEveryCellButNoExistingBucket`,
`TestFirstPageOfASpanLosesNothingToAnEarlierFloorOfALaterBucket` and `TestRecoveryEndsACursorThatHasNotReachedItsKeys` failed before.
