# Which storage mechanisms to keep

> **Superseded in part:** the removal of the range cache, by [range-cache](range-cache.md); the memtable filter, by [memtable](memtable.md).

They were tuned on one saturated cell. Each was switched off by itself on a 32-core AMD EPYC VM, with `standard` and TLS. The four variants ran at the same
time on their own cores, which were drawn anew for each of six runs of 18 s. The host was busy during the first three.

**Saturation:** one cell on three one-core nodes, a million objects. Thousand calls/s.

| Variant | Six runs | Median change within a run |
|---|---|---|
| Everything on | 42.7, 65.7, 90.4, 99.6, 98.9, 90.5 | |
| No range cache | 41.1, 69.9, 88.5, 102.7, 103.2, 90.6 | +2% |
| No huge pages | 41.6, 63.6, 87.6, 95.9, 97.9, 84.8 | −3% |
| No memtable filter | 41.6, 63.7, 83.4, 94.7, 94.5, 82.9 | −5% |

**The test region's rate per node:** 18,750 calls/s from 24 clients to eight cells on three two-core nodes, two million objects. µs of CPU per call.

| Variant | Six runs |
|---|---|
| Everything on | 125, 143, 144, (149), 184, 184 |
| No range cache | 129, 144, 142, 181, 186, (153) |
| No huge pages | 124, 141, 143, 183, (159), 188 |
| No memtable filter | 126, 130, 136, 184, 183, 186 |

In the last three runs the GET p99 was 5.6 to 9.0 ms whatever the variant, except for 82 to 88 ms in the results in parentheses. One variant per run
was hit, a different one each time, and we did not find the cause.

| Mechanism | Decision |
|---|---|
| Range cache, 660 lines and a tenth of the cache | **Removed**; 7ff9704 has it. The main job gains nothing. The loss is in [listing-cost.md](listing-cost.md): listings alone on a small data set cost 1.8 times the CPU, and a scan across tombstones is slow until the sweep. |
| Huge pages | **Removed**; 7ff9704 has them. They gained only at saturation, and found Pebble's memtable through a pointer into it. |
| Memtable filter, 64 lines | Kept. It gained in every saturated run, and the most. |

## With a cold page cache

Three one-core nodes, each in a memory cgroup that includes its page cache. The machine was heavily loaded by other work, so only counts are reliable.

**Warm-up: kept.** 8 million objects that fit in memory, reads limited to 500 per second and 50 MiB/s per node, and 6,000 calls/s from the restart on.

| Thousand failed calls of 60, three runs | First 10 s | Next 10 s |
|---|---|---|
| With the warm-up | 31, 27, 29 | 0, 0, 0 |
| Without | 51, 52, 51 | 47, 47, 46 |

A node used to warm up those of its stores that fitted. It now skips the warm-up unless all fit, because its calls never stop needing the disk. That change was not measured by itself.

**No readahead for short scans: kept, with an unproven gain.** 48 million objects in 20 cells, 420 MiB per node, uniform keys, two runs. With the rule, a call made 0.89 and 0.89 disk reads,
of 14.7 and 11.5 KiB. With Pebble's own readahead it made 0.84 and 0.84, of 10.8 and 11.4 KiB. Its ten lines stay because the first
touch of a page costs 15 to 20 µs on the test machines, where it has not been switched off.

**Releasing the processor before a disk read: not added.** We expected `pread` to block the only processor. A variant tried `RWF_NOWAIT` first, and entered the runtime's
`entersyscallblock` for an uncached block. A waiting goroutine then ran after a median of 101 to 111 µs, against 116 to 131 µs, during reads of 236 to 283 µs (three runs each). The
runtime's monitor already takes the processor away that quickly.

## Ten times more data than memory

The same nodes with 3.9 GiB of tables each, 1,500 calls/s of the standard mix with uniform keys, six windows of 12 s over the variants above.

| Measure | Result |
|---|---|
| Failed calls | 0 |
| Disk reads per call | 0.84 to 0.89 |
| Disk per object, with the log | 86 bytes |
| Anonymous memory, of a budget of 210 MiB | 149 to 157 MiB |
| Cold restart until all cells serve | 0.8 to 2.1 s; per node 610 to 780 reads and 11 to 34 MiB |
| The same with full log tails, at 500 reads per second and 50 MiB/s; one run | 2.4 s; 1,000 reads and 99 MiB |

In four consecutive minutes with a garbage collector, no call failed, reads per call were 0.94, 0.84, 0.82 and 0.82, and anonymous memory 166, 174, 178 and 179 MiB.
The GET p99 was 294, 80, 25 and 16 ms.
