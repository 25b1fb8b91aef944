# Slow calls during a move

> **Superseded in part:** sending tables through the log, by [table-shipping](table-shipping.md).

## Problem

On `dense` the fence of a 50-million-object move lasted 41 ms, but the slowest call at the cutover took 1.3 s. The guess was cold caches.

Unless stated, the runs are `BenchmarkMoveUnderLoad` on a shared 32-core AMD EPYC virtual machine: six nodes with 2 cores each, tmpfs,
24 million objects, and 20,000 `standard` calls/s from 6 clients. An uncommitted patch recorded every call. "With slow syncs" adds a sleep of
8 ms to each log sync, in place of a network. **The 1.3 s was not reproduced, and no change has run on `dense`.**

## What calls wait for

Two profiled moves, with 8 and 4 clients, had a slowest call of 352 and 94 ms in the second after the handoff.

| Cause | Evidence |
|---|---|
| The destination's leader serves the reads of three replicas | Its followers served none for 300 and 100 ms, until the leader's demand meter ended an interval. In the first run the median call rose to 282 ms meanwhile, and loading blocks took 6% of the leader's CPU |
| Followers open tables and load blocks | 25 to 35% of their CPU in their first 200 ms of reads |
| The copy has priority over calls | Admission workers yield the processor, and the copy's scans did not. The copy took 0.85 of the source leader's 2 cores, and writes waited up to 465 ms **before** the fence |

So the guess was wrong for the leader, which the digests warm, and was the smaller cause on followers. Missing connections were not tested separately.

## Changes

Whole moves could not separate the changes. With slow syncs, three rotating runs each, the slowest call of the cutover took:

| Variant | ms |
|---|---|
| No change | 143, 107, 137 |
| Follower reads at once | 123, 116, 106 |
| Warm tables and yielding scans | 151, 119, 175 |
| All three | 276, 131, 127 |

The fence took 54 to 98 ms of that, and the machine's speed varied more than the variants. Each change was therefore switched within a run, or timed alone.

### Follower reads at once (kept)

If followers serve reads on the source, and the span holds one of its busiest buckets, the last rounds carry a hint. The destination's replies then ask for
follower reads for 1 s. An older build ignores the field. A shorter meter interval would change every cell's behavior, and the handoff proof reaches only the first clients; neither was built.

One million objects moved back and forth under 30,000 calls/s with slow syncs, with the hint switched after every second move:

| 8 cutovers each | Calls over 100 ms | Slowest call, ms |
|---|---|---|
| Without | 137, 199, 348, 2,263, 2,676, 3,479, 3,710, 7,124 | 124 to 199, median 151 |
| With | 88, 167, 192, 202, 210, 302, 362, 574 | 120 to 179, median 134 |

The hint removes the backlog. It barely changes the slowest call: a write that meets the fence, 61 to 87 ms here, also waits for the activation and its own commit.

### Warm tables (kept)

After an ingestion each replica reads the table's first key, which opens the table and loads its filter and top-level index. The block and file caches bound the
memory, and no table is ingested under the fence. One store, 250 tables of 200,000 keys, alternating runs:

| | First 1,000 random reads | Next 1,000 | Apply of a whole table |
|---|---|---|---|
| Without | 183, 197, 163, 222 ms | 41 to 52 ms | 16 to 21 ms |
| With | 46, 46, 41 ms | 43 to 48 ms | 19 to 21 ms |

The first reads now cost the same as later ones, so the other index blocks are not loaded. Tables that a compaction rewrites during the move are cold again.
Replaying live reads would also fill the row cache, but needs a path to the followers, and was not built.

### Yielding scans (kept)

The source's scan and the destination's digest yield to calls, and each keeps 0.4 cores of a saturated node. Journaled writes, and so the fence, are not paced.
[move-tables.md](move-tables.md) found no gain from yielding, on leaders that had idle CPU. Three moves, with yielding switched every 3 s:

| p99 during the copy, ms | Moved bucket | Other buckets, after 8 to 9 |
|---|---|---|
| Without | 80, 100, 75 | 44, 51, 57 |
| With | 20, 21, 22 | 23, 28, 22 |

Shares of 0.28 and 0.46 cores, one run each with slow syncs, took 53.9 and 50.2 s against 50.3 s, at a p99 of 35 and 39 ms against 50.

## All three

An idle machine of the same kind, 10 million objects, four alternating runs. The move takes about a fifth longer, which is the price of yielding.

| | Before | After |
|---|---|---|
| Slowest call at the cutover, ms | 29, 57, 51, 71 | 18, 35, 17, 25 |
| Slowest call of the move, ms | 132, 97, 84, 101 | 65, 50, 71, 50 |
| p99 of the moved bucket, ms | 71, 53, 48, 53 | 28, 26, 24, 27 |
| p99 of other buckets before, ms | 8.4, 4.7, 4.4, 4.2 | 4.3, 4.5, 4.3, 10.2 |
| … during the move, ms | 98, 45, 41, 43 | 24, 23, 20, 23 |
| Move, s | 18.0, 12.4, 12.6, 12.1 | 14.6, 14.1, 15.1, 16.1 |

With 4 cores per node, one shared disk, one client and 3 million objects, nothing gained. Three alternating runs on the idle machine:

| | Before | After |
|---|---|---|
| Slowest call at the cutover, ms | 10, 12, 9 | **117, 28, 12** |
| Longest write, ms | 12, 10, 8 | 10, 14, 11 |
| p99 of other buckets during the move, after 2.8 to 4.4 ms | 26, 19, 20 | 27, 19, 26 |
| Move, s | 8.1, 5.6, 5.6 | 6.1, 5.8, 5.9 |

The slower cutovers are unexplained. The suspect was a hint that a leader with enough CPU does not need. But with 11,000 calls/s from one client, on 2-core
nodes and a disk, the slowest call took 10 to 21 ms in seven cutovers with the hint, and 10 to 37 ms in six without.

Three more pairs, from one preloaded region, repeated the regression: 14, 10 and 8 ms before, and **90, 12 and 17 ms** after. The longest write was 8 to 18 ms, so the slow
calls are probably reads, perhaps on a follower that has not applied the last table. That is untested. The hint is kept, because the backlog without it grows with the load.
The other buckets' p99 in these pairs was 33, 11 and 27 ms before, and 13, 11 and 46 ms after.

Five later pairs of that benchmark differed only in the hint, and did not repeat the regression: 21, 10, 10, 9 and 11 ms with it, and 12, 19, 10, 9 and 19 without.

In both builds the other buckets' p99 rises 3.6 to 15 times, where [move-tables.md](move-tables.md) has 2.2 to 3.6. That benchmark measured them only from
about 3 to 6 s after the start of a move of 4.5 s. It now covers the whole move.
