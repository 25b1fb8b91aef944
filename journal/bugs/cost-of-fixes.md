# What the fixes cost on the request path

`BenchmarkUnbatchedCalls` and `BenchmarkSaturation` of `test/requestpath` ran alternately on 2a452cb and 4eafd7d, three times each, on an otherwise
idle virtual machine with 32 AMD EPYC cores. No call failed.

| Measure | 2a452cb | With the fixes |
|---|---|---|
| Saturation, calls/s | 244,099, 283,848, 293,432 | 277,169, 301,343, 269,992 |
| Saturation, CPU per call | 44.8, 38.9, 37.3 µs | 38.4, 36.7, 39.8 µs |
| Unbatched, CPU per call | 182, 180, 170 µs | 166, 166, 175 µs |
| Unbatched, GET p99 | 6.6, 4.4, 4.8 ms | 3.9, 4.8, 4.1 ms |
| Unbatched, PUT p99 | 10.8, 7.9, 8.0 ms | 6.7, 8.4, 6.4 ms |

Every pair of ranges overlaps, so these runs show no cost. They have no backup, move, import or failover; the entry of each fix gives its cost there.

The same runs were repeated with b6428e9. No call failed.

| Measure | 2a452cb | b6428e9 |
|---|---|---|
| Saturation, calls/s | 235,126, 303,930, 310,586 | 280,730, 294,827, 298,349 |
| Saturation, CPU per call | 45.3, 36.2, 35.5 µs | 38.9, 38.3, 37.5 µs |
| Unbatched, CPU per call | 191, 162, 171 µs | 169, 172, 172 µs |
| Unbatched, GET p99 | 5.5, 4.0, 4.4 ms | 3.8, 4.5, 4.1 ms |
| Unbatched, PUT p99 | 8.9, 6.4, 8.0 ms | 6.1, 7.1, 6.7 ms |

The ranges overlap again. At saturation the medians are 3% fewer calls and 6% more CPU per call, which three runs cannot tell from noise.

A third series used 8d003b3. No call failed.

| Measure | 2a452cb | 8d003b3 |
|---|---|---|
| Saturation, calls/s | 226,768, 301,506, 314,849 | 279,965, 291,661, 301,048 |
| Saturation, CPU per call | 46.9, 36.9, 35.5 µs | 39.2, 37.8, 36.7 µs |
| Unbatched, CPU per call | 190, 174, 162 µs | 186, 176, 178 µs |
| Unbatched, GET p99 | 6.8, 4.9, 4.4 ms | 4.1, 4.2, 4.2 ms |
| Unbatched, PUT p99 | 10.8, 8.0, 7.4 ms | 7.3, 7.0, 7.4 ms |

At saturation the median is again 3% fewer calls, with 3% more CPU per call. The first run of 2a452cb was the slowest in all three series, so a cost of a few
percent is likely.

A fourth series used 30e43d9. No call failed.

| Measure | 2a452cb | 30e43d9 |
|---|---|---|
| Saturation, calls/s | 263,054, 271,736, 305,218 | 238,641, 272,664, 297,730 |
| Saturation, CPU per call | 41.3, 39.2, 36.2 µs | 42.9, 40.2, 36.6 µs |
| Unbatched, CPU per call | 180, 186, 170 µs | 176, 190, 183 µs |
| Unbatched, GET p99 | 5.0, 5.0, 4.2 ms | 3.8, 4.9, 4.1 ms |
| Unbatched, PUT p99 | 8.0, 8.4, 7.1 ms | 7.1, 8.4, 7.4 ms |

At saturation the median rate is the same, with 3% more CPU per call. The ranges overlap.
