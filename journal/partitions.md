# A bucket over several cells

## Problem

A cell is sized for 100 million records and one leader's CPU, and a bucket could not leave that bound. The rows were already
[ordered by object key](order-by-object-key.md). This entry has the protocol between the parts. [Partition records](partition-records.md)
has the data model: counters, garbage, retry results and the state that all partitions share.

## One rule

**A partition is an owned span clipped to one bucket.** The cell's ownership record is the authority, the partition's own record must
have the same bounds, and the routing map follows the cells' reports. Moves, disputes, backups and restores of cells needed no new case.

| Question | Kept | Rejected, and not built |
|---|---|---|
| The type of a span | The two inclusive routing keys, plus a start key and an end key | Two positions. The wire form would differ, and eight people had code open that reads `First` and `Last`. `Contains` and `Lookup` take a position, so the compiler found each site that had to decide |
| The epoch at a split | Unchanged. A merge takes the higher one | Raising it, as first planned. A recovery that forgets a split would then report its span as outdated, and the map would still need a second rule, for a boundary that vanishes at an equal epoch |
| Who changes the map | The control cell copies boundaries from reports, where owner and epoch agree | The operation itself. A recovery changes boundaries too |
| The state of an operation | Its boundary. Each round derives the step from the map | A stored step, which a recovery of either cell invalidates |
| Span time after a merge | The later time, and the earlier elapsed time. A resume time shifts with its part. Different histories give a new one | A new resume time at every merge: it would withhold garbage for a whole restore window |

## Wire

- `Span` has `start_key` and `end_key`, also in redirects and `Reply.span`. `Request.RoutedKey` gives the object key of every method.
- The map's `entries` and a delta's `set_routes` route a split bucket to its first partition, which is what 6d4c551 reads. `boundaries` and
  `exact_routes` have the rest. A boundary shares a prefix with the previous one: 10,000 boundaries of 1 KiB that differ at their end take under 200 kB.
- A client sets `Call.supports_partitions`. Without it the node routes by the bucket's start, and answers `NOT_IMPLEMENTED` if that partition ends
  inside the bucket. Routing such a call by its key would have produced redirects that the old client cannot follow, and so a timeout in place of an error.
- A listing names the next partition, usage its bounds, and `DeleteObjects` the keys that it covered. The client combines them.
- Changes of the whole bucket go to the first partition. Its leader publishes a revisioned state through `ExchangeBucketState`, which follows redirects like a
  client. After a crash, the next leader finds the unpublished revision and continues. `DeleteBucket` first publishes a closed state, and reopens on a refusal.

## Bucket restore

The first partition begins and ends a restore, and has the only hold in the backup store. The restore's ID and time are part of the published state, so in
between every partition withholds its garbage and keeps its bounds, and a delayed step is refused afterwards. The directing node first runs a dry run of all
partitions. Each reads the earlier partitions that overlap it, from whichever cells had them.

Rejected: independent restores of the partitions. A merge of a restored partition with one that had not begun would have looked finished. Also rejected: the
first leader as the director, because it holds its cell's only restore slot, and two restores could wait for each other.

Costs: the backup is read twice, and partitions are restored in turn. After a merge, the check for delivered garbage compares with the older of two sequences,
so it can refuse a safe time if one partition was idle for longer than the restore window.

## Export

Holding one snapshot per partition at once would exceed the export slots, so the first line cannot state the total. Each partition's last line states the count
of the next. The counts add up, and a truncation at a boundary is detected.

## Automation

- The load boundary comes from a sample that exists only on request, so other buckets pay one atomic load per call. The median of the first 250 ms must leave a
  fifth of the next 250 ms on each side. That one test rejects both a hot key and ascending keys.
- A merge needs both partitions together below a quarter of each limit for 30 minutes. A stall is shorter, and the result must grow fourfold to be split again.
- A split takes precedence over a dedicated cell, because it copies half as much.
- [Split relief](split-relief.md) added splits into several parts, the cut at the tail of an ascending bucket, and a faster detection. The runs of the event `split` below precede it.

## What the tests found

- The model of recoveries, with random splits and merges: no violation in 20,000 seeds. By reading, a recovery would have joined two partitions with equal
  records, and the journal keys of two moves of one bucket were prefixes of each other. Both were fixed before the first run.
- The simulation: a split waited forever after `cell remove` had left one cell. It is now canceled.
- `verify` waited for a moment without any running operation, which continuous splits made rare.

## Measurements

`near-capacity -nodes 6 -cells 2 -objects 10000 -saturation-rate 1000 -events split`: six 1-core nodes and four cores of generators, on pinned cores of a
busy machine. One bucket of 500,000 objects gets GETs and PUTs in equal parts, at 1.2 times its measured saturation rate. "After" begins 5 s after the
map shows two cells, which is the calls' timeout. The cell was saturated before the clock started, so the times omit about 7 s of detection.

| Run | Saturation, calls/s | Seconds until two cells | Failed until "after" | After: calls/s | Failed | p99, ms |
|---|---|---|---|---|---|---|
| 1 | 31,772 | not within 60 | | | | |
| 2 | 37,985 | 21 | 261,252 | 44,350 | 0 | 236 |
| 3 | 37,968 | 19 | 167,550 | 45,564 | 0 | 64 |
| 4 | 39,687 | 18 | 263,346 | 47,630 | 0 | 231 |
| 5 | 39,566 | 19 | 241,005 | 47,434 | 0 | 51 |

- **Run 1 is unexplained,** because it kept no logs. At its end 3% of the calls were failing, and `status` did not name the bucket, so a split was either running or not due.
- In runs 3 to 5, the count took about 4 s, the move of 400,000 keys 12 s, and the fence about 30 ms. Both have only the tenth of a saturated node that the
  background budget guarantees to moves. The target of 10 s is missed. A larger share for a move that ends an overload was not tried.
- An earlier run began "after" at 3 s, and had 702 failures in its first second.
- With the standard mix, six cells and a million objects, the split took 23 s, and calls failed for 11 s more. The generators' p99 send lag was 193 ms at 66,000 calls/s, so that run may have measured them.

`BenchmarkLookup`, with 100,000 moved buckets, alternately: 538, 474 and 527 ns before, and 634, 499 and 625 ns after. An entry of the map grew from 32 to 48
bytes. A client looks up the map only for a key without a confirmed route. The CPU per call on unsplit buckets was not compared for this change alone.

## The targets, on one machine

Single runs on ten reserved cores of a busy machine, with six nodes of one core, unless a row says otherwise. `near-capacity -events one-bucket` gave the
closed-loop rates, without a failed call.

| Measure | Target | Result |
|---|---|---|
| One bucket from idle to 200,000 calls/s in 2 minutes, on 4-core nodes | No failed call; 2x the region's p99 | From 0 to 64,000 in 30 s, half of them PUTs: no failed call. The p99 was 956 ms, so that part is **missed** here. |
| Random PUTs over 16 cells | 12x one cell | 69,352/s over two cells against 30,626: 2.3x. More cells need more cores |
| Ascending PUTs, on 4-core nodes | 35,000/s | 35,150/s on 1-core nodes |
| GETs of one key, on 4-core nodes | 100,000/s | 275,739/s on 1-core nodes, from 48 clients |
| A billion objects | 1.1x the p99 | Not measured: its three copies need 255 GB |
| Relief of a saturated 1-core cell | 10 s | 10.5 s from the first call to the handoff, with 449,000 keys to copy. The backlog failed calls for 5 s more |
| A move of 50 million objects | 30 s; 100 ms | **Missed:** about 6 s for 5 million, on tmpfs. See [whole files](move-whole-files.md) |
| The first page behind 100 empty partitions | 50 ms | 15 ms for a new client, then a median of 3.3 ms and a p99 of 11 ms (`BenchmarkFirstPageBehindEmptyPartitions`, three shared cores) |
| The map with 10,000 partitions whose keys have 1 KiB | 2 MiB more | 122 kB with one long prefix, 243 kB with 100, and 140 kB for random keys, whose boundaries are short. 10.3 MB if an operator chooses 10,000 unrelated boundaries of 1 KiB |
| Cost to unsplit buckets | None measurable | Within the noise of `BenchmarkCalls`: see [partition records](partition-records.md#cost). Not measured on real processes |
