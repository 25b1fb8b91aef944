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

The two changes were measured together. The scan still grows with the retained results, and the reads of other cells on the same
disk still compete with it. A restart with 25 cells per node was not measured.

**Options.** Returning the rest of a slow batch to admission would answer its first reads in time, but counts a call again in the
load and the rate limits. Small first batches would not cover a disk that becomes cold later. Neither was built.

**Cost.** One clock reading per four reads, and one atomic load per read on a follower; no benchmark was run. For the duration of
the load, a cell has one replica fewer for reads.

**Tests.** `TestElectedReplicaAnswersNoReadWhileItLoadsItsState`, `TestBatchExecutesFewReadsAfterTheirTimeout`.
