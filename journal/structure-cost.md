# What protocol version 5 costs the request path

The tables of methods and of record kinds, the one writer of versions, history IDs, the release limit and the order by
object key all touch the path of a call. None was meant to change its speed.

`make bench-cpu-per-call` with its defaults, on an idle 32-core virtual machine: 6 nodes of 2 cores, 384 clients with TLS,
24,000 calls/s. Five alternating runs of each build, in this order.

| | 6d4c551 | f80cca2 |
|---|---|---|
| Node CPU per call, µs | 218, 214, 207, 217, 210 | 216, 215, 214, 211, 208 |
| Client CPU per call, µs | 177, 162, 158, 166, 158 | 164, 165, 161, 161, 159 |
| GET p50, ms | 1.06, 1.00, 0.98, 1.04, 0.94 | 0.96, 1.02, 0.98, 1.02, 0.96 |
| GET p99, ms | 4.2, 3.5, 3.4, 3.7, 3.5 | 3.7, 3.7, 3.5, 3.5, 3.4 |
| PUT p99, ms | 6.6, 5.3, 5.3, 5.5, 5.2 | 5.3, 5.5, 5.2, 5.5, 5.1 |
| Disk bytes per write and replica | 4,590, 4,683, 4,728, 4,645, 4,583 | 4,746, 4,613, 4,556, 4,544, 4,678 |

No difference exceeds the ranges. The send lag's p99 was 1.2 to 1.4 ms, so several generators do remove the 12 to 30 ms
of one. Keys of 1 KiB and multipart calls did get slower: see [order-by-object-key](order-by-object-key.md).

An earlier comparison, of 0d25bee with unpinned `dev` regions, is void. The hypervisor withheld up to 477 CPU-seconds of a
run, and the peak rates were 84,000 to 167,000 against 65,000 to 168,000 calls/s. The least disturbed run of each build cost 69 µs
per call at its peak.
