# A flood on pinned cores

**Case:** J33.

**Found by** `BenchmarkFloodedNeighbor`: a flood raises the p99 of other cells on its nodes fivefold ([event-loops](../event-loops.md)).

**Method.** See [capacity-limits](capacity-limits.md#attempts-on-pinned-cores). Three nodes hosted two cells. One account flooded a cell for 10 s with 75% GETs and 25% PUTs of 1,000
keys. Another process sent 500 calls/s to another account of that cell, and to the other cell. Each p99 is that of the last 5 s.

| Flood, calls/s | Cores of the nodes | Busiest core | Other account's p99, ms | Other cell's p99, ms |
|---|---|---|---|---|
| None | 3 | 10% | 0.7 | 0.6 |
| 10,000 | 3 | 46% | 1.7 | 1.4 |
| 40,000 | 3 | 89% | 3.7 | 5.1 |
| 200,000 | 3 | 87% | 11.5 | 6.9 |
| 100,000, of which 3% are refused | 1 | 100% | 54 | 59 |
| 50,000, half of them listings; 30% are refused | 1 | 100% | 58 | 62 |

No call of a neighbour failed, and the slowest took 99 ms. Their delay follows the use of the shared core, so no defect showed. It stays in the known issues as
`shared-node-latency`, with `TestKnownIssueFloodDelaysAnotherAccount`.
