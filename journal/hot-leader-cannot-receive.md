# A hot leader that cannot receive, repeated

**Case:** J28.

**Found by** `BenchmarkHotLeaderThatCannotReceive`, which failed 6 of 742,000 calls in one of three runs ([proxies](proxies.md)). Reads that wait 0.8 s at the
deposed leader were the suspected cause.

**Method.** The benchmark ran once at each load, as in [proxies-below-capacity](proxies-below-capacity.md). Each run blocks the links to the leader six times for 6 s,
while clients can still send reads to it. The second run had the [expiry of queued writes](write-queue-expiry.md).

| Calls/s; listings per burst | Calls | Failed | GET p99; slowest, ms | PUT p99; slowest, ms | Elections |
|---|---|---|---|---|---|
| 7,000; 750 | 370,858 | 0 | 1,215; 2,598 | 1,742; 2,259 | 6 |
| 14,000; 1,500, the original load | 742,467 | 0 | 1,290; 2,651 | 1,707; 2,259 | 6 |

**No failure reproduced,** and nothing was changed. One run at the original load does not exclude one that showed in a third of the runs. A read at a deposed
leader still waits for its timeout there, and no run isolated those reads. The slowest call used about half of its 5 s at both loads. Failures during a
minority fault stay `failures-near-capacity`, with `TestKnownIssueReducedCapacityFailsCalls`.
