# A lost proxy delayed the writes of another cell by 0.33 s

**Case:** J27.

**Found by** an [independent check of the promises](../promise-check.md), and repeated in [proxies-below-capacity](proxies-below-capacity.md). Any data node can be
the proxy of a hot cell, so the loss of one cell reaches another cell's calls.

**Cause.** The client pinged a proxy after at least 0.1 s and waited at least 0.2 s, although its calls took 1 ms. It also sent new calls to a silent proxy for
0.2 s. Reads are hedged, and writes are not.

**Fix.** The client pings the proxy of a waiting call once per timeout, and repeats the call directly if a ping is unanswered for that long. The timeout is twice the
client's mean latency or a quarter of the call's age, and at least one tick of 10 ms. New calls avoid a proxy whose ping has timed out. A needless repetition is
safe, because it carries the same request ID and deadline.

**Method.** Real processes with data in tmpfs. Nine pinned nodes and the generator shared eight cores of a machine with a load average of 60 to 170. Its speed
varied, so figures of different tables are not comparable. The change is in the client. The last runs of the new version also had the further pings of [silence-after-an-answer](silence-after-an-answer.md).

| `PausedProxies`, 9,000 calls/s; these runs did not alternate | Old | New |
|---|---|---|
| PUT p99, ms | 325, 325, 325 | 7, 7, 12 |
| Slowest PUT, ms | 413, 366, 338 | 31, 28, 35 |
| Slowest GET, ms | 64, 413, 38 | 46, 28, 66 |
| Failed calls of 216,000 | 0, 0, 0 | 0, 0, 0 |

| `StarvedReplicas`, 6,000 calls/s | Old | New |
|---|---|---|
| GET p99, ms | 831, 654, 752 | 592, 708, 900 |
| PUT p99, ms | 831, 535, 628 | 737, 456, 1,514 |
| Thousand proxied calls | 109, 114, 117 | 112, 117, 115 |
| Calls repeated after a proxy's timeout | 0, 0, 0 | 0, 0, 4 |
| Failed calls of 146,000 | 0, 0, 0 | 0, 0, 0 |

**Cost.** A ping for a proxied call that takes over twice the mean, and at most one unanswered per connection. A proxy that stalls for 10 ms can get its calls
repeated. No connection is added, because the direct one exists already. The highest rate was not measured with the final timeout.

## Options that failed

**Proxies only on the nodes of the call's own cell.** That would remove the coupling, and was built for a region with one cell. Those nodes are hot themselves
and send their clients away, so about a quarter as many calls were proxied, or fewer. It failed calls without any fault, and was undone.

| `StarvedReplicas` | Any node | The cell's own nodes |
|---|---|---|
| 6,000 calls/s: failed calls | 0, 0, 0 | 28, 0, 0 |
| The same: GET p99, ms | 1,036, 1,144, 1,056 | 2,547, 1,514, 1,925 |
| 9,000 calls/s, beyond the capacity: failed calls | 4,167, 28,356, 21,498 | 48,888, 47,009, 47,054 |

**Shorter timeouts.** They help a cell whose calls are slow, and slow one that is short of CPU.

| Ping interval; timeout, in mean latencies | Slowest call at 121 ms, after a loss, ms | `StarvedReplicas` at 6,000 calls/s: GET p99, ms | Timeouts |
|---|---|---|---|
| 2; 4, the old version | 717 | 1,144, 1,398, 865 | 0, 0, 0 |
| 0.5; 0.5 | 215 | 1,316, 2,305, 1,370 | 1,697, 3,431, 3,092 |
| 0.5; 2 | 359 | 1,813, 1,545, 1,168, and a fourth run failed 16 calls | 177, 11, 0 |
| 2; 2, the fix | 528 | See above | |

The first figure is from the simulated clock. The third row was slower even without timeouts, probably from the CPU time of its pings; that was not isolated.

## What remains

A call that a proxy holds when it is lost must be sent again, which takes a detection and a second execution. Only a second copy of every call, or no proxy outside
the cell, avoids that. The first doubles the packets that proxies exist to save, and the second failed above. So such calls still take 20 to 30 ms longer, or about
four mean latencies if that is more. That stays in `shared-node-latency`, with `TestKnownIssueLostProxyDelaysTheCallsOfAnotherCell`.

**Tests.** `TestClient_WritesOnceAndWithoutALongWaitWhenItsProxyIsPaused` now allows 30 ms instead of 400, and took 310 before.
`TestCallsOfALostProxyAreRepeatedPromptly` failed before. The work also found [calls that waited until their timeout](silence-after-an-answer.md).
