# A hot bucket on pinned cores

**Cases:** J25, J28.

**Found by** runs on real 1-core machines, which failed calls with a hot bucket or cold caches ([real-machine-runs](../real-machine-runs.md)).

**Method.** See [capacity-limits](capacity-limits.md#attempts-on-pinned-cores). Six 1-core nodes with caches of 64 MiB had 8 cells and 3 million objects. `bench` sent `skewed.yaml`
at 8,000 calls/s from 384 clients, without a warm-up. The generator shared two cores with the control nodes. The nodes' cores were 24 to 46% busy.

| Case | Calls | Failed | Slowest, ms |
|---|---|---|---|
| 1 s after all nodes were killed and restarted | 159,697 | 0 | 231 |
| The busiest node is paused | 120,176 | 0 | 767 |
| The busiest node is killed | 120,478 | 0 | 261 |

The first and the last run are void for a send lag of 23 and 72 ms, so their percentiles are omitted. No defect showed. The runs say nothing about a cold disk, or about
the cost of packets on real machines. Those failures stay in the known issues as `failures-near-capacity`, with `TestKnownIssueReducedCapacityFailsCalls`.
