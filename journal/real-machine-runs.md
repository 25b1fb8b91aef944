# Runs on real machines after the request path's redesign

[Performance](../docs/performance.md) has the current figures. These are the earlier and the failed runs.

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
