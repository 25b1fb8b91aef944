# Views, memtable sizes and cold stores

**Problem.** 4b33124 spent 27% more CPU per call than b5bbf82, small nodes had memtables below 1 MiB, and cold nodes failed calls.
Unless stated, figures are three runs on a fresh 32-core AMD EPYC VM.

## Where the 27% came from

One profiled run each of `benchmarks/cpu-per-call` on a busy Xeon VM, in µs per call:

| Part | b5bbf82 | 4b33124 |
|---|---|---|
| Go's scheduler | 19 | 35 |
| Sockets | 21 | 32 |
| Confirming reads | 2 | 7 |
| Lookups, and opening views | 8 | 14 |
| Log syncs | 19 | 19 |
| Applying entries | 8 | 8 |
| Listings | 7 | 7 |
| All | 131 | 175 |

With the event loop, quorum reads and the changes below, alternating runs gave 140, 126 and 128 µs, against 233, 227 and 220 for b5bbf82.
The p50 was 1.4 to 1.6 ms against 0.7 to 0.8, and the p99 6.1 to 7.3 against 4.4 to 6.0.

Most of the rise was the request path's. Lookups probably rose because the preload now imports tables, and so leaves the caches cold.

## Views without iterators

A view used to open a Pebble iterator, and a second one for keys outside the memtables. It now opens one when a read misses the caches. If a write arrives
first, the writer opens it. A Pebble snapshot was no alternative: it takes the database's mutex, and changes what compactions keep.

| µs per `standard` call | 4b33124 | With lazy iterators | Plus the [range cache](range-cache.md) |
|---|---|---|---|
| One saturated cell on 3 × 2 cores, no TLS, three builds at once | 45.7, 45.7, 37.2 | 45.8, 42.7, 38.1 | 44.7, 41.6, 37.2 |
| `cpu-per-call`, two builds at once | 247, 236, 264 | 206, 257, 227 | 219, 269, 241 |

**Neither gain is proven for `standard`.** The two halves of the machine differed by 20%. In profiles, opening and closing views had been 6 µs of 175, and
listings fell from 20% of a saturated cell to 12%, plus 2% for logging writes. What remains at saturation is skip-list insertion (15 to 18%),
lookups that miss the row cache (10 to 13%), and flushes and compactions (9 to 15%).

| Not built | Reason |
|---|---|
| Mapping the log's sync marker, whose write is 1.3% of the CPU | A page fault on a stalled disk would block the garbage collector, and with it the node |
| Writing that marker by a timer | A damaged last record after a kill would pass as a torn write |
| A write buffer ahead of Pebble | As in [write-path](write-path.md) |

## Memtable sizes

The limit assumed 25 stores. Growth on demand would be best, but Pebble never shrinks a memtable, so the first busy stores would keep the budget.
A node now predicts its replica count from `init` or the routing map, and may use half of its cache to keep memtables at 1 MiB.

`BenchmarkWriteBursts`: 512 callers PUT into one cell, on one-core nodes with 128 MiB of cache. The p99 in ms:

| Replicas per node | 556257d, with unbounded memory | 4b33124 | Its request path with the new size | c01a263 |
|---|---|---|---|---|
| 4 | 19, 21, 20 | 29, 29, 27 | 22, 25, 26 | 21, 19, 21 |
| 20 | 19, 20, 20 | 28, 34, 31 | | 30, 25, 27 |

With 20 replicas the memory is not there, and most of the regression remains. With eight shared cores, sizes from 1 to 8 MiB all gave 12 to 16 ms: the cost is
the compactions' CPU. The guess that writes waited for flushes was wrong, since a higher flush threshold alone changed nothing there.

## Cold stores

The first lookup in a table read its Bloom filter of 430 KiB, and a node of `deep` reaches all its tables within seconds. For its first 256 lookups per table,
a store now uses the last level's filters in one iterator of 128. That defers their cost and does not remove it. The block cache's growth then
still took 16% of a real one-core node whose cell had just become hot, so a node populates up to 128 MiB of the C heap in idle time.

`BenchmarkColdLookups`, single runs. One lookup per table is about one second of `deep`. Each cell has KiB read, and page faults, per lookup.

| Lookups per table | Before | Gradual filters | Plus 8 KiB index blocks (rejected) | Gradual filters and populated heap |
|---|---|---|---|---|
| To 5 | 102; 25 | 26; 6.3 | 18; 3.3 | 26; 0.4 |
| To 30 | 11; 3.0 | 16; 4.0 | 13; 3.4 | 15; 0.04 |
| To 150 | 9.4; 1.8 | 13; 2.5 | 14; 2.9 | 13; 0.05 |
| To 600 | 8.4; 1.7 | 9.1; 1.8 | 9.0; 1.8 | 9.2; 1.2 |

From 5 to 30 lookups per table, the populated heap took a lookup from 189, 187 and 164 µs of CPU to 131, 125 and 104.
A PUT makes the same lookup. A listing uses no filters, and gains only from the heap. Small index blocks cost a warm store CPU ([listing-cost](listing-cost.md)).

## Panics on Pebble's goroutines

Only a deferred function on the same goroutine can recover a panic. In Pebble 2.1.7, none that a flush or compaction defers calls our code, and
the module allows no fork. The process therefore still ends. What could be fixed is the crash loop: each job records its goroutine beside the runtime's crash
report, and the next process has that one replica rebuilt. Profiler labels cannot identify the store, because Pebble resets them as the panic unwinds.

Two cases still looped. A compaction that panicked before its first table had not been attributed to its store, and a store whose cell had no leader to rebuild
it was opened again. A store that has ended two processes now stays closed.
