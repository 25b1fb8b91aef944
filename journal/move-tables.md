# Moving a span as tables

> **Superseded in part:** sending tables through the log, by [table-shipping](table-shipping.md).

## Problem

On busy 4-core machines a move copied 60,000 to 90,000 objects/s, against a target of 420,000, and raised the p99 of the
destination's other buckets 4.5 to 7 times. Every replica put every key through its memtable, a flush and compactions:
6 to 8 µs and about 580 bytes per object. At the target that is three cores and 230 MiB/s per replica, more than the disk writes.

Roofline: a table has about 80 bytes per object. Writing it to the log and to the store takes 65 MiB/s at the target.
Scanning, hashing and encoding take 1.5 µs per object (profile), and are needed once, on the source.

## Designs

| Option | Verdict |
|---|---|
| Files shipped to each replica outside the log | Not built. It saves 80 bytes per object, but a replica that is down or being replaced lacks the file, so it needs frozen membership |
| Chunks stored as ordinary values, joined at the end | Not built. Durability and snapshots would be free, but the store would flush three times a second, and Apply would write and sync whole tables |
| One small table per log entry | Approximated by tables of 2 MiB before compression: 28.0 s against 20.7 s, one run each. It leaves 4,000 tables per 50 million objects |
| **Chunks in the log, assembled in a staged file** | Kept. Entry size and table size are independent |

Each trap of ingestion without a write-ahead log has a rule and a test:

- A flush can persist an applied index in the middle of a table. Staged files are synced before Pebble creates any table.
- An ingestion can survive a crash that loses earlier writes. Flushing before each table would stall Apply, so the file is
  kept for two flushes and a replay ingests it again. Only a scrub's digest could see the early table, and it sets a barrier.
- An ingestion is ordered before the Pebble batch of its Apply. A canceled move's range deletion in the same batch would
  delete the next move's table, so such an entry begins a new Apply.
- A snapshot in the middle of a table includes the staged bytes.
- The row cache may hold a table's keys as absent.

The source hashes keys as it exports them. The destination's read-back is kept (about 0.4 µs per object), because it is the
only end-to-end check. Each range is now verified directly after its copy, so no journaled write is covered by a digest;
before, those in the last 262,000 keys were. The digest test therefore injects its wrong values into a table.
That lost too much: a test that corrupted journaled writes saw its move finish. A copy of up to 262,144 keys, which the old
digests covered as a whole, therefore ends with a digest of the whole span again.

Larger copies then had no check of their journaled writes. The options for one:

| Option | Verdict |
|---|---|
| A digest of the whole span at any size | Rejected: a second scan of both copies |
| A checksum of the batches, as sent and as received | Rejected: it reads neither store, so it misses a wrong import |
| A running sum over all values, updated by each write | Rejected: the destination would read the old value of each blind write while it evaluates |
| **Each round lists the keys in its journal, and both leaders hash their stored values** | Kept: one point read per written key on each side |

The source deletes its journal only through the verified sequence, so a new attempt checks what the previous one had only sent. The round
under the fence is verified too, before the handoff. A write that the journal itself lacks is still found only in a small copy.

## Results

6 million objects, the whole region and its generators on 4 cores of a shared machine, 2,000 calls/s on the bucket and 1,500
on its neighbors. The kernel has no netem, so a 10 ms sleep before each log sync stands in for the network. Exploratory, three
alternating runs. The newer build also has unrelated storage changes. CPU and bytes are those above the background load.

| | Keys through the memtable | Tables |
|---|---|---|
| Move | 51.7 to 56.4 s | 15.6 to 16.1 s |
| Destination leader, per object | 7.5 to 8.2 µs | 1.9 to 2.0 µs |
| Destination follower | 6.1 to 7.1 µs | 0.8 to 1.0 µs |
| Written per replica | 549 to 663 B | 205 to 213 B |
| Neighbors' p99: before; during | 29 to 33; 75 to 109 ms | 27 to 29; 55 to 59 ms |
| Fence to handoff | 60 to 86 ms | 48 to 56 ms |

`BenchmarkMoveUnderLoad` with 3 million objects on an idle 32-core machine, three alternating runs. The range between the
commits also has changes to the write path.

| Commit | Move | Longest write | Neighbors' p99: before; during |
|---|---|---|---|
| fe21ac5 | 10.1, 10.4, 12.4 s | 24 to 58 ms | 3.4 to 5.1; 21, 25, 109 ms |
| c98ec2c | 4.8, 4.8, 5.1 s | 14 to 17 ms | 2.7 to 3.8; 7.1, 7.6, 10.8 ms |

Each change by itself, in single runs of the first setup. Compare only within a row: the load differed, and the last five rows
ran on tmpfs.

| Change | Move | Neighbors' p99 during it |
|---|---|---|
| Tables, with 16 batches in flight for 4 | 65.8 to 25.3 s | 91 to 97 ms |
| Log segments recycled while busy, and so not filled with zeros (with the log's direct I/O) | 23.6 to 20.7 s; 256 to 196 B | 122 to 89 ms |
| Scan and encoding on two goroutines; no digest for retry results | 16.6 to 13.3 s | 66 to 70 ms |
| Batches proposed at once, at 8 in flight | 17.0 to 14.5 s | 42 to 40 ms |
| Entries of up to 4 MiB (not kept) | 13.3 to 13.0 s | 70 to 59 ms |
| 6, 8, **12**, 16 batches in flight | 17.3, 14.5, 13.8, 13.1 s | 39, 40, 46, 64 ms |
| 32 for 16 batches in flight, before the two goroutines | 18.6 to 18.4 s | 99 to 81 ms |

The last row disproved the guess that the window was the limit. A trace showed one goroutine of the source running or runnable
for 80% of the time.

No setting meets the goal of 1.5 times the p99. The log that neighbors wait for still carries the chunks.

## The window on a slow network

On `dense`, 50 million objects took 151 s. Loopback does not show why, so an uncommitted patch delayed each connection between
nodes by 7 to 21 ms per round trip. 6 million objects under 20,000 calls/s then took 17 s, about the same rate. The delay was
chosen to match that rate, so the match is no evidence. The two leaders had 2 and 3 cores, and the four followers shared 4.

In a trace with a mean delay of 8 ms, the sender waited for its window for 1.8 of 3 s. Scanning and encoding took a third of a core each. One window
of 12 batches covered both the hop between the cells and the commit, and each digest emptied it. Ingestion, another suspect, mostly took 2 to 10 ms per table.

Exploratory, on a shared machine. The neighbors' p99 before the move was 40 to 43 ms.

| Variant | Runs | Move | Neighbors' p99 during it |
|---|---|---|---|
| One window of 12 | 3 | 17.1 to 18.4 s | 45 to 47 ms |
| 48 batches in flight, of which the destination proposes **8** (kept) | 3 | 12.9 to 13.6 s | 46 to 47 ms |
| … 10 | 3 | 12.3 to 12.6 s | 46 to 48 ms |
| … 12; 24 | 1 | 11.3; 9.3 s | 50; 85 ms |
| … 10, and scans that yield to calls | 3 | 11.8 s | 46 to 48 ms |
| … 12, and scans on threads with a lower priority | 1 | 11.1 s | 48 ms |
| … 12, at least 2.2 ms apart | 3 | 11.6 to 12.3 s | 45 to 48 ms |

All but the first row also let chunks pass a waiting digest. By itself that gained nothing: 12.0 s against 12.0 and 12.5 s at a delay of 8 ms.

Spacing the proposals is a rate limit. Without the delay, on an idle machine, it cut the p99 from 22–28 ms to 8–12 ms, and took
14.4 to 14.9 s instead of 7.6 to 8.9 s. `--rate-limit` already offers that trade. Yielding did not lower the p99.

The result on an idle 32-core machine, three alternating runs. The newer build also verifies journaled writes.

| | 0e8ea52 | 10 proposals (37b933c) |
|---|---|---|
| With the delay: move | 16.6, 15.5, 15.8 s | 10.0, 10.5, 11.3 s |
| Neighbors' p99 during it, after 41 to 44 ms | 48, 42, 43 ms | 47, 49, 56 ms |
| Fence to handoff | 69, 98, 69 ms | 76, 87, 83 ms |
| `BenchmarkMoveUnderLoad`, 3 million objects: move | 7.4, 4.8, 4.8 s | 4.3, 4.6, 5.6 s |
| Neighbors' p99 before | 5.3, 3.2, 2.8 ms | 3.3, 3.1, 3.2 ms |
| Neighbors' p99 during it | 31.5, 8.5, 7.0 ms | 7.6, 11.0, 20.5 ms |

With the delay, the p99 that rose is the source's. Its leader had the 2 cores in these runs, and used 1.6 to 1.7 of them instead of 1.3 to 1.5.
So the comparison was repeated with 8 proposals. The bucket then fell in the other cell, whose leader had 3 cores, so the two tables do not isolate the count.

| | 0e8ea52 | 8 proposals (kept) |
|---|---|---|
| With the delay: move | 17.9, 16.6, 15.5 s | 11.0, 12.5, 12.0 s |
| Neighbors' p99 during it, after 40 to 42 ms | 65, 44, 44 ms | 43, 45, 44 ms |
| Fence to handoff | 69, 89, 79 ms | 91, 79, 84 ms |
| `BenchmarkMoveUnderLoad`: move | 7.4, 4.8, 4.6 s | 4.8, 4.6, 4.3 s |
| Neighbors' p99 before | 4.5, 3.0, 2.8 ms | 3.5, 3.0, 3.0 ms |
| Neighbors' p99 during it | 40.2, 8.1, 8.0 ms | 7.7, 10.6, 7.9 ms |

In both tables the older build's first run, its worst, directly followed the build and the preload. The change has not run on `dense`.

## What the simulation found

- Opening a store used its state after failing to load it.
- Pebble retries the statistics of a damaged table in a busy loop, and reports that only as a background error. The
  simulation hung when it corrupted a table's metadata. The store now fails as corrupt.

Skipping the digest request for a range without keys kept the journal from being trimmed: 11,999 entries in a slow move, against 140 without the skip.
A review found that, and the skip was removed. The move times were measured with it.
