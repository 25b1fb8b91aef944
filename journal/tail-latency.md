# The tail of one cell

> **Superseded in part:** the use of huge pages, by [storage-mechanisms](storage-mechanisms.md).

**Problem.** One cell on 3 × 2 cores held a p99 of 10 ms only up to 23,000 calls/s, and one-core nodes had a p99 of 74 to 108 ms
at 6,000 PUT/s. CPU profiles showed nothing. Execution traces (`/debug/pprof/trace`) did, once a small program listed every
interval over 3 ms in which a goroutine ran, was runnable, or was in a system call.

[etcd-comparison.md](etcd-comparison.md) has the result, and [write-path.md](write-path.md) the CPU cost. Figures marked *busy* come from
a shared 32-core EPYC VM on which one binary's peak varied between 34,000 and 60,000 calls/s. They are exploratory.

## Causes

| What the trace showed (*busy*) | Cause | Change |
|---|---|---|
| Admission workers ran for up to 19 ms while Raft readers were runnable | A slice was four times the last yield, and workers yield to each other, so slices grew to their limit | A slice is also at most an eighth of the queue delay |
| Fifteen workers started within 10 ms | The scheduler gauge ignored runnable goroutines, so a busy node looked idle | It counts them |
| On one core, the log was in `fdatasync` for 58% of the time | A system call keeps its processor until the runtime's monitor has seen it twice, up to 20 ms | Asynchronous log writes: [raft-log.md](raft-log.md) |
| Flushes and compactions | A sleep per millisecond left them most of a core, and stopped during a backlog | `scheduling.Pacer`: they get idle time, and a fifth of a core otherwise |
| The statistics scan ran for 13 to 19 ms | It never yielded, nor did snapshots and digests | The same pacer, in `NewBackgroundView` |
| Row cache fills took 8 to 22 ms under a shard's mutex | First touch of a huge page | Huge pages only for the cache's index |

A C program confirmed the last: the slowest first touch took 7 to 10 ms for a huge page and under 1 ms for a small one, presumably because
the host must back 512 pages. The cache's 16 rings fill at the same rate, so their faults came together.

## Gain of each change

One core per node, 6,000 PUT/s, single runs of 10 s, *busy*, before the log's writes became asynchronous:

| Variant | p99 ms | µs per call |
|---|---|---|
| Before | 46.1 | 248 |
| Syncs release their processor (`runtime.entersyscallblock`) | 45.6 | 259 |
| Short slices, yielding flushes, buffered tables | 18.9 | 247 |
| Both | 10.4 | 230 |
| `GOMAXPROCS=2` alone | 12.4 | 274 |

With all changes, TLS and runs of 30 s on an idle machine, that p99 fell from 53.3, 36.6 and 41.7 ms (c87c9ff) to 11.3, 7.4 and 9.8 ms (06ff513).

A spare processor is the simplest cure, and costs 7 to 10% more CPU. `entersyscallblock` needs `go:linkname`, and was dropped for asynchronous writes.

Two cores per node, `standard`, no TLS, an idle machine with two clusters, three runs each. Each row adds one change to the row above.
The machine became about 10% faster during the experiment, so compare runs in the same position; most single steps are within the noise.

| Variant | p99 ms at 55,000 calls/s | Peak, thousand calls/s | Then PUT alone, thousand/s |
|---|---|---|---|
| Before, with reads on followers | 12.5, 6.2, 6.5 | 111, 122, 126 | 51, 50, 54 |
| Syncs release their processor | 8.8, 6.4, 6.5 | 112, 123, 128 | 47, 52, 49 |
| No huge pages in the row cache | 6.9, 6.2, 7.4 | 121, 129, 124 | 45, 45, 47 |
| Tables written 128 KiB at a time | 7.1, 6.0, 6.6 | 120, 123, 131 | 49, 52, 55 |
| Paced flushes and compactions | 6.5, 6.4, 5.6 | 126, 125, 129 | 46, 47, 49 |
| Short slices, and a worker per processor | 6.1, 6.3, 5.6 | 129, 131, 136 | 50, 53, 57 |
| Bucket hints in the prefetch | 7.1, 5.3, 6.1 | 130, 131, 137 | 50, 53, 58 |
| Up to eight entries of 192 commands in flight | 5.6, 6.8, 5.2 | 135, 139, 138 | 52, 62, 51 |

The cache's index kept its huge pages because of the loss in the third row.

## Snapshots and elections under load

All *busy*, with data in tmpfs. While a one-core leader at 14,000 calls/s sent a snapshot, the p99 of each second was 15 to 26 ms
without the pacer and 3 to 14 ms with it (two runs each). The transfer took 1.5 to 1.6 s without, and 1.6 to 1.8 s with. In every run,
a few reads just after the installation took about 210 ms, with or without huge pages. That is not diagnosed.

| Fault of a two-core leader, single runs | Longest write outage | Slowest call | Failed calls |
|---|---|---|---|
| SIGKILL at 50,000 `standard` calls/s | 0.41 s | 0.82 s | 0 |
| SIGKILL at 25,000 PUT/s | 0.49 s | 0.88 s | 0 |
| SIGSTOP at 50,000 calls/s; the generator lagged | 0.92 s | 2.2 s | 0 |

In the second row the election is negligible. The kernel took 215 ms to close the killed process's sockets, the successor 100 ms to load
the retry results, and its cold caches most of the rest. An idle node closes its sockets in 101 to 116 ms, against 31 ms before it used asynchronous I/O.

## What remains

- A flush yields only when it writes a block. It has run for 10 to 18 ms without one, apparently while skipping old versions of hot keys.
- A collection's mark phase lasts 20 to 40 ms every 2 s at 70,000 calls/s, and its workers run for up to 7 ms.
- Deleting a table, rotating a log segment and syncing the generation counter still hold a processor, for 3 to 13 ms.
- Followers could index retry results as they apply them, which would save most of the 100 ms.
