# A memtable and lookups of our own

[write-cost](write-cost.md) has later memtable sizes, the sort, and the table bytes of a full cell.

**Problem.** With batching clients, one cell served 0.8 to 0.9 times the rate of PostgreSQL, and the target is 2. That needs
about 26 µs per call, and [storage alone took 35 of 63](cpu-budget.md).

## Method

Shares are of the three nodes' CPU, in profiles of the cell's half of `make bench-postgresql`: 2 million objects, three nodes
that share three cores, and 1,024 calls in flight. The machine was a 32-core AMD EPYC VM whose other cores were overloaded.
The same build took 36 to 59 µs per call there, and two simultaneous regions differed by up to 14%. So **each
change is judged by its share of a profile**, from single runs, in which unchanged functions varied by about a tenth of their share.
A miss of the CPU's caches cost an estimated 300 ns, and most of what follows removes such misses.

## Result

| Share, % | 404d087 | The memtable and direct lookups (4a5287f7) | All of this entry |
|---|---|---|---|
| Apply | 17.0, of which 11.3 the skip list | 6.7 | 7.3 |
| Flush and compaction | 11.2 | 8.4 | 10.8, in a run of twice the length |
| Lookups that miss the row cache | 14.7 | 9.0 | 7.2 in tables |
| Row cache's hits and misses | 2.4 | 4.7 | 3.8 |
| LIST | 16.3 | 24.3 | 20.8 |
| A follower's check of pending writes | 2.9 | 3.6 | 2.0 |
| µs per call in that run | 54.1 | 40.7 | Not comparable: the machine was slower |

Three alternating pairs on an idle 32-core VM, whose host was busy in the first pair, with `bench-cpu-per-call -nodes 3 -cores 1
-replicas-per-node 1 -rate-per-node 0 -clients 4 -tls=false -duration 25s`. The later build lacks only the reuse of iterators.

| | b2b3c19a | dc189b5f |
|---|---|---|
| µs of node CPU per call | 56.0, 47.6, 42.8 | **36.8, 34.4, 35.9** |
| Thousand calls/s | 49.0, 61.2, 68.2 | 74.0, 83.3, 79.4 |
| GET p99, ms | 58, 59, 53 | 48, 49, 45 |
| PUT p99, ms | 117, 119, 100 | 71, 87, 117 |

The unbatched runs of those pairs were void, because their warm-up of 3 s left a send lag of 60 ms or more. In one unbatched
profile, lookups, listings and applies were 13% of 248 µs, where they had been 22% of 259.

**The target is missed, and so is the minimum of 1.2.** Three alternating pairs of `make bench-postgresql` on an idle 32-core VM,
with `-objects 1000000 -clients 0 -rate 0 -rounds 2 -warmup 1s -duration 6s`. c3ccc20b also has all other changes since 404d087.

| | 404d087 | c3ccc20b |
|---|---|---|
| Peak rate, as a ratio to PostgreSQL's | 0.69, 0.70, 0.80 | **0.91, 0.90, 0.96** |
| µs per call in the six rounds | 32 to 49 | 24 to 37 |
| PostgreSQL's µs per call | 23 to 32 | 21 to 32 |
| Preload by PUT, s | 11.5, 7.9, 8.6 | 10.7, 10.9, 14.6 |

This benchmark favors PostgreSQL more than the earlier one did, so twice its rate needs about 13 µs here. On the overloaded machine,
with 2 million objects, ba10847e reached 0.76. **The slower preload is not explained.** In single runs on that machine it took 17.4 s
at 404d087, 14.2 s at 4a5287f7 and 20.7 s at ba10847e, so it probably began after the memtable.

## The memtable

An [earlier B+tree](saturated-cell.md) in front of Pebble gained 10%, and still sorted every write as it arrived. Most writes
never need an order before their flush: no scan reads releases, retry results or bucket records, and the last two and the
head are overwritten in each entry.

| Question | Options | Choice |
|---|---|---|
| Structure | A tree; a list for each bucket; a hash table | A hash table over an append-only arena. A write is two cache misses, which a batch overlaps |
| Versions | A copy for each view; sequence numbers | The address in the arena is the sequence number. A view is an address, and opens nothing |
| Order | At each write; at the scan | A scan sorts the new keys of its keyspace into an immutable run, and merges runs of similar length |
| Flush | Write tables and ingest them; one sorted batch | One batch. Pebble flushes a large batch without a skip list, and its atomicity and error handling stay as they were |
| Memory | The Go heap; a mapping | A mapping that is charged to the block cache as it fills. The heap has its own limit, and the collector would double it |
| Merging with tables | Pebble's `Next`; `NextWithLimit` | With a limit. Otherwise a scan that the memtable answers crosses all following tombstones, and a mutation could ask for a lookahead again and again |
| The writer's lock | A mutex; a channel | A channel. Its holder waits for the disk, and a mutex would stop a simulation's clock |

Tables now change only with a flush, compaction or ingestion, so one Pebble iterator pins them for all views in between.
This replaced the filter over Pebble's memtables, the iterator that each Apply opened, and the fields that resized them.
The first scan after many writes pays for their sort, by an estimate 15 ms for the largest memtable. It leaves the event loop first.

| Change, alone | Share before | After | Kept |
|---|---|---|---|
| Runs hold 60 bytes of each key instead of 20, and merge at a ratio of 6 instead of 16. Sorting for scans | 3.6 | 1.4 | Yes. Keys with a longer common prefix gain less |
| The same, with a prefetch of the flushed records. Building the batch | 3.6 | 3.2 | Yes |
| A Bloom filter instead of a sort for the keys of a pending entry | 3.2 | 1.9 | Yes |
| Iterators pass from view to view. Opening and seeking for a LIST, without the sort | 6.0 | 5.5 | Yes: it replaced each view's own |
| Prefetching the cached rows of a batch of GETs | 3.7 | 3.0, plus 1.3 | No; be894164 has it |
| The range cache admits a first miss while it is half empty. LIST, and logging writes | 20.8 | 20.0, and 0.7 more in Apply | No |
| A client prefers the replica that a key's hash selects, by a weight of 32. Lookups in tables | 8.5 | 9.2 | No |
| Huge pages for 97% of the nodes' memory, collapsed from outside | 47.6; 56.9 µs | 45.5; 54.0 µs, on either side | No: 5%, and its pauses were not measured |

**Wrong guess:** that three replicas each miss the same keys. In runs of 25 s nearly all misses are first touches.

## Lookups

Pebble's iterator opens a table of each level and reads its index before it tests the filter. `DB.Get` does the same, and has
no snapshot. A lookup now finds the candidate tables in a list of their bounds, tests filters that it holds itself, and searches
one data block. Any error, and any key within a table's range deletion, falls back to Pebble's iterator, so there is still one
place that classifies damage. It reads four unexported fields of Pebble; `pebble_fields.go` panics in every test if one goes.

The compact index took lookups in tables from 8.7 to 7.4%. Its main gain is memory: 0.30 bytes per object against 0.87.

## More data than memory

The block cache admits whatever is read, so once the filters did not fit, most lookups read one of 430 KiB again.

| Option | Weakness |
|---|---|
| No filters in the last level | Every PUT of a new key reads the disk, also with ample memory |
| Reading one page of a filter | Its checksum covers the whole block, and a damaged page would hide a key. A miss still costs a read |
| **A cache that refuses instead of evicting what is in use** | Chosen |

A filter or index is loaded once the reads that it would have saved reach its size. That rule also replaced the gradual use of
filters in a cold store. `BenchmarkWorkload` with 10 million objects, uniform keys and no page cache, in file reads and KiB per GET:

| Cache, bytes per object | Present, before | After | Absent, before | After |
|---|---|---|---|---|
| 4.4 | 1.00; 6.6 | 0.98; 6.5 | 0.02; 0.2 | 0.02; 0.1 |
| 2.9 | 1.30; 11 | 1.00; 6.6 | 0.03; 0.2 | **0.36; 2.4** |
| 1.5 | 2.75; 109 | 1.01; 6.7 | 0.79; 75 | 0.92; 6.5 |
| 0.7 | 3.76; 220 | 1.49; 9.5 | 1.88; 191 | 1.55; 9.9 |

At 2.9 bytes, absent keys alone are now worse, because filters may take only three eighths of the cache. A pair at 8.8 bytes gave
1.09 and 1.14 reads, probably with compactions left from the preload. These were not repeated on nodes with a memory limit.

In single runs of `BenchmarkColdLookups` without a preload, its four phases read 20, 13, 12 and 9.8 KiB per lookup, against 20, 16,
14 and 9.0. With the preload both read 8 to 9.5 KiB, in 128 to 138 µs against 159 to 211.

## Compactions

Tables end at every keyspace, so that the tombstones of garbage records do not make Pebble rewrite objects. In a harness with a
full cell of 6d4c551, that and a base level of 16 MiB took a write from 13,480 to 2,143 bytes of tables. The small base level alone
was worse than before, at 18,074.

**A fixed 16 MiB was wrong for a saturated cell,** whose flushes have 17 MB. Flushes and compactions took 15% in its third round.
The base level now follows the memtable, at four flushes. They then took 6.3 to 7% over 25 s, which is a younger store.

That harness was started with the new code at full scale, and stopped after 19 minutes without a result. So the figure of
2,143 bytes is that of the two settings alone.

**Real nodes did not confirm the gain, because they did not reach that state.** Two regions of three nodes with 24 replicas each
shared three cores. Two cells held 12 million objects, and got 2.1 million writes in 5 minutes while one collector ran. 404d087
wrote 500 bytes of tables per offered write and replica, and the new build 710. Both runs were overloaded and void: 24% and 1.5% of
the writes were refused, so the figures per accepted write are about 660 and 720. The new build wrote 3.4 times as many files.

Pebble leaves a block uncompressed if that saves under 12%, which constant times had hidden. The limit is now 4%, with MinLZ,
and preloaded objects have times spread over a year. An import then takes 90 bytes per object.

## What remains

| Part, % of a saturated cell | Cause |
|---|---|
| LIST, 21 | Seeks and steps in Pebble's levels after a miss of the range cache take 7, decoding and encoding 5, and delivering writes to cached ranges 3 |
| Lookups, 13 | First touches: a filter line per level, the block cache's entry, and the block |
| Flush and compaction, 11 | Pebble's table writer, and compression |
| Apply, 7 | Two thirds update the caches |
| Evaluation, 7 | Flat. Its largest function has under 1% |
| Everything else, 41 | System calls 12, decoding and replies 11, allocation in all parts 6 |

Evaluation and everything else take about 17 of 36 µs. Even free storage would therefore only about reach twice PostgreSQL's rate. A scan
that bypasses Pebble's iterator, as lookups do, might save 3%. It was [built later](direct-scans.md).
