# Shipping tables outside the log

## Problem

[Moves](move-tables.md) sent their tables through the destination's log. Each replica wrote every byte twice, and other buckets' writes
queued behind the chunks. A follower that restarted for 3 s during a 1 GB copy fell behind the retained log and needed a whole snapshot,
so the next failure stopped the cell's writes for 10 s. Imports and rebuilds needed to copy tables too.

## Where a missing file is handled

Shipping files had been rejected because a replica that is down lacks them, which seemed to require frozen membership. That was wrong.

| Option | Verdict |
|---|---|
| Stage on every member, and freeze membership until the entry commits | Not built. One dead follower would block every import, and its own repair |
| Stage on a majority; a replica that lacks the file fetches it when it applies the entry | Not built. A membership change between staging and commit breaks the majority. A replay and `cell recover` would need other nodes |
| A replica that lacks the file takes a snapshot | Not built. It is the failure that started this work |
| **A follower does not append the entry until it has the file** | Kept. Raft's own rule then covers the file, in joint configurations too. Staging ahead of the entry is only an optimization |

Details that took a second attempt:

- A follower that shortens an append to nothing must not answer it. Raft takes the answer for progress and sends everything again.
- A log is truncated in whole segments, so a restart brings back entries whose files are gone. The leader sends a snapshot instead.
- A leader applies committed entries before its own sync. An ingestion is durable by itself, so a crash could keep a table and lose its entry.
  Entries with tables now wait for the sync.
- A cell takes writes while a minority of its disks is full. Tables would use up that disk's reserve within seconds, so any full voter refuses them.

## Copying

The receiver pulls, so its only state is a partial file. Pebble's live tables have no checksum of the whole file, so each chunk carries the
checksum of the prefix, which also verifies a resumed file.

Received pages stay in the page cache. At most 1 MiB of a file is dirty, and clean pages that were written once are the first that Linux
reclaims. Dropping them was not tried: the first reads after a cutover would all go to the disk.

## Degraded destinations

The destination ends the stream whenever a voter is down or behind, and the source retries. Checking only before the handoff was rejected: a follower
that returned after a long copy would need minutes to restore the cell's redundancy. The price is that no move reaches a cell until it is repaired.

The case of the problem, once on six local nodes with 12 million objects (970 MiB) on a loaded machine: the follower caught up without a snapshot,
a PUT sent right after the leader was killed took 0.5 s, and the move succeeded after 18.5 s.

## Results

`BenchmarkMoveUnderLoad` on a 32-core AMD EPYC virtual machine: six nodes with 4 cores each, one shared disk, loopback, TLS. The bucket serves
20,000 calls/s and the other buckets 2,000. Three alternating runs with 3 million objects, during which the host was contended. The newer
commit also has other changes, and preloads by import.

| | Chunks in the log (56b16da) | Shipped tables (d4c4417) |
|---|---|---|
| Move | 7.9, 6.7, 6.1 s | 4.1, 4.4, 4.1 s |
| Other buckets' p99 before | 6.7, 7.0, 3.9 ms | 5.8, 8.5, 5.1 ms |
| Other buckets' p99 during | 50.5, 25.1, 14.1 ms | 11.1, 12.2, 8.9 ms |
| Ratio, with a goal of 1.5 | 7.5, 3.6, 3.6 | 1.9, 1.4, 1.8 |
| Slowest call | 48, 20, 21 ms | 37, 30, 28 ms |

One run with 50 million objects (66deedf) took 51.5 s. Its slowest call took 56 ms, and its longest write 17 ms. The other buckets' p99 went
from 12.5 to 14.9 ms, but that baseline is twice the usual one, so the ratio proves little. What remains was not isolated: the
candidates are the disk that all six nodes share, and the syncs of each ingestion, during which a replica applies nothing.
