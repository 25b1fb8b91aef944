# Moving a span

> **Superseded in part:** copying through the memtable, by [table-shipping](table-shipping.md).

## Problem

A bucket of 50 million objects must move under 5,000 writes/s with a write pause of about 100 ms,
resume after any failure, and use memory that does not depend on its size.

## How the copy catches up

| Option | Verdict |
|---|---|
| One snapshot, and an in-memory feed of later writes (the starting design) | Not built. The feed grows for the whole copy and dies with the leader, and the snapshot pins compacted files for minutes |
| Read later writes from the Raft log | Not built. It ties log truncation to a move, and a replica that was restored from a snapshot lacks the entries |
| **A replicated journal, alternating with the cursor** | Kept. Each round opens a fresh view, sends the journal below the cursor, then the next keys. The destination is never more than one round behind, and its whole resume state is (cursor, sequence). It costs one more key per log entry, and writes to the span are stored twice until the next checkpoint |

The destination applies a batch only if it starts at the stored progress. That one comparison makes
old and new source leaders safe together, and it made a separate "prepared" state unnecessary.

A single digest at the end would add a full scan (0.6 µs per key, 30 s) to the move. Digests instead
follow the cursor range by range. Journal writes to a range after its digest are not verified again.

## Exploring the cutover

The model keeps every message that could ever have been sent, which covers loss, repetition, delay and
deposed leaders in one rule.

| Scenario | Writes | Fences | States |
|---|---|---|---|
| One move | 2 | 2 | 256,582 |
| Canceled and retried | 1 | 1 | 35,652 |
| There and back | 1 | 2 | 50,126 |

The first version did not finish in a minute: a destination that replays a canceled move in different
orders produced ever new sets of progress messages. They are no longer added once the source has
decided. The exploration found no bug in the transitions, and finds the three planted ones.

One bug was found while designing it. A delayed start order could restart a canceled move under the
same ID, and resume the destination's old copy across a gap in the journal. A move's identity now
includes the random secret that the source draws.

## Ingesting batches as tables

A profile of a destination leader showed 10 µs of CPU per key, a third of it in compactions. Live
writes behind the cursor make every flushed table span the whole bucket, so the sorted keys are
rewritten like random ones. The guess was that each replica should ingest a batch as a table.

A throw-away program applied 4 million sorted keys, with 1.25% random writes behind them, to one
store. Exploratory: single concurrent runs, on a machine at twice its capacity.

| Variant | CPU per key | Written per key | Wall time | Apply p50 | Tables |
|---|---|---|---|---|---|
| Memtable, 256 KiB batches (kept) | 8.0 to 8.6 µs | 424 to 454 B | 18 to 20 s | 1 ms | 23 to 28 |
| Ingest 1 MiB | 4.1 µs | 103 B | 41 s | 50 ms | 611 |
| Ingest 4 MiB | 3.1 µs | 103 B | 23 s | 78 ms | 153 |
| Memtable, L0 compaction threshold 16; 32 | 6.9; 5.1 µs | 362; 218 B | 19; 18 s | 1 ms | 20; 47 |
| Memtable, base level of 32 MiB | 6.9 µs | 362 B | 20 s | 1 ms | 24 |

Ingestion saves most of the CPU and disk writes, but its syncs sit in the apply path. It was no faster,
and every other write of the cell would wait behind it. Tables that are built outside the apply path
and ingested rarely would avoid that. That design has since replaced the memtable, and changed the digests
and the window below: see [move-tables.md](move-tables.md).

## Batches in flight

`BenchmarkMoveUnderLoad` with 4 million objects on an otherwise idle machine, three alternating runs
each. The last two rows ran later, on newer code and a quieter host, so compare only within a pair.

| Variant | Move | Longest write | p99 of other buckets: before; during |
|---|---|---|---|
| 4 batches (kept) | 11.7, 12.7, 14.5 s | 29 to 42 ms | 4.4 to 7.1; 30 to 32 ms |
| 12 batches | 10.2, 10.7, 10.9 s | 53 to 105 ms | 3.8 to 4.6; 63 to 67 ms |
| 2 batches | 9.4, 9.4, 14.2 s | 20 to 44 ms | 2.7 to 3.1; 14 to 23 ms |
| 4 batches, 20 MiB/s | 30.0, 32.1, 33.6 s | 21 to 24 ms | 3.1 to 3.3; 6.4 to 7.7 ms |

Other writes queue behind the window, so a larger one buys 16% of the time for twice the p99. Two
batches look best on loopback. Four are kept because two would cap the copy near 40 MiB/s at a round
trip of 3 ms; that is an estimate. No setting met the goal of 1.5 times the p99: the copy shares the
destination's log and flushes with its other buckets. In one run with 2 batches the moved bucket's own
p99 was 332 ms, against 5 to 34 ms in the other eleven. No write took over 36 ms during that move, and
the cause was not found.

## Moves during a rolling upgrade

The changelog told operators to pause moves, and nothing enforced it. Three real nodes ran one move between two cells that the upgraded
node led. The other two ran the last build before tables (`087dfed^`). One run each:

| Upgraded node | Result |
|---|---|
| Without a check | The move succeeded. Both old followers were quarantined at the first table chunk, and the whole destination was down until they were upgraded |
| With `move.FormatVersion` | The source canceled the move and all cells served. It succeeded after the upgrade |

A check between the two leaders would miss the followers. One in the control cell alone would miss an old control leader, as in this
run, and a move that was already running. So the source reads the destination's node reports before each attempt. The control cell
checks too, or `cell add` would start and cancel a move in every round. Comparing build versions would stop moves during every upgrade.
