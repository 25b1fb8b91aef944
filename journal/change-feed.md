# The change feed

## Problem

Notifications, replication and live migration need every change of a bucket. A replica that a front end built from replies diverged in 11,612 of
20,000 races, and an outbox bucket cost 3.7 times the CPU of a PUT. The feed had to serve two readers: one of a bucket with 1,000 partitions, and one of
the 7,000 buckets of a cell. Its cursor had to be small, need no server state, and survive failovers, moves, splits and merges.

## Position

| Option | Result |
|---|---|
| The Raft index | Not built. It means nothing after a move, and the log is truncated within seconds |
| The partition's sequence | Not built. Buckets' sequences are unrelated, so a span's cursor would need one number per bucket |
| **Kept:** the span time of the log entry, and an ordinal in it | One number covers all buckets of a span. Moves and merges already never turn it back, and a recovery already changes its history ID |

The one addition is that two entries never have the same time. A view whose last entry has time T then has every change up to T. The ownership must come from
that view too: after a handoff, the source's time covers changes that the destination has yet to make.

**Wrong guess:** that `max(clock, previous + 1)` would do. On a simulated clock the entries then ran ahead of the leader's clock, and a record was a few nanoseconds
short of its grace period. The added nanosecond is now part of that clock.

## Cursor

A cursor maps ranges of keys to positions. It names no partition, so a split leaves one segment over two owners, and a merge two segments under one.
There is no lineage of parent and child shards to read in order.

A page of a span first raises the segments that are behind to the latest, and only then all to the present. Reading each bucket to the present would starve the later
buckets, and serving the oldest segment first would leave up to one segment per bucket. With three changes per page from 20 busy buckets, a cursor keeps at most three segments.

## Storage

| Option | Result |
|---|---|
| One stream per cell | Not built. A move would have to filter it, and a reader of one bucket would scan all |
| One stream per partition, and a second index by time | Not built. It doubles the rows |
| **Kept:** one stream per partition, and the leader's list of the 16,384 last changed buckets | A reader that is further behind scans the bucket records, which have the position of the last change |
| After a split, read the parent's stream first | Not built. A lost cell would delay another's changes |
| **Kept:** the [garbage transfer](partition-records.md#garbage) also moves changes | Readers merge both streams meanwhile. A split rewrites the whole feed through the log |

With 500,000 objects and as many changes (about 50 MB), under 3,000 PUTs/s on three shared cores, a split took 4.6 s instead of 3.1, and a merge 3.9 instead of 3.1 (one run each).
A full feed of 1 GiB would add about 30 s to a split. That is why the default limit is not higher.

- **Parts are read in place,** so a completion or a tagging copies none. Only a collector deletes them, after a later change has removed the version. The cost: relocating
  each of N parts gives N changes of N parts each.
- **A floor per key range** says which cursors have lost changes. One floor per partition would fail a current reader after a merge with a side whose clock is ahead.
- A merge of two histories gives a third, and so ends the cursors of both sides although nothing is lost. Keeping the earlier IDs with the floors was not built.
- The region's default applies at creation. A default that applied to existing buckets would start at another time in each cell, and a move could leave a gap.

## Waiting

A cell holds a call for at most 150 ms, and the client repeats it. A longer wait looks like an outage to the client's session after 200 ms, which then probes other
replicas and polls the map. An idle reader therefore costs seven calls per second and span. A cell of the full region has a write every 25 ms anyway.

## What the tests found

- A deleted bucket's partition answered `NO_SUCH_BUCKET` for a range that also had an unread partition, so a follower with an old map ended two changes early.
- 2,500 waiting readers filled their account's window in a shared client, and its PUTs took 144 ms. At most 256 now wait per cell, and the others poll.
- By reading: the trim started at the lowest floor, and so never deleted changes below a floor that a ninth merge had raised.
- By reading: the cursors of many empty answers counted toward the size of a page, which could then end empty before every cell had answered.
- The model test passed 2,000 cases, and 54 seeds of the simulation had exact replays.
- **A bug outside the feed,** in 2 of 40 seeds of restores across an upgrade: a restore lost one batch of an import. The first proposal at a new protocol version wrote the
  protocol record before its ingestion, and a backup finds only the tables at the start of an entry. The first guesses, the new scan of tables and a move in the log, were
  wrong: printing the keys after each replayed entry showed that one entry had no tables. An ingestion after another write now fails its replica.

## Measurements

`make bench-change-feed`: one cell on three nodes of two pinned cores each, with TLS, on a machine whose other cores were busy. Runs with and without a feed alternate.

| Measure | Three runs | Target |
|---|---|---|
| Node CPU per PUT at 1,000/s, without and with a feed | 717, 747, 713 and 697, 807, 763 µs: 1.07x | 1.15x |
| The same for a million PUTs at the peak, with their flushes and compactions | 33.5, 34.1, 36.0 and 35.8, 39.7, 41.3 µs: **1.16x** | 1.15x |
| From the start of a PUT to its reader, p99 at 1,000/s | 2.0, 2.1, 2.8 ms | 50 ms from the commit |
| Catching up, changes per CPU-second of all nodes | 469,000, 409,000, 413,000 | 300,000 |
| The same per second of one reader, which decodes each page before it asks for the next | 264,000, 228,000, 233,000 | |

- The peak misses its target by less than the spread of its runs. It was not profiled. A change repeats the key and the version in the log, the memtable and the tables.
- A first version alternated loads of 3 s on one region, so each paid for the compactions of the one before. Its ratios at the peak ranged from 0.48 to 1.61, and
  its p99 from the start of a PUT was 370, 36, 3.7 and 3.8 ms (47, 2.0, 1.9 and 2.0 from the reply). The slow rounds are unexplained.
- `BenchmarkReadChanges` takes 1.2 to 1.3 µs per change from tables to the wire format, of which marshalling is 30%. Encoding in place, as listings do, was not needed.
- With 200 readers that repeat the first page on three shared cores, no call failed, and the slowest PUT of their account took 346 ms.

A bucket without a feed stores the same bytes and makes the same allocations. `BenchmarkCalls` before and after the commit, six alternating runs, as minimum, median and maximum in µs:

| Call | Before | After |
|---|---|---|
| GET | 1.68, 1.78, 1.85 | 1.64, 1.80, 2.03 |
| PUT without garbage | 3.93, 4.07, 4.83 | 3.94, 4.10, 4.32 |
| PUT that releases a location | 4.65, 4.77, 5.18 | 4.49, 4.82, 5.57 |
