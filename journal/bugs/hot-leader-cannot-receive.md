# A hot leader that cannot receive, repeated

**Case:** J28.

**Found by** `BenchmarkHotLeaderThatCannotReceive`, which failed 6 of 742,000 calls in one of three runs ([proxies](../proxies.md)). Reads that wait 0.8 s at the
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

## Ten runs of each variant

These ran alternately with the fixes of [lost-proxy-delay](lost-proxy-delay.md) and [silence-after-an-answer](silence-after-an-answer.md), on eight shared cores, at 7,000 calls/s
and 750 listings per burst. Each run had six faults and six elections. The second variant resets the links between the leader and all other nodes for 3 s. It is replaced at
once, and clients still send reads to it. The figures are ranges over the runs.

| Variant | Calls per run | Failed | GET p99; slowest, ms | PUT p99; slowest, ms |
|---|---|---|---|---|
| The leader cannot receive | 371,000 | 0 in all ten | 1,100–1,290; 1,964–3,111 | 1,640–1,925; 2,170–3,049 |
| The leader is deposed | 199,000 | 0 in all ten | 250–557; 956–1,545 | 255–568; 397–865 |

No call of 5.7 million failed. Nor did any in three runs before those fixes, two of the first variant and one of the second with faults of 6 s. The clients repeated 907 to 2,645
calls per run after a proxy's timeout. The original load of 14,000 calls/s was not repeated, and the cause of its 6 failures remains unknown.
