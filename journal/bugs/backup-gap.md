# An outage of the store left a gap in the backup

**Cases:** `backup-gap`, J10.

**Found by** the developers, who had listed it as a limit.

## A gap after 10 minutes

A review of the limit below found that the argument for `backup-gap` covers a bound on size, but not the bound on time.
A cell released its log after 10 minutes without the store, however small it was, and the next flush left a gap. That
bound existed only for the ingested tables, which the size of the log omits. The cell now measures those, and keeps its
log for as long as they have at most 256 MiB. Drains still proceed after 10 minutes. It costs up to that much disk per
replica during an outage. Test: `TestLongStoreOutageLeavesNoGapWhileTheLogIsSmall`.

## What no fix can cover

A gap remains once the retained log is full.
The entries must be kept on a bounded disk, refused, or dropped. No call may wait for the store, so they are dropped at
some size. When every replica that has them is lost, they exist nowhere. A restore to such a time is refused.

**Test.** `TestGapIsReportedAndClosedByASnapshot` has the expected failure.
