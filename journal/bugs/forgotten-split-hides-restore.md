# A recovery to before a split hid that a partition lacked a restore

**Found** by the developer who fixed [lost-share-of-restore](lost-share-of-restore.md), and left as a known issue.

**Symptom.** `cell recover --from` used a replica that had missed a split and a `bucket restore`. The upper partition had the replica's state and the lower one the
restored state, and `status` reported nothing.

**Cause.** The upper rows had no record of their own. The record from before the split, which says which restores they have had, starts at the lower keys. The repair did
not read it, and the end of the dispute deleted it.

**Fix.** The partition inherits that record's progress: its last restore and its revision. The repair reads it if the record still exists. Otherwise the entry that deleted
it has left the progress in a record with empty bounds. The existing rule then reopens the restore.

| Option | Verdict |
|---|---|
| Reopen the last restore in every partition without a record | A false report advises an operator to undo all writes since an old restore |
| Date the rows by span time | Those of two partitions can differ by the region's age |
| Date them by wall time | A wrong clock would hide the mix, or report a false one |
| Keep the old record until the repair | Scans would find a record in a span that the cell does not own |
| **Inherit the progress** | Chosen. No format changes, because such a record's `finishedRestore` was unused |

**Cost.** One scan of the bucket's records per repair, and per dispute that ends inside a bucket.

**Tests.** `TestPartitionFromBeforeItsSplitReopensOnlyARestoreThatItLacks` has both orders of repair and deletion, and each order of copy, split and restore.
`TestRecoveryThatForgetsASplitAndARestoreReportsThatRestore` has a whole region, in which the repair comes first.
