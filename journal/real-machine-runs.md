# Runs on real machines after the request path's redesign

[Performance](../docs/reference/performance.md) has the current figures. These are the earlier and the failed runs.

## `quarter`, alternating with 4b33124, 20 s each

| Build | GET p50, ms | GET p99, ms | PUT p99, ms | µs per call |
|---|---|---|---|---|
| 4b33124 | 8.7 to 11.3 | 46, 47, 47, 64 | 53 to 82 | 169 to 185 |
| Quorum reads, proxies, event loop | 9.2 to 13.8 | 31, 39, 28 | 35 to 42 | 136 to 148 |
| Floor | 2.9 | 22 | 35 | 95 |

## `deep`

The nodes are still short of CPU. One busy node spent 25% in user code, 36% in the kernel, 10% in interrupts and 11% as
steal time, with 325 disk flushes per second. Slow leaders transferred 728 leaderships in the first seven minutes, each
to a colder cache. Whether those transfers help or harm here was not tested.

The restart of all nodes was measured with too short a load, which ended before every cell had answered a probe. The
next load, of a failover, started before the caches had recovered, and failed calls before its fault.

## `dense`: the backup host's disk filled

The S3 server had 24 GiB, which filled during the import of 50 million objects. For 14 minutes no upload succeeded. No
call failed, and `status` reported `backup_lagging` and `backup_failing`. The import took 566 s. The move copied its
records and then waited for the backup, as designed, until the backup was disabled after 502 s. So neither duration
says anything about speed, and the audit of that bucket did not run. Once the store had space again, three or more
cells reported `backup_damaged` for the missing interval, and the two that were examined had a new restorable interval.
Give that host 64 GiB.

## `half` and `wide`

`half` failed 269 calls, against 1.9% with 4b33124. `wide` failed 1.8%, against 0.9% on other machines. Its hottest
bucket failed 99 calls in the first 10 s, and then 37,000 to 87,000 in each 10 s. A relief copy would start at about
that time, but no node's log was kept, so the cause is unknown. `hot-13000` on `skewed` has the same rate on one cell.

## `deep` on a slower set of machines

The import took 984 s instead of 746. Part of that was the cell's new checks, whose stored fingerprints a preload now omits. Every
node was then saturated at 24,000 calls/s: 26% in user code, 39% in the kernel, 8% in interrupts, 18% steal time and 6% idle, with
9,000 TCP segments per second including the tunnel's. The process got about a quarter of its core. Lookups took 22% of that.

| Load, in this order | Failed calls | p50, ms |
|---|---|---|
| 150 s after a restart; 470 ordered and 181 slow-leader transfers, start included | 25,639 in 150 cells | 100 |
| 60 s more, with automation paused | 9,832 | 102 |
| 60 s after a restart, paused, without slow-leader transfers and with one read round in flight | 25,166, of which 13,455 in the first 24 s | 117 |

The guess was that the transfers cause the failures. Without them the failures lasted longer: 11,711 after the first 24 s, against
1,316 in the second run, which had not restarted. So they stay. The machines lack the CPU for the packets of this rate.

A power loss of all nodes followed, with the page cache dropped. Half of the calls succeeded again after about 37 s, and 90% after
53 s. When the load ended after 64 s, at least one cell had not yet acknowledged a probe, and the generators had dropped 107,705
calls. The run is void.

**Not fixed.** A leader evaluates its writes behind admission, where they cannot expire. See [event loops](event-loops.md).

## The runs behind the current figures

The set of machines was slower than the one below: the floor of `dense` cost 124 µs per call instead of 93.

| Commit | Runs |
|---|---|
| 3874654 | `dense`: the comparison with 4b33124, the first of the two first snapshots, the steady state, the rack, the drain, the import and the move |
| 4149b35, which only raises [the admission limit](admission.md) | `dense`: the second first snapshots (GET p50 22.7 and p99 82 ms; PUT p99 96 ms) and the restore. Both regions of `skewed` |

No later commit has run on real machines.

- **`dense` after a restart.** Admission queues held 1 to 2 s for about 12 s, and 49 calls failed. 4b33124 failed none after its
  restart. That is one run each; see [node-restart](node-restart.md).
- **The drain.** The backup store had 56 GiB and filled again, and the nodes were saturated. A drain with a working store has
  still not run. The steady state had 17,013 impaired account-seconds.
- **`quarter`**, alternating with 4b33124: GET p50 8.9, 8.2 against 9.2, 10.8 ms; GET p99 28, 29 against 59, 74; PUT p99 35, 41 against
  60, 96; 162 to 166 µs against 200.
- **`skewed`** with a killed and a paused proxy failed no call at 386a7d0.

| `skewed` from cold caches, slow set | Failed calls | Hot p99 after 5 s, ms | Ratio after 60 s | Neighbours' ratio |
|---|---|---|---|---|
| 3874654, 120 s | 49, 2,120, 6,755 | 266, 2,214, 3,238 | 0.77, 2.23, 1.79 | 1.04, 1.17, 1.13 |
| 4149b35, 120 s | 2,690, 3,508 | 1,240, 465 | | 1.35, 1.11 |
| 4149b35, 15 s, alternating with the next row | 0, 0, 0 | | | |
| 386a7d0, 15 s | 1,105, 0 | | | |

The last two rows suggest that the machines, and not a regression, explain the difference from the 0, 6, 0 below.

In the run with 2,690 failures, the slow leader transferred its leadership to a follower that had its own backlog of reads. A patch
made a hot follower decline transfers while its calls wait over 250 ms. Its ten runs started, but the controlling machine was
shut down before their results were fetched, and they are lost. The patch was discarded unmeasured. It could also block the
balancer's transfers. It is the first thing to try again.

Those 224 machines stayed up for 22 more minutes, which exceeded the budget by 60 core-hours. Give every run a timeout that
releases its machines, and fetch the results after each scenario.

## Figures of the faster set of machines, around 246a63e

‡ marks an earlier build, which scheduled batches and follower reads differently.

### The `dense` layout

48 nodes of 4 cores, 200 million objects, and 300,000 calls/s from 384 clients.

| One run from cold caches | Floor | This release, 60 s | Previous release, same machines, 40 s | Target |
|---|---|---|---|---|
| Failed calls | 0 | 0 | 0 | 0 |
| GET p50; p99, ms | 3.0; 29 | 11.1; 41 | 10.2; 46 | Half of the previous: **missed** |
| PUT p50; p99, ms | 8.2; 59 | 14.9; 52 | 13.5; 55 | p99 30% lower: **missed** |
| Worst cell's GET p99, ms | 67 | 66 | 77 | Twice the region's |
| Impaired account-seconds | | 4,267 | 8,893 | A tenth: **missed** |
| Node CPU per call, µs | 93 | 134 | 167 | The floor's plus 50 |

| Fault | Failed calls | Result | Target |
|---|---|---|---|
| A rack is paused for 15 s | 0 | p99 of 72 ms during the pause | |
| 30% of the nodes are drained | 0 | 26 s, at 2.1x the p99 | 1.5x: **missed** |

| Case, with backup to an S3 server ‡ | Failed calls | Result | Target |
|---|---|---|---|
| Steady state | 0 | GET p99 of 43 ms and 136 µs per call; 49 ms and 134 µs before the backup | |
| First snapshots | 0, 0 | 57, 52 s, at 0.98x, 0.89x the p99 | |
| A bucket of 50 million objects moves while the store is full | 0 | Slowest call 373 ms | 100 ms: **missed** |
| A destroyed cell is restored | Only its own | 18 s, with 0.16 s of writes lost | 60 s; 5 s |
| Five minutes of power losses, pauses and partitions | 0 | Slowest call 1.6 s | |
| Then every node is killed and restarted | For 5.3 s | Every cell serves after 6 s; the audit passes | 5 s: **missed** |

On `quarter`, a rolling upgrade from the previous release under its clients' load failed no call ‡. One cold bucket at
100,000 calls/s from 384 clients failed 253,275 calls there ‡, which **misses** the target of 0.

### The `skewed` layout

48 nodes of 1 core and 3 of 4 cores. One bucket gets a quarter of 20,000 calls/s from 384 clients.

| Three fresh regions, 120 s each | Result | Target |
|---|---|---|
| Failed calls | 0, 6, 0 | 0: **missed** in one warm-up |
| Hot bucket's p99 after 5 s, ms | 288, 102, 129 | 150: **missed** once |
| The same after 60 s, as a ratio to the region's | 1.5, 1.4, 0.8 | 2 |
| p99 of other cells on the hot cell's nodes, as a ratio | 1.32, 1.11, 1.13 | 1.25: **missed** once |
| GET p99, ms | 92, 58, 61 | |
| CPU per call, µs | 544, 525, 516 | |

| Case | Failed calls |
|---|---|
| One proxy is killed and one paused | 5, in the warm-up: **missed** |
| The hot cell's leader and the control cell are killed ‡ | 0 |
| The hot bucket changes; gets ascending PUTs; has one hot key ‡ | 0 in a void run; 0; 0 |
| No hot bucket ‡ | 0, without a proxy or a move |
| A bucket of 13,000 calls/s ‡ | 119,219: **missed** |

### The `half` and `wide` layouts

| One run on 493 machines, mostly of 1 core | Failed calls | Result | Target |
|---|---|---|---|
| `half`: 2,048 cells, 150,000 calls/s, 60 s from cold caches | 269 | GET p99 of 77 ms; PUT p99 of 108 ms | 0: **missed** |
| `half`: the three nodes of a cell are killed | 9,551 in other cells | Void: generators did not send 9,519 calls | 0: **missed** |
| `wide`: 128 cells, 300,000 calls/s, 60 s from cold caches | 326,291 | All in the cell of a bucket with 13,000 calls/s | 0: **missed** |
| `wide`: three losses of a cell | 0 in other cells | Their p99 is 0.77x, 1.13x, 1.11x | 1.05x: **missed** twice |

### The `deep` layout

48 nodes of 1 core and 4 GiB, 2.4 billion objects, and 24,000 calls/s with a garbage collector. One run each ‡. These
nodes are short of CPU, mostly in the kernel.

| 30 minutes from cold caches | Floor | Result | Target |
|---|---|---|---|
| Failed calls | 0 | 15,426, of which 643 after the first two minutes | 0: **missed** |
| GET p50; p99, ms | p99 of 54 | 24; 240 | 2.5x: **missed** |
| PUT p50; p99, ms | p99 of 85 | 33; 413 | 2.5x: **missed** |
| Drift of the p99 | | 0.98x | None |
| CPU per call, µs | 309 | 665 | |
| Disk bytes per object | | 86 | 100 |
| Peak memory of a node, GiB | | 1.7 | 1.95 |

| Case | Result | Failed calls | Target |
|---|---|---|---|
| Import, without other load | 67,000 objects/s per node core | | 100,000: **missed** |
| A leader's node is killed, within a minute of a restart of all nodes | | 1,110 | 0: **missed** |
| Repair of a node, after the repair delay | 72 s, at 2.4x the p99 | 5,733 | 2 minutes; 1.5x and 0: **missed** |
| Repair of a rack, after the repair delay | 456 s | 31,552 | 5 minutes and 0: **missed** |

While one cell is flooded (`FloodedNeighbor` in `./test/requestpath`) ‡, the other cells of its nodes have a p99 of 31
and 26 ms, which **misses** the target of 1.25x their usual p99.
