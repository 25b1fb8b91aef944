# A drain with a full backup store, on pinned cores

**Case:** J30.

**Found by** a run of `dense`, where a drain of 30% of the saturated nodes failed 873 calls ([real-machine-runs](../real-machine-runs.md)).

**Method.** The region of [hot-bucket-below-capacity](hot-bucket-below-capacity.md) had the standard workload at 8,000 calls/s, and a backup on a tmpfs of its own. That was
filled, and two of the six nodes were drained 20 s later, while `status` reported the backup as failing.

| | Calls | Failed | p99, ms | Slowest, ms |
|---|---|---|---|---|
| Before the store is full, 10 s | 80,364 | 0 | 10 | 98 |
| Full store and drain, 60 s | 478,887 | 0 | 29 | 271 |

The drain took 4.8 s, and the remaining nodes' cores were half busy. No defect showed. The real drain copied far more data for 131 s, and its store was S3. It stays in the
known issues as `failures-near-capacity`, with `TestKnownIssueReducedCapacityFailsCalls`.
