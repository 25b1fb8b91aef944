# A merge ended cursors that had missed nothing

**Cases:** `merge-expires-current-cursor`, which an independent tester of the change feed **found**, and `merge-ends-feed-cursors`, a limit of the
[first design](../change-feed.md). Each gave `CHANGES_LOST`, so that the reader had to export the bucket again.

**Causes.** A cursor's position in an idle partition can precede the other partition's last change. After a merge, the expiry of that change raised the floor of all
keys. Separately, a merge of two histories starts a third, which no earlier cursor has.

**Fix.** A merge keeps its boundary among the floors, with its time. The deletion of an earlier change raises only the floor of that change's keys. Each floor also
lists the histories that merges have ended for its keys, which count only while the partition has the history of the last merge, so a recovery still ends every
cursor. The first deletion of a change from after the merge removes all this from the record, because no earlier cursor has passed that change.

| Option | Decision |
|---|---|
| Keep the boundaries without the time | A bucket that was merged once would write them with every batch for good |
| Keep one side's history ID | Deadlines and `ResolveLocation` need a new one |
| A row for each boundary | Not built. It would remove the limit below, for a new kind of record in every split, merge, move and repair |

**What remains.** The record holds 8 ranges, and 8 histories for each. Beyond that, ranges are joined, equal ones first, and a reader that has not read since before those
merges can get `CHANGES_LOST` without a loss. None misses a change.

**Cost.** The new fields need protocol version 6. For one retention period after a merge, the record has each boundary and about 35 bytes more. A trim looks up one more key.

**Tests.** `TestExpiryAfterAMergeEndsNoCursorThatHasPassedTheChange`, `TestCursorSurvivesMergesOfHistoriesButNoRecovery`,
`TestReaderOfASpanSurvivesTheMergeOfHistoriesWithoutAFeed` and `TestCursorSurvivesTheMergeOfARecoveredPartition` failed before.

A [later fix](many-merges.md) has moved long lists of ranges to a row.
