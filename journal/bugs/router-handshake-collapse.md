# Callers that connected together failed a router's other calls

**Found by** an independent tester of the [limit on handshakes](handshake-collapse.md). The previous release has the bug too.

**Cause.** The router's port had no such limit. The limit alone also did little on one core: with one processor, each handshake ran until it had freed its slot.
So none waited in the limiter, and all preceded the calls in the scheduler's queue. A node has a second processor for its event loop.

**Fix.** `transport.NewTLSListener` completes handshakes under the same limiter before `net/http` gets the connection. A node's HTTP port uses it too. A handshake
yields its processor once it has a slot, so the other runnable ones move into the limiter's queue.

**Measurements.** A connected caller sent 12,500 calls to a router on one core, with mutual TLS. Each figure is one run; the first is the tester's.

| Its failed calls | 5,000 new gRPC callers | 8,000 new JSON callers |
|---|---|---|
| Before | 1,699 | 8,528; 544 callers connected |
| The limiter alone | 11 | 3,029; 2,711 connected |
| With the yield | 0, slowest 219 ms; all connected in 4.3 s | 0, slowest 743 ms; all connected in 5.6 s |

**Rejected.** A lazy handshake in `net/http`'s goroutine does not tell the limiter when it has ended.

**Cost.** One pass through the scheduler for each read of a handshake, on nodes too. A handshake that needs to wait for a slot fails 5 s after its connection was accepted.

**Tests.** `TestTLSListener_CompletesABurstOfHandshakesThatExceedsTheirTimeout` fails with `tls.NewListener`, and
`TestHandshakeLimiter_RunsOtherGoroutinesBeforeABurstOnOneProcessor` without the yield. `TestBurstOfHandshakesYieldsToOtherGoroutines`
failed 10 of 10 runs if the router used `tls.NewListener`: 99 of 100 handshakes were answered before the last one could start.
