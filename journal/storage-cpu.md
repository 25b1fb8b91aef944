# Views, memtable sizes and cold stores

> **Superseded in part:** views without iterators, the resizing of Pebble's memtables and the gradual use of filters, by [memtable](memtable.md).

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
first, the writer opens it; it now [always does](range-cache.md#deleting-objects-without-versions). A Pebble snapshot was no alternative: it takes the database's mutex, and changes what compactions keep.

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

### Sizes by each store's writes

The prediction was then replaced. Each store chooses its size at every flush, from its fraction of the node's writes, and sets unexported fields of Pebble to
apply it. That fraction is rounded to eighths, because Pebble reuses a memtable only at the same size; the rounding was not timed by itself.
The p99 in ms, with the benchmark copied to 556257d, in three alternating runs on ten cores of an idle AMD EPYC VM:

| Replicas per node | 556257d | 7a8cfa2 |
|---|---|---|
| 4 | 17.9, 18.9, 18.2 | 13.3, 12.8, 15.0 |
| 20 | 18.2, 18.0, 18.3 | 16.7, 14.3, 15.0 |

Three later pairs on another such VM, with 393d2a1, gave 17.9, 15.4 and 16.3 against 14.7, 19.1 and 19.0 with 4 replicas, and 16.2, 15.5 and 18.0 against 15.9, 20.6 and 20.5 with 20.
That includes every other change since. On a machine that other work loaded, one pair of runs of a slightly earlier build gave 47 against 30 ms with 20 replicas.
With a large cache, the bound on a restart's replay still limits each of 20 stores to 11 MiB.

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

### Preparing in idle time

Refilling the heap's reserve as the cache grew took 10% of a hot one-core machine, with 10,000 to 14,000 page faults per second. The node now populates up to half of
the block cache once, and leaves 99% of a saturated core to other work. After 12 idle seconds, a cell at 12,000 calls/s caused about 830 faults per node and second.

A reopened store also reads the end of each table, and loads its filter, which ends the gradual use of filters. The following runs are on a shared 32-core AMD EPYC VM.
Three one-core nodes each had 20 replicas, 4 GB of tables and a cgroup of 1,200 MiB. They started with empty page caches, idled for 8 s, and then served `standard`
at 3,000 calls/s. Three alternating runs, for the first 5 s:

| Per call | Without the preload | With it |
|---|---|---|
| Disk reads, of the whole device | 1.24, 1.26, 1.40 | 1.05, 1.00, 1.05 |
| KiB read | 21, 22, 23 | 15, 15, 18 |
| µs of CPU | 845, 813, 849 | 804, 766, 729 |
| p99 in ms | 18, 26, 58 | 33, 22, 16 |

In one run of `BenchmarkColdLookups`, it took the first three rows above from 20, 17 and 13 KiB to 9. A node that is saturated from its start gains nothing.
Pebble has no call that loads all index blocks into its cache, so those reach only the page cache.

## A node with more data than memory

The same nodes at 3,500 calls/s, after 12 s of load, in three alternating runs. Shares are of the nodes' three cores.

| Change | Before | After | Kept |
|---|---|---|---|
| A goroutine of the loop grows its stack once, at its start. Share of `runtime.newstack` | 5.4, 5.1, 5.1% | 1.0, 1.2, 1.0% | Yes |
| One `io_submit` for the logs that are ready in a pass of the loop. Share of that system call | 4.7, 5.2, 4.2% | 4.3, 4.6, 4.4% | No: it delays each sync by a pass, and was not committed |

The CPU per call, 778, 811 and 763 µs before the first change and 747, 818 and 757 after, does not resolve its gain. What remains is flat: lookups take 20%,
half of it in reads of the disk, listings 6%, and compactions 1 to 6%. An idle node uses about 6% of its core, and little of that in its stores.

| Wrong guess | What showed it |
|---|---|
| Changing threads at a disk read costs 11%, so reads need io_uring and coroutines | `perf record -p` reprograms a timer at each context switch. Sampled by core, `futex` took 2% |
| Compactions take 27% | The nodes had been killed within 5 s of an import, and their replay had ingested tables a second time |
| Reads or range deletions trigger compactions or flushes in a hot cell | In 45 s at 12,000 calls/s, L0's depth started every compaction. Flushes and compactions took 2.3% |

## Panics on Pebble's goroutines

Only a deferred function on the same goroutine can recover a panic. In Pebble 2.1.7, none that a flush or compaction defers calls our code, and
the module allows no fork. The process therefore still ends. What could be fixed is the crash loop: each job records its goroutine beside the runtime's crash
report, and the next process has that one replica rebuilt. Profiler labels cannot identify the store, because Pebble resets them as the panic unwinds.

Two cases still looped. A compaction that panicked before its first table had not been attributed to its store, and a store whose cell had no leader to rebuild
it was opened again. A store that has ended two processes now stays closed.

**A patched Pebble works.** Three deferred calls, in `flush1`, `compact1` and `compactAndWrite`, turned a panic into an error and a call of the logger's
`Fatalf`, which fails the store. With a panic injected at each of five points, among them the merge and the write of the manifest, the process survived, and the store
closed and opened again. Without a published fork, the repository would have to carry the 116,000 lines of Pebble that it links, more than its own source. That has not been
adopted. Only [a malformed table with valid checksums](bugs/storage-crash-loop.md) is known to cause such a panic.

## Another account's PUT while a bucket is emptied

**Problem.** Its p99 in `EmptyingBucket` stayed above that of 556257d. [range-cache](range-cache.md) blamed the
hashed release keys. All runs below are on ten cores of a 32-core Xeon VM, whose other cores and disk were busy.

Timestamps on the leader, for 500 deletions of 1,000 objects, each an entry of 211 KB. One run, in ms:

| A PUT that arrives with the deletion waits for | Median | Mean of the slowest 40 |
|---|---|---|
| The deletion's evaluation | 1.9 | 2.1 |
| Its replication, of which the sync is 1.1 | 1.9 | 3.4 |
| Its apply, of which about 70% is searching the skip list | 2.6 | 3.2 |
| The PUT's own entry | 2.4 | 4.8 |

The release keys explain the apply, but not the last row. With fewer than 16 waiting commands only one entry was in
flight, so the PUT's commit began after the deletion's apply. That append also told the followers to apply the deletion.

Five alternating rounds of `EmptyingBucket/objects -large-count 500000`, in ms. Each row adds to the one above.

| Build | PUT p99 | DeleteObjects p50 |
|---|---|---|
| 556257d | 10.0, 11.2, 13.0, 13.9, 12.0 | 6.1, 6.0, 7.6, 7.3, 7.3 |
| 101d82f | 11.7, 12.8, 13.8, 13.0, 15.3 | 8.1, 9.0, 9.9, 8.6, 10.3 |
| A deletion of 256 objects or more is a bulk command | 14.9, 12.7, 12.8, 12.0, 14.9 | 9.2, 10.1, 7.1, 8.9, 10.5 |
| Entries may follow a bulk entry in flight | 9.3, 10.9, 10.6, 10.4, 10.1 | 8.3, 10.3, 9.0, 8.9, 9.8 |
| **Reused key buffers, one allocation for results** | 8.8, 10.3, 9.5, 10.7, 10.4 | 7.9, 8.4, 8.3, 8.9, 8.6 |
| Grouped prefetch of cached rows (removed; f41c6f1) | 11.2, 11.7, 13.7, 11.2, 9.8 | 7.9, 8.7, 7.7, 8.6, 8.1 |

The first change gains nothing alone; it marks the entry for the second. Why the prefetch cost the PUT was not found.
Three further alternating rounds, with the row in bold as "After":

| Measure | 556257d | 101d82f | After |
|---|---|---|---|
| Objects: PUT p99 | 12.7, 14.4, 14.3 | 14.3, 13.1, 13.7 | 11.1, 12.2, 11.9 |
| Objects: DeleteObjects p50 | 6.9, 7.5, 7.3 | 10.4, 9.4, 9.3 | 9.9, 8.7, 9.1 |
| Objects: GET p99 | 2.7, 3.1, 2.5 | 4.3, 3.7, 3.2 | 4.0, 3.8, 4.5 |
| Objects: LIST p99 | 6.3, 6.8, 6.0 | 7.0, 6.6, 6.0 | 6.9, 6.7, 7.5 |
| Versions: PUT p99 | 24.2, 23.7, 21.9 | 17.8, 16.6, 20.8 | 13.8, 14.3, 14.6 |
| Versions: DeleteObjects p50 | 17.7, 16.5, 16.1 | 15.2, 14.4, 17.1 | 16.4, 16.6, 16.1 |

The PUT's p99 was below that of 556257d in all eight rounds. On this machine 101d82f was only 6% above it on average,
against 23 to 52% on the idle EPYC VM, where the change has not been run. **DeleteObjects and the GET remain slower.**

| Other effects, three alternating pairs | 101d82f | After |
|---|---|---|
| Saturated `Interfaces/DeleteObjects/1000`, calls/s, in runs under a second | 144, 127, 152 | 230, 213, 203 |
| `MoveUnderLoad`, 2 million objects at 10,000 calls/s: seconds | 3.6, 3.8, 3.6 | 3.1, 3.3, 3.6 |
| Its neighbours' p99 during the move, ms | 8.9, 6.4, 48 | 11.5, 5.1, 7.4 |

`cpu-per-call` resolves no difference. Eight alternating pairs at 18,750 calls/s gave 208 to 234 µs before (mean 219)
and 206 to 246 after (221). The p99 was higher afterwards in six of them, so eight simultaneous pairs at 9,000 calls/s
followed, on exchanged cores. They gave 189 to 228 µs (209) against 196 to 221 (211), and a higher p99 in three.

| Rejected | Reason |
|---|---|
| Huge pages for the C heap, and so for memtables | The apply's p99 rose from 5.0, 5.7, 4.2 to 9.1, 7.9, 9.1 ms |
| Pipelining behind entries of 64 KiB | Needs an exception for the full batches of a saturated leader |
| Evaluating with the rows that the prefetch read (not built) | A stale row would release the wrong location |

Huge pages took the apply's median from 2.6, 3.1 and 2.1 ms to 2.1, 2.6 and 2.2. A wrong guess was that the log's
segment rotation makes the tail: only 4 of the 24 slowest deletions overlapped a rotation or another blocking sync.
