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
