# The new request path and partitions on real machines

## The questions

1. **Do reads in one round trip lower the p99 across real links?** One machine gave both answers. With a relay that adds a constant 3.4 ms the GET p99 is 0.52
   times that of 6d4c551, and on loopback it is 1.27 times. Neither has the jitter of real links, where a read that waits for two machines can meet the
   tail of either. The smallest layout with the clients and the load per node of `dense` is `quarter`.
2. **Does a hot bucket split in time on machines of one core?** On one machine a 1-core cell is relieved in 10 s, but a packet on loopback costs a fraction of
   one between machines, and 32 cores cannot give a hundred replicas a core each. A quarter of `wide` has its load per cell, its calls per client and cell, and
   its hottest bucket: 99 nodes, 32 cells, 75,000 calls/s from 40 clients. `wide` itself runs only once that passes.

## `quarter`, 6d4c551 against a925eb3c

12 nodes of 4 cores, 3 control nodes and 10 generators of 4 cores; 50 million objects, TLS, 384 clients; 17 core-hours. Both regions ran on the same machines,
and were loaded alternately. **The hosts were overloaded:** the hypervisor took 2 to 30% of a node's time, and the floor's GET p99 was 75 ms before and 31 ms after.
The first run of 6d4c551 is void for a send lag of 32 ms. No call failed, and no answer was wrong.

| Load | Measure | 6d4c551 | a925eb3c | Ratio of the medians |
|---|---|---|---|---|
| 75,000 calls/s, 30 s | GET p50, ms | 17.9, 25.6, 13.0, 16.2 | 14.9, 9.2, 10.2, 7.9 | 0.57 |
| | GET p99, ms | 122, 306, 62, 90 | 129, 64, 66, 51 | 0.61 |
| | PUT p50, ms | 25.1, 34.6, 17.2, 21.4 | 34.6, 21.0, 23.6, 21.0 | 0.96 |
| | PUT p99, ms | 158, 494, 77, 127 | 209, 129, 100, 98 | 0.80 |
| | Node CPU per call, µs | 182, 191, 180, 184 | 171, 159, 165, 163 | 0.90 |
| | Client CPU per call, µs | 110, 117, 109, 112 | 121, 120, 122, 122 | 1.09 |
| | Attempts through proxies, % of calls | 8, 10, 0, 17 | 21, 15, 19, 17 | |
| 16,000 calls/s, 20 s | GET p50, ms | 7.6, 5.3, 5.0 | 3.1, 3.8, 3.4 | 0.65 |
| | GET p99, ms | 29, 24, 16 | 18, 18, 16 | 0.74 |
| | PUT p50, ms | 10.0, 6.7, 6.3 | 6.3, 8.2, 8.0 | 1.20 |
| | PUT p99, ms | 37, 31, 19 | 24, 31, 35 | 0.98 |
| | Node CPU per call, µs | 525, 436, 442 | 342, 380, 375 | 0.85 |

The GET p50 and the CPU lie outside the ranges of 6d4c551, nearly or wholly. The p99s overlap, so they show only that the tail is no worse.
The hottest bucket was not split: its cell of 4-core nodes used proxies and follower reads instead.

## A quarter of `wide`, with and without proxies

99 nodes of 1 core, 3 control nodes and 10 generators of 4 cores; 50 million objects, 75,000 calls/s from 40 clients, of which one bucket has 13,000; 21 core-hours.
The build had the first relief of hot cells. The floor's GET p50 was 4.0 ms and its p99 59 ms. Each column is one run in a new region, so the hot bucket began on
different machines, whose speeds differ by up to 2x.

| | With proxies | With a patch that offers none |
|---|---|---|
| Failed calls from a cold start | 14,907, all in the hot cell and before second 10 | 0 |
| The hot bucket's partitions; their moves | 3; 12 and 13 s | 7; 4 to 19 s |
| The hot cell's p99 is under 200 ms from | Second 15 | Second 20 |
| Failed calls in the second minute | 0 | 0 |
| GET p50; p99 in the second minute, ms | 7.6; 56 | 5.3; 50 |
| PUT p50; p99, ms | 13.2; 77 | 9.6; 72 |
| Node CPU per call, µs | 264 | 236 |
| Calls through proxies; follower reads; hedges | 37%; 33%; 4% | 0; 25%; 4% |

At 6d4c551, `wide` lost 1.8% of its calls for as long as it ran. With 40 clients, proxies only cost.

## The same at 4a345583, with 40 and 384 clients

A replica now [stops being hot](hot-replica-hold.md) soon after its delay. 16 core-hours, on other machines. **These hosts were far more overloaded:** the floor's
GET p50 was 12 ms and its p99 201 ms, and every load is void for a send lag of 24 to 53 ms. The runs show counts, and no latency.

| | 40 clients | 384 clients |
|---|---|---|
| Failed calls from a cold start | 0 | 31,294 with the warm-up, all in the hot cell, the last before second 55 |
| The hot bucket's partitions | 3 | 4, and one more move |
| Failed calls in the second load | 0 | 0 |
| Calls through proxies; follower reads, in that load | 24%; 29% | 37%; 35% |

The new rule was not confirmed: proxies still carry a quarter of the calls. On these hosts the delay may never have ended.

## `wide` at 614c78cb

396 nodes of 1 core, 3 control nodes and 40 generators of 4 cores; 200 million objects, 300,000 calls/s from 40 clients; 124 core-hours, of which a third passed while
the machines started and 16 in the first fetch of results. One run. **The hosts were overloaded:** the floor's p99 was 331 ms for GETs and 1,370 ms for PUTs, and every load is void for a
send lag of 34 to 83 ms. No answer was wrong, and no history had a violation.

| Load | Failed calls | GET p50; p99, ms | Node CPU per call, µs |
|---|---|---|---|
| The first minute, from a cold start | **4,937 of 18 million** | 21; 389 | 273 |
| The next 45 s | 0 | 16; 373 | 243 |
| 90 s in which three cells are lost for 12 s each | 128,111 | 16; 535 | |

- The hottest bucket was split in two, and its cell failed 52 calls. The other failures began at second 35. The one whose error was kept was in cell-103, from which the balancer
  moved a bucket in 25 s. That the move caused them, as [a split can](split-relief.md), is a guess.
- **The check of other cells' calls failed, with 66,744.** The benchmark counts a call for the cell of its bucket's first key. 66,737 counted for cell-094, which has the first
  partition of the hottest bucket, while the paused cell-007 had the second. The errors that were kept name cell-007. So these are very probably the lost cell's own keys,
  but the run cannot show it. The benchmark must attribute calls by key first. The other 7 failures are unexplained.
- Proxies carried 22% of the calls of the second load, and followers answered 26%.

## Preparing `peak`

- **Attribution.** A call now counts for the owner of its key in the newest routing map of the generator's clients. The route of the calling client was rejected: a stale one
  would excuse the failure of a healthy cell's key. On 27 local nodes, a bucket was split during a load and the cell of one partition paused: 1,037 calls failed, none of another cell.
- **The preload of a large bucket.** One generator imported 183,000 objects/s into one cell on a busy machine, which makes 90 minutes for a billion. All generators now fill the
  partitions of a bucket that the first one has split.
- **The splits** took about 2 s each, one after another, and [exposed a bug](bugs/redirect-chain.md). By bisection, 63 splits and the import of 4 million objects took 23 s together.
- **Their destinations** were the smallest cells. With 64 partitions of 1.4 GB on 96 nodes, chance would put six on some disk of 8 GiB, so they are now chosen by their nodes.
