# Which storage mechanisms to keep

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
