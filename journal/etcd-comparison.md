# One cell against etcd

> **Superseded in part:** the ratios to unbatched etcd, by the first section.

`make bench-etcd` drives one cell and etcd 3.7.4 with the same generator: 3 × 2 pinned cores, sync and mutual TLS on, every
answer checked. etcd gets its best case: reads spread over all members, bounded ranges, an index of directories,
GOGC=800, a restart after the preload, no history compaction, and no versions, garbage records or retry results.

## The comparison is with batched calls

The first comparison gave 4.2x to 4.5x, and was unfair: the cellindex client coalesces concurrent calls into frames, and
the etcd client sent one RPC per call. It now also coalesces up to 128 calls into one transaction, with one transaction of
reads and one of writes in flight on each of six connections. A read-only transaction is linearizable and needs no log entry.

Three alternating runs at 556257d, on a shared machine:

| System | Thousand calls/s | µs of CPU per call |
|---|---|---|
| cellindex | 116, 123, 124 | 41, 39, 38 |
| etcd, batched | 49, 51, 44 | 90, 83, 91 |
| etcd, one RPC per call | 31, 30, 26 | 165, 155, 167 |

The ratio is 2.5x, so the target of 4x is missed. The 500,000 objects fit in both systems' memory.

## After the new request path

The request path was rewritten, the range cache removed, and each released location got a key. Did the saturated rate fall?
Each set is three alternating runs on a fresh, otherwise idle 32-core AMD EPYC VM. No call failed.

| Set | System | Thousand calls/s | µs of CPU per call | p99 in ms |
|---|---|---|---|---|
| Runs of 6 s | 556257d | 140.5, 133.7, 166.0 | 31.8, 35.1, 28.0 | 23, 26, 17 |
| | d8db12d | 139.5, 157.3, 157.8 | 34.5, 31.9, 31.1 | 23, 18, 17 |
| | etcd, batched | 45.0, 70.3, 66.5 | 97, 55, 62 | 47, 31, 32 |
| | etcd, one RPC per call | 29.7, 30.7, 31.2 | 160, 152, 153 | 197, 171, 129 |
| Runs of 10 s | 556257d | 141.7, 157.9, 162.7 | 32.7, 29.8, 28.3 | 22, 20, 18 |
| | 74fda8d | 174.3, 165.7, 155.2 | 28.1, 29.1, 31.5 | 16, 18, 19 |
| | etcd, batched | 56.8, 71.9, 66.4 | 73, 56, 59 | 43, 30, 33 |
| | etcd, one RPC per call | 34.6, 36.5, 39.8 | 136, 125, 119 | 152, 102, 92 |

The ranges of the old and new versions overlap, so neither a loss nor a gain is shown. Against batched etcd, the medians give 2.37x
at d8db12d (pairs: 3.10, 2.24, 2.37) and 2.50x at 74fda8d (3.07, 2.31, 2.34). 556257d gives 2.11x and 2.38x against the same
runs of etcd, which is faster here than on the shared machine. The CPU ratio at 74fda8d is 2.0x. The target of 4x is missed.

In a profile from a busy machine, no part dominates. These are shares of each node's CPU:

| Part | Leader | Followers |
|---|---|---|
| Memtable insertion | 15% | 15% |
| Flushes and compactions | 12% | 13% |
| LIST | 7% | 21% |
| Lookups that miss the row cache | 11% | 9% |
| Searching the row cache | 6% | 6% |
| Writing to sockets | 6% | 4% |
| Allocation | 4% | 3% |
| Receiving and decoding calls | 6% | 5% |

A write stores 2.7 keys. The keys of released locations are 18% of all. Only 2% of the keys of an applied batch overwrite another in it.

### Four attempts

Alternating runs vary by 10%, so three clusters ran at once on ten cores each, one of them unchanged, and rotated their cores.
The unchanged one did 117,000 to 136,000 calls/s.

| Change | Calls/s against the unchanged cluster, five runs, in % | Kept |
|---|---|---|
| Huge pages for the row cache's index | +3.1, +0.6, +3.3, +1.0, +4.4 | Yes. The index is now populated at start, so a slow first touch no longer meets a serving node |
| Huge pages for all of malloc, by `GLIBC_TUNABLES` | −0.3, +1.7, +4.0, +2.4, +3.0 | No: it must be set before the process starts, and its effect on the memory budget is unmeasured |
| Three pipelined entries instead of eight | −0.1, +0.8, +3.9, −0.4, +3.4 | No: the gain is unclear, and loopback does not show its cost on a slow network |
| The client counts the leader's calls in flight four times, so that followers get more reads | −3.1, −5.1, −9.4, −6.1, −0.2 | No. The guess that the leader alone limits the cell was wrong |

With 200,000 objects and runs of 6 s, 3a75434 served 168, 160 and 169 thousand calls/s, against 59, 68 and 75 for batched etcd. The new read
balancer and block cache shards of 7d9d2d6 made no difference: 161, 165 and 169, against 65, 71 and 69. The ratios of the medians are 2.48 and 2.40.

### Overload and neighbours

Three runs each, shortly before 74fda8d, on the idle VM: `go test ./test/requestpath ./test/faults -run '^$' -bench NAME -benchtime 1x`.

| Benchmark | Figure | Runs |
|---|---|---|
| `Overload` | Peak, thousand calls/s | 129.9, 149.4, 155.8 |
| | Successful calls at three times that rate, in % of the peak | 115 (void: the p99 send lag was 31 ms), 104, 107 |
| `FloodedNeighbor` | Other cells' p99 in ms, before → during | 2.3 → 21.0, 2.3 → 19.0, 2.4 → 21.4 |
| | The same cell's other buckets | 2.5 → 31.3, 2.4 → 33.9, 2.4 → 23.6 |
| | The flood's successful calls, thousand/s | 91, 71, 174 |
| `SilentCell` | Other cells' p99 in ms, 2 s before → first 2 s; three stops per run | 6.2 → 4.3, 8.0 → 4.1, 5.4 → 5.3; 14.3 → 4.2, 5.7 → 3.4, 4.1 → 3.3; 8.0 → 4.4, 4.9 → 2.8, 3.7 → 3.1 |

No neighbour's call failed. A flood still raises the p99 of the cells that share all of its nodes ninefold. In `SilentCell` the
caches are still warming, which favours the later window of each pair, so a small rise would not show.

## With quorum reads and the event loop

The saturated cell became slower. Three alternating runs of 4 s with 200,000 objects, on the idle VM, shortly before 5bd273f:

| Benchmark | 4b33124 | Quorum reads and the event loop |
|---|---|---|
| One cell, thousand calls/s | 166, 167, 166 | 145, 143, 156 |
| Batched etcd | 59, 69, 68 | 66, 66, 69 |
| Ratio of the medians | 2.43 | **2.18** |
| `Saturation` (8 cells), thousand calls/s | 288, 300, 305 | 308, 305, 324 |
| … µs of CPU per call | 39.7, 38.5, 37.9 | 35.0, 34.9, 34.4 |

A follower spent 7–9% of its CPU on repeating affected reads, and 4–5% on finding them. The following changes ran as three
clusters at once on a shared machine, with rotating cores.

| Change | Calls/s, in % | CPU per call, in % | Kept |
|---|---|---|---|
| Evaluate after the exchange, and first apply a committed barrier | +3.1, −0.8, −0.9 | −7.6, −3.9, −5.1 | Yes |
| Always apply the barrier first, which needs a leader | −11, −14, −10 | −5.1, −6.0, −5.6 | No |
| The loop adds a goroutine after 100 µs instead of 1 ms | +0.9, +2.8, −0.5 | +0.6, +1.4, +2.1 | No |
| A pool of read sets; creating them took 1.6% of a follower | Not measured alone | | No: one set now serves a batch |
| A small stack for decoding pages; stack growth took 5.7% of the generator | Not measured alone | | Yes |

With the kept changes, the cell served 97, 104 and 107 thousand calls/s there, and 4b33124 104, 112 and 116. **It was still 7% slower.**
The guess that the followers' CPU limits it was wrong: the nodes use 1.4 to 1.6 of their two cores, against 1.6 to 1.9 before.
`Store.Apply`, which is serial, rose from 17% to 23% of their CPU.

`Overload` served 92% of its peak, and 4b33124 93%. In `FloodedNeighbor`, the other cells' p99 during the flood was
**77 ms, against 21**. These are single pairs. A second pair, void for its send lag, gave 164 and 53 ms.
[event-loops.md](event-loops.md) has the cause and the fix.

### Direct writes in the client

The event loop's change had also deleted the duty cycle of direct writes. The client then wrote to its sockets under the session's
mutex, for which every call and reply of the cell waits. Socket writes took a fifth of a core of the generator.

One build switched between these variants at run time, in random order: three clusters on the idle VM, 2 s per variant and
cluster. 4b33124 ran alternately, with a mean of 139 thousand calls/s and a range of 117 to 161.

| Variant | Thousand calls/s | Cores used, least to most busy node |
|---|---|---|
| No change | 138, 136, 133, 136, 144, 151 | 1.36, 1.53, 1.83 |
| **The client's writer goroutine writes every frame** | **159, 163, 160** | 1.40, 1.47, 1.67 |
| No frame window | 130, 138, 141 | 1.39, 1.46, 1.64 |
| A quarter of the weight for reads on the leader | 145, 156, 153 | 1.48, 1.57, 1.72 |
| Two read rounds in flight on a follower | 140, 152, 163 | 1.41, 1.50, 1.73 |
| A follower does not first apply a committed barrier | 149, 126, 155 | 1.47, 1.58, 1.76 |
| Admission batches of 500 µs at most | 143, 146, 153 | 1.41, 1.55, 1.75 |
| The loop adds a goroutine at once | 156, 139, 150 | 1.65, 1.70, 1.76 |
| Flushes run before other tasks | 129, 143, 151 | 1.47, 1.57, 1.76 |
| … and socket reads, with a poll every 100 µs | 143, 126, 155 | 1.57, 1.66, 1.84 |
| … and replica tasks and log completions | 149, 136, 171 | 1.53, 1.65, 1.83 |
| … and the loop adds a goroutine at once | 136, 150, 156 | 1.59, 1.68, 1.87 |

Only the first change beat every unchanged run each time. It is kept for sessions with over 64 calls in flight, so sparse calls
still save the wake-up. The other gains are within the noise of such short runs, and were not measured on top of it. On a busy
machine, a single run showed no gain for any variant. **Wrong guess:** that the loop's scheduling limited the rate. Its variants
used more of the cores without a clear gain. Overlapping evaluation with `Store.Apply` was not tried.

The whole comparison then ran three times per commit, alternately, with three rounds each:
`make bench-etcd ARGS='-objects 200000 -warmup 1s -duration 4s'`. These are medians and ranges of the nine rounds.

| | 4b33124 | 02137f5 with the change of 41054fd |
|---|---|---|
| One cell, thousand calls/s | 163 (152–174) | 164 (144–181) |
| … µs of CPU per call | 28.9 (27.4–33.5) | 28.3 (25.8–32.5) |
| … p99 in ms | 16.8 (15.2–19.7) | 15.2 (13.5–19.4) |
| Batched etcd, thousand calls/s | 67 (57–78) | 69 (58–76) |
| Ratio of the medians | 2.42 | 2.38 |

The rates are equal within the noise. In the run with the round of 144, the VM waited 3.4 s for its host's cores, and in the others
at most 0.5 s.

### A client while all cells are down

`BenchmarkClientDuringOutage` has 2,048 cells. Session ticks took 40–52% of the CPU. The limit of 1,000 probe rounds per second
only raised the longest interval, and did not cover the checks of waiting calls. It is now a minimum interval for both.

| µs of CPU per call, one run each | Serving | Nodes paused | Nodes dead |
|---|---|---|---|
| Before | 137 | 228 | 363 |
| After | 156 | 187 | 280 |

That missed the target, no more than while serving. With dead nodes, a quarter of the rest was dialing. Since aa9a46a a client
redials a node once for all of its cells, and visits only the sessions that are due. These are three alternating runs on an idle
machine of 32 cores. An asterisk marks a p99 send lag of over 20 ms.

| µs of CPU per call | Serving | Nodes paused | Nodes dead |
|---|---|---|---|
| 17b6cba | 243, 187, 195 | 192, 139, 148 | 299, 254\*, 287\* |
| 392974f | 209, 193, 200 | 129, 111, 124 | 157, 149\*, 142 |
| 512 cells on 24 nodes, on five cores of a busy machine | 231, 235, 233\* | 212, 221, 220 | 264, 256, 214 |

The target is met with 2,048 cells. In the smaller region, dead nodes cost 14% and 9% more than serving ones in two runs; the cause
was not examined.

## Superseded: one RPC per call

Every ratio from here on is against unbatched etcd, and overstates the difference.

The machine is an otherwise idle 32-core AMD EPYC VM, and the commit f460d35. Each figure is the median and range of three
alternating runs of 8 s: `make bench-etcd ARGS='-duration 8s -workload FILE'`, with the files of `benchmarks/etcd/workloads`.

| Workload | cellindex calls/s | µs per call | etcd calls/s | µs per call | Rate; CPU ratio | Target |
|---|---|---|---|---|---|---|
| `standard` | 146,100 (139,800–153,700) | 32.5 (30.5–34.5) | 32,700 (30,300–35,400) | 142 (135–165) | 4.5; 4.4 | 4; 4 met |
| … with 4,096 in flight | 198,200 (194,700–209,500) | 27.3 | 37,900 (35,900–43,900) | 130 | 5.2; 4.8 | |
| GET | 371,000 (352,500–373,400) | 10.1 | 68,900 (64,700–74,800) | 68 | 5.4; 6.7 | 3 met |
| PUT | 83,100 (81,200–90,200) | 40.9 | 32,300 (30,100–34,700) | 140 | 2.6; 3.4 | 3 **missed** |
| LIST, 128 in flight | 50,000 (49,900–50,200) | 75.4 | 11,400 (10,700–11,600) | 438 | 4.4; 5.8 | 3 met |
| 90% GET, 10% PUT, 4,096 in flight | 293,900 (289,900–349,400) | 15.1 | 55,900 (53,700–57,900) | 87 | 5.3; 5.8 | 42,000 per core met: 49,000 |
| One bucket, PUT | 102,200 (95,100–105,400) | 33.6 | | | | 35,000 met |
| One bucket, GET | 382,300 (381,600–385,500) | 10.2 | | | | 200,000 met |
| `standard`, p99 ≤ 10 ms | 81,700 (36,400–86,100) | 50.0 | 6,300 (5,200–7,300) | 592 | 13.0; 11.9 | 10 met by the medians; the pairs gave 5.0, 13.0 and 16.7 |

GET, PUT, LIST and the last row have 200,000 objects, and the others 500,000. Unless stated, 1,024 calls are in flight.

## The missed target

For PUT the leader's two cores are the limit: it alone decodes, reads the old version and evaluates, while each follower has
more than a core idle. [write-path.md](write-path.md) has the profile and the roofline. An earlier ratio of 3.1 compared 65,500 with an etcd that did
21,400 beside other clusters on the same disk.

## The search for the highest rate

`-p99-limit 10ms -warmup 1s -duration 6s` measures a system's maximum rate, and bisects the rates below it in five steps. A step ends when two
of its runs agree. The first version decided each step by one run of 2 s and also offered rates far above the maximum.

The result is still the least stable. In the low round, one run had a p99 of 140 ms at 83,000 calls/s, and another 1,020 ms at 42,000;
no call failed. That is not diagnosed. The other 32 open-loop runs of the cell stayed under 19 ms, up to 129,000 calls/s.
[tail-latency.md](tail-latency.md) has the causes that were found.

## Before

These figures are from 3401aa0 and ff769d5, when only the leader served reads. Most ran beside other clusters, and none alternated with the table above.

| `standard` | GET | PUT | LIST | One bucket, PUT; GET | p99 ≤ 10 ms, first search |
|---|---|---|---|---|---|
| 84,800 | 178,000 | 65,500 | 10,500 | 80,600; 196,100 | 23,400, and 9,400 for etcd |

The baseline b5bbf82 did 56,100 `standard` calls/s at 49.7 µs each.

## A later check

At 18e44fe, three runs of `standard` with 200,000 objects gave 185,900, 182,400 and 145,100 calls/s, against 44,600, 43,600 and 34,400 for etcd: 4.2x each time.
