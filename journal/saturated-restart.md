# Restarting 1,024 cells on one saturated disk

**Problem.** 48 nodes with 3,072 replicas share a disk of 500 writes/s. In 90 s that allows 14.6 writes per replica, and a restart without a limit took 14.5. The method is that of
[slow-disks](slow-disks.md). Every node got SIGKILL under load. From the sixth row on, the sizes in the logs' markers were erased, as by a power loss, which is the slower case.

| Change, cumulative | 128 cells, 62 writes/s, 62 calls/s | 1,024 cells, 500 calls/s |
|---|---|---|
| Before | | 171 served after 121 s, with over 8,000 transfers |
| The rule for transfers, and the new rotation | 68 served after 150 s | |
| Only reads and replays take a slot; the first segment takes one sync less | 119 after 111 s, twice | |
| A replica whose store took 1 s to open waits for the other replays | All after 65 s | 1,005 after 82 s, all after 116 s |
| Candidates keep their votes; the balancer skips slow voters | | 996 after 86 s, all after 103 s |
| The log continues its last segment; pre-votes do not cross | | All after 75, 74 and 93 s |
| The balancer judges by node; two periodic entries per node | | All after 64 and 81 s |

In the run of 93 s, 1,020 cells served after 68 s. The machine's load caused 110 further elections, and the last cells waited for transfers of the balancer.

**Priority.** Two opens per node competed with every cell that already served, whose load is not self-limiting, so the last cells starved. Opening all at once did not suffice:
ext4 admits only so many allocating writes to its journal, while direct overwrites pass. Early replicas therefore wait, but only if their own open shows a saturated disk.
On a fast disk with long replays, the first cells still serve first.

**Fewer syncs.** Pebble takes seven syncs to open, and the log took four to move its last record to a new segment. The log now continues its segment if the disk is known to have that record: by the marker after a kill, and by one
sync and a direct read after a power loss. That cut the time until the elections from 58 to 39 s. Pebble's syncs stay. Hiding its empty write-ahead log would avoid the new manifest, but that rewrite is what makes the old one's unsynced edits durable.

## Idle cells saturated the disk

Once all cells served, every write timed out, also at 100 calls/s. An idle cell logs its time every 4 s, which here is 768 writes/s, and it commits a release limit every 30 s.

| Attempt | Result |
|---|---|
| An interval of eight of the replica's own syncs | The cells fell into step. At 100 calls/s, nearly all writes failed in the last 15 s |
| Sixteen times the node's latest sync | The same bursts, on 128 cells: all cells see a short queue at once |
| Two time entries in flight per node | Bursts remained. They were first taken for the kernel's writeback of the markers, but were the release limits |
| **Two time or limit entries in flight per node** | At 100 calls/s, every cell served after 66 s, and 6 of about 1,200 writes failed from 70 s on |

A cell with a backup logs its time without the limit, because a copy of the cell takes over the backup unless the original uploads within 6 s of its interval. Such a region still needs a disk write per replica every 4 s.

**Open.** At 500 calls/s the writes alone need 375 of the 500 writes/s. Reads succeed, but writes keep timing out, and still commit. A group commit for the cells of a node would remove both limits.
