# Paused proxies and starved replicas, repeated

**Case:** J27.

**Found by** the benchmarks of [proxies](../proxies.md#silent-proxies-and-a-leader-that-cannot-receive).

**Method.** Those benchmarks ran once each on real processes, with data in tmpfs. The nodes' cores were shared with other work, at a load average of 30 to 45 on 32 cores.
The last run had the [expiry of queued writes](write-queue-expiry.md), and the others its parent commit.

| Benchmark | Calls/s; listings per burst | Calls | Failed | Slowest GET; PUT, ms | Elections |
|---|---|---|---|---|---|
| `PausedProxies` | 9,000; 0 | 216,026 | 0 | 35; 331 | 0 |
| `StarvedReplicas`, at a third of its load | 3,000; 100 | 72,903 | 0 | 413; 171 | 0 |
| `StarvedReplicas` | 9,000; 300 | 218,393 | 0, but some in the warm-up | 2,085; 1,674 | 0 |

**A paused proxy still delays writes, also below capacity.** The delay is the client's detection time: it pings after 0.1 s and waits 0.2 s.
Reads are hedged, and writes are not. Shorter timeouts were not tried, since the present ones already expire on busy proxies. This stays
`shared-node-latency`, with `TestKnownIssueLostProxyDelaysTheCallsOfAnotherCell`. [lost-proxy-delay](lost-proxy-delay.md) later shortened the delay.

**The starved replicas lack capacity.** Each shares its core with 24 busy processes. At a third of the load no call was retried. At the full load there were 27,854
retries, and calls of the warm-up failed after waiting for three quarters of their timeout. No defect showed. This stays `failures-near-capacity`, with
`TestKnownIssueReducedCapacityFailsCalls`.
