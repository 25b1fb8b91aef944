# A client's zone

**Problem.** With three zones, two thirds of a client's reads went to a leader in another zone, which costs a round trip
and the reply's bytes between zones. Proxies and map sources were chosen without regard to zones. A router had no `/readyz`.

**Reads.** Any replica can answer, and a follower's confirmation crosses zones once, as the leader's does. So a read goes to
the replica in the client's zone while that is healthy, and otherwise takes the usual path.

| Option | Why not |
|---|---|
| Use the zone only for spread reads and hedges | An idle region, the usual case, would gain nothing |
| Only a large weight in the draw | The local replica keeps its reads until it is that many times slower, and a small weight sends many reads across |
| Always the local replica | A slow one would be hedged at the budget of a twentieth. It is left at twice the leader's latency plus 5 ms, and tried again after 2 s |

A hot replica gets no preference, because all clients of its zone would give it one. The follower that forwards to an
unreachable leader is still the first to answer, since a local one probably shares the fault.

**Proxies.** The zone travels in the probe, which precedes the calls of each stream, so no call grows. A node keeps one pool
per zone, whose candidates start with that zone's nodes and continue with all others. A zone with under 12 connections
uses the common pool, or 30 clients in three zones would have got no proxy.

**Readiness.** "Every cell serves" would take all routers out of their load balancer for one lost cell. "A map poll
succeeded" passes in a zone that is cut off. A real read needs an account that the router may use. So a router is ready once
most nodes of one of 32 random cells answer a ping, which normally takes three pings.

**Measured** with `dev --nodes 6 --racks 3 --zones 3 --cells 8` and `bench --objects 20000 --rate 3000`, all on four cores of
a loaded machine. Loopback has no delay between zones, so this shows the cost and not the gain, which was not measured.

| Run | GET p50, ms | Failed calls |
|---|---|---|
| No zone, three runs | 0.82, 1.00, 1.06 | 0 |
| `--zone zone-2`, alternately with those | 0.91, 1.13, 1.22 | 0 |
| The nodes of `zone-2` paused for 6 s | 1.15 | 0 |
| The nodes of `zone-2` killed | 1.22 | 0 |

A first run with six racks failed 1,187 and 6,313 calls in the last two cases. Placement did not respect zones yet, and one
cell had two replicas in `zone-2`.
