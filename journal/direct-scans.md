# Scans without Pebble's iterator, and what a read still costs

**Problem.** At a925eb3c one cell reached 0.86 to 0.91 times PostgreSQL's peak with batching clients, against a minimum of 1.2.
LIST was 5% of the calls and 22% of the nodes' CPU. The nodes used 2.8 to 3.0 of their three shared cores, so no follower was idle.

## Method

Shares are from `perf` profiles of three nodes on three shared cores, with the workload of `make bench-postgresql`, 4 clients and 1,024
calls in flight. The machine was a 32-core AMD EPYC VM with a load average of 40 to 80, where a call took 43 to 68 µs. Two builds ran
at the same time, in single runs. Such a pair differed by up to 14% in µs for a change of 1% in its profile, so shares decide.
The leader is hot under this load, and the followers answer nine reads of ten.

## The roofline

On that machine a dependent load in 512 MiB takes 440 to 460 ns, or 250 ns with huge pages. The rooflines are estimates from that,
and the other columns are shares of a profile times its CPU per call.

| µs, in the store and the index | Roofline | a925eb3c | Now |
|---|---|---|---|
| GET: two dependent loads and the reply, and five more loads for the estimated third that misses the row cache | 2.2 | 8.5 | The same |
| LIST of 100 from about six runs: their seeks in parallel, 10 KB read, 100 entries at 50 ns | 15 | 240 with the range cache, 270 without | 160 to 190 |

## Options for a LIST

| Option | LIST with the cache's upkeep, % of the CPU | Kept |
|---|---|---|
| Pebble's iterator, and the range cache for every repeated scan | 22 | No |
| Pebble's iterator alone | 24 | No |
| A merge of the runs' blocks alone | 19.1 | For a store with many writes |
| That merge, and the range cache for every repeated scan | 19.4, against 19.0 without the cache; later 17.8 against 16.8 | For a store with few writes |

A `runCursor` finds its block in the index that lookups use, and reads it from the block cache. It gives up at an error, at a table's range
deletion, without a loaded index and after 32 adjacent blocks. Pebble's iterator then continues from the same key. Replacing that iterator
entirely would have needed a second implementation of range deletions, readahead and the classification of damage.

The range cache spent 6.5% on logging, delivering and merging writes, because a follower applies 11 writes for each page that it lists.
In the two pairs above, the build with it took 54.5 against 52.6 µs and 55.7 against 52.5. **Wrong guess:** that only scans with many seeks
or tombstones need it. Listings alone then took 86 against 72 µs, and 91 against 39 in a noisier pair. So it also serves a store with at most
8 writes per scan, the limit of [the first cache](listing-cost.md). This limit was not tuned again.

| Change, alone | Before | After | Kept |
|---|---|---|---|
| Varints and hexadecimal digits by arithmetic on words. `BenchmarkSummaries`, the fastest of 8 runs, µs | 19.9 | 18.7; its median 22.2 against 22.6 | No |
| An ETag is decoded in place, and printed from a table. The same measure, later | 12.7 | 10.8 | Yes |
| A summary is also encoded in place | 10.8 | 9.3 | Yes |
| Both. Decoding and encoding entries, % | 4.9 | 3.7 to 4.4 | |
| A block index abbreviates its restarts, and builds no separator. Its search, % | 1.7 | 1.6 | Yes. It takes about 1.5 bytes more per block, and the gain is within the noise |
| A follower checks for a handoff once per batch | Not measured alone | | Yes: a GET has one dependency instead of two |
| Loading a block's keys in parallel before the binary search. Both, % | 1.9; 1.7 | 1.5; 1.9 with the values | No |
| A GET's request, key, reply and ETag in pooled memory. Allocations per call | 16.4; 17.3 | 11.6; 12.7 | No |
| The same. The allocator, and sending replies, % | 7.8 and 5.2 | 5.9 and 6.1 | No: about 1%, for strings that alias reused memory |

Pooled memory is as cold as new memory once 1,024 calls are in flight, so the budget of 8 allocations would not pay for itself.
Huge pages and profile-guided builds [had lost before](saturated-cell.md), and were not repeated.

## Result

a925eb3c against that commit with only these changes. Three alternating runs of 14 s on an idle 32-core VM, whose host was busy in the first pair.
The four workloads ran at once on eight cores each, with `bench-cpu-per-call -nodes 3 -cores 1 -replicas-per-node 1 -rate-per-node 0 -clients 4 -tls=false`.

| µs of node CPU per call | Before | After | Ratio of the medians |
|---|---|---|---|
| The workload of the comparison, 2 million objects | 40.0, 33.6, 31.5 | 35.0, 32.7, 32.3 | 0.97, **within the noise** |
| `uniform-keys`, 4 million objects in 96 MiB of cache, with the page cache | 58.4, 44.6, 44.6 | 44.2, 41.2, 43.3 | 0.97 |
| `sequential-log`, 1 million objects | 58.8, 45.3, 45.4 | 53.1, 44.7, 43.8 | 0.98 |
| LIST alone, 500,000 objects | 65.3, 61.0, 60.1 | 60.0, 54.1, 55.9 | 0.92 |

## What remains

| Part, % of a saturated cell | Cause |
|---|---|
| LIST, 17 | Seeks take 5: each run costs about a dozen dependent loads, in its index, in Pebble's block cache and in the block. Steps take 4.5, entries 4, and sorting the memtable 1.5 |
| GET, 12, and the same lookups for writes, 4 | Lookups in tables take 8. They are first touches, and the atomic operations of Pebble's block cache keep their loads from overlapping |
| Decoding, validation and admission, 7.5; replies, 5 | Flat. No function has 1% |
| Socket calls, 8; the scheduler, 4 | The kernel delivers each loopback segment within the send |
| Evaluation, apply, flushes, compactions and the log, 30 | See [the memtable](memtable.md) |

Twice PostgreSQL's rate needs 55% less. Free GETs and LISTs would give 29%. The next redesign for reads is a block cache of our own, indexed by table and
block number, so that the seeks of all runs and the lookups of a batch can overlap. It might save 7%, and was not built.

With 128 independent clients a call took 96 µs, of which socket calls and epoll took 31%, and GET and LIST 15%. That row needs fewer packets.

## Against PostgreSQL

`make bench-postgresql` with a million objects, on ten reserved cores of the busy machine, in rounds that alternate with PostgreSQL's. a925eb3c had two rounds of 6 s.
c7334d6c had three of 5 s, an hour later. It also has the changes to writes, the request path and the client. Neither was repeated on an idle VM.

| | a925eb3c | PostgreSQL | c7334d6c | PostgreSQL | Ratio now | Minimum |
|---|---|---|---|---|---|---|
| Batching clients, thousand calls/s | 57.0, 49.1 | 62.4, 60.5 | 75.2, 67.9, 74.5 | 65.7, 69.4, 65.3 | **1.13** | 1.2, missed |
| 128 independent clients, thousand calls/s | 29.2, 34.0 | 12.6, 12.3 | 42.7, 35.6, 28.8 | 13.7, 12.6, 12.9 | **2.77** | 3.5, missed |
| GET p99 at 10,000 calls/s, ms | 2.28, 6.19 | 1.44, 1.79 | 1.44, 1.53, 1.22 | 1.41, 1.56, 1.27 | 1.02 | 1.5 |
| LIST p99 at 10,000 calls/s, ms | 2.89, 6.57 | 1.75, 2.14 | 1.83, 1.79, 1.65 | 1.59, 1.79, 1.56 | 1.13 | 1.5 |

With independent clients, a call took 60, 73 and then 96 µs in the three rounds. **That rise is not explained.** The replica may have become hot, or compactions may have begun.
At 10,000 calls/s, system calls take half of the CPU, and GET and LIST 8%. The leader then uses 0.85 cores, so the queue of its event loop is the likely
cause of the remaining p99. An earlier second goroutine was not measured at this load.

## The three rows on an idle machine

d5d0eb8e on an idle 32-core VM, 1 million objects, three runs of one round of 5 s. The host delayed the second and third run by 104 and 163 vCPU-seconds.
The runs of 6d4c551 did not start, because the benchmark looks for its workload in the working directory.

| Against PostgreSQL | Runs | Median | At least |
|---|---|---|---|
| Peak with batching clients | 1.04, 1.02, 0.95 | 1.02 | 1.2 |
| Peak with 128 independent clients | 1.85, 2.00, 1.74 | 1.85 | 3.5 |
| GET p99 at 10,000 calls/s | 1.47, 1.72, 1.19 | 1.47 | At most 1.5 |
| LIST p99 | 1.37, 2.04, 1.35 | 1.37 | At most 1.5 |

All four are worse than on the reserved cores of the busy machine. In the first run the independent clients left a fifth of the nodes' cores idle, at 58 µs per call.

A repetition at e421597e alternated with 6d4c551, on a host that delayed no run by over 4 vCPU-seconds. It omitted the p99s.

| Peak against PostgreSQL | 6d4c551 | e421597e | Ratio of the median rates |
|---|---|---|---|
| Batching clients | 0.80, 0.71, 0.64 | 0.98, 1.18, 1.09 | 109,824 / 78,112 = 1.41 |
| 128 independent clients | 1.00, 1.65, 1.67 | 2.08, 2.34, 2.13 | 45,557 / 32,783 = 1.39 |

So the independent clients have not regressed from the 2.6 of an earlier comparison: with this benchmark, 6d4c551 has 1.65.
