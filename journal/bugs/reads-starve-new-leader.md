# Reads kept a new leader from serving, and outlived their timeouts

**Cases:** `failover-reads-starve-leader`, `restart-reads-starve-leader`, `restart-expired-reads`.

An independent tester of overloads restarted a cell, or killed its leader, under reads and with slow, cold disks. The cell
acknowledged no write for up to 92 s, and its leadership circled. Nodes executed GETs for over 20 s that had expired after 5.

**Cause.** An elected replica answered reads as a follower while it loaded its retained results. Up to 32 batches took the disk
from that serial scan, which then counted as a stall. The first batches have up to 2,000 calls, and checked no expiry.

**Fix.** An elected replica refuses reads while it loads, also the remaining ones of a running batch, so they go to the other
replicas. A batch reads the clock at every fourth read, and refuses those that have expired.

| Case, on 4 shared cores | Before | After |
|---|---|---|
| `failover-reads-starve-leader`: first write | 32 s, 8 transfers, 107 failed writes (1 run) | 3, 2 and 2 s, no transfer or failed write |
| `restart-reads-starve-leader`: first write | 82 s (1 run, just within the promise) | 4 s (1 run; 5 s without reads) |
| `restart-expired-reads`: longest GET | 22.3 s (1 run) | 5.1 and 5.7 s |

The two changes were measured together.

**Options.** Returning the rest of a slow batch to admission would answer its first reads in time, but counts a call again in the
load and the rate limits. Small first batches would not cover a disk that becomes cold later. Neither was built.

**Cost.** One clock reading per four reads, and one atomic load per read on a follower; no benchmark was run. For the duration of
the load, a cell has one replica fewer for reads.

**Tests.** `TestElectedReplicaAnswersNoReadWhileItLoadsItsState`, `TestBatchExecutesFewReadsAfterTheirTimeout`.

## 25 cells per node

Three nodes had 25 cells each, and disks of 500 reads/s and 50 MiB/s. One cell retained 8 million results, which is about the limit, and all cells shared 4 million more.
All nodes restarted without a page cache under 10,000 calls/s, a fifth of them PUTs. The leaderships circled again, 120 times in one run.

**Cause.** The scan had one read in flight, behind those of all other cells' calls. Under 8 MiB in 2 s counted as a stall, and each successor began anew.

**Fix.** The scan's tables are fetched with up to 64 reads of 256 KiB in flight per node, and each completed read of the scan counts as progress. A disk that is
really slow has [its own rule](slow-read-leader.md). The two changes were measured together.

| Seconds until half, 90% and all cells had written | Before (1 run) | Transfers | After | Transfers |
|---|---|---|---|---|
| The data fits the caches | 6, 8, 25 | 6 | 9, 10, 12 | 0 |
| It exceeds them, so no warm-up runs | 18, 23, 41 | 120 | 9, 13, 13; 9, 16, 18 | 0, 0 |
| The tables are also evicted every 2 s | 30, 43, 69 | 142 | 10, 18, 42; 12, 20, 42; 12, 18, 43 | 0, 0, 3 |
| It exceeds them, without any load | | | 7, 7, 9 | 0 |

The last row is the floor of this setup. The eviction also discards fetched chunks before the scan reaches them, because the fetch does not wait for the scan.

**What remains.** The scan still grows with the retained results. 8 million in each of 25 cells were not measured. A node would have to apply 330,000 writes/s for
10 minutes to retain them, which such a disk cannot. Serving before the scan has ended would need an index of the results on disk.

**Cost.** While a leader with cold tables starts, other disk reads of its node wait behind up to 16 MiB.

**Tests.** `TestFetchRangeOverlapsTheDiskReadsOfAScan`, and `TestSlowStartOfATermCausesNoElectionLoop`, whose scan of small rows now has to need one election
instead of four. A new case with one long read keeps the old limit.
