# A table of a move stops the destination's writes on slow disks

**Case:** `move-on-slow-disks`.

**Found by** the developers, in failures of `TestSlowAndPausedRegion`; see [moves-on-slow-disks](../moves-on-slow-disks.md).

**Symptom.** Syncs begin to take 1 s on every disk while a table is on its way. Writes to the destination's other buckets then take 4.8 to 6.2 s.

## Causes and fixes

The ingestion was thought to be the one cause. A trace of the leader's evaluations and applies showed it to take 2.3 s, of which two syncs, and showed the others.

| Cause | Fix |
|---|---|
| No command was evaluated from the proposal of a table until its ingestion had ended | A mutation reads no key of an incoming span, so it does not wait for a move's table. Every other command still does, an activation above all |
| A tick at the head of the queue then held those mutations back | They overtake the commands that wait |
| The staging skipped followers that reported a stalled disk, which all do at 1 s per sync. The entry then blocked the log for the 2.3 s of their fetch | The staging ends only once a majority has the table |
| Earlier entries were applied in one task with the table, and completed after its ingestion | A table begins a task |
| An ingestion of over 2 s counts as a stalled disk | An entry with a table has 2 s more |
| Up to 4 MiB, an overlapping memtable was flushed inside the apply, which is three more syncs | The staging flushes it at any size |

The first and the fifth alone left 39 of 40 runs too slow. With the second, the third and the last, only some starts of the slowdown still failed, by the fourth cause.
The last two were found by reading, and were not tested separately.

**Not built:** an ingestion outside the apply, which would make the replicas' stores differ at one index, and an ingestion without syncs, which needs a change of Pebble.

**Cost.** A disk that hangs during an ingestion is detected after 4 s instead of 2, unless its log stalls too.

**What remains.** If the leader's disk slows down first, the leadership moves. If the successor's disk then slows down during that transfer, the term's first commit
comes on top, and writes took 5.3 to 8.3 s. That happened when each disk became slow after 30 to 60 operations of its own. The known issue now covers only this,
with the expected failure `TestKnownIssueTableDelaysANewLeaderOnSlowDisks`.

**Test.** `TestWritesMeetTheirTimeoutWhenAllDisksSlowDownDuringATable` has the former expected failure, and ten moments at which all disks slow down together.
With 41 such moments, 5 of 5 runs passed.
