# Clients that started together stopped small nodes

**Case:** J34.

**Found by** runs on real machines, where 2,000 clients overloaded 12 nodes for several seconds ([request-path](../request-path.md)).

**Method.** See [capacity-limits](capacity-limits.md#attempts-on-pinned-cores). 2,000 clients on six cores started together against three nodes with two cells, and
repeated `New` until it succeeded. Once all were connected they sent 1,200 calls/s. A client that was already connected sent 1,000 calls/s. Runs took 32 s.

| Nodes | Figure | Before | After |
|---|---|---|---|
| One core each, with and without `ConnectAll` | Slowest call of the connected client | 3.3, 2.6 s | 47, 186 ms |
| | Failed calls of new clients | 0, 0 | 0, 1 |
| One core for all three; two runs with `ConnectAll` and one without | Failed calls of the connected client, of 32,000 | 29,233; 22,907; 27,101 | 0, 0, 0 |
| | Its slowest call | The timeout | 199, 297, 268 ms |
| | Failed calls of new clients | Most | 0, 0, 30 |

That one core is under half busy with the calls alone. Before the fix, two of its three runs had not recovered by their end.

**Cause.** Every connection's handshake was a runnable goroutine. They shared the CPU equally, so they reached their timeout together and were
repeated. The event loop waited behind them too.

**Fix.** One handshake per core computes at a time. It holds no slot while it waits for its peer, and loses it after 1 s, because it may be reloading certificates
from a stalled disk. Handshakes that the server has answered come first, and then the newest.

| Rejected option | Reason |
|---|---|
| A slot for the whole handshake | A few silent or distant peers would block all others |
| The oldest first | Under lasting overload, each would start just before its timeout |

**What remains** is a lack of capacity. On the single core, `New` timed out 1,031 to 1,243 times, and the last client was connected after 13 to 15 s. `New` also asks
a further endpoint every 25 ms, which multiplies the handshakes of slow nodes; that is unchanged. A router's port got the limit [later](router-handshake-collapse.md).

**Cost.** A mutex and a timer for each read of a handshake. Under overload, an early client can wait for later ones.

**Tests.** `TestServer_CompletesABurstOfHandshakesThatExceedsTheirTimeout` connects no client without the limit. `TestServer_SilentPeersDelayNoHandshake` and
`TestServer_StalledHandshakesLoseTheirSlots` guard the slots. `TestKnownIssueBurstOfClientsFailsFirstConnections` shows what remains.
