# The first limit on connections closed active ones

**Found by** an independent tester of clients.

**How it showed.** With 1,024 file descriptors per process:

| Load | First fix | Now |
|---|---|---|
| 700 Go clients with TLS send 1,400 PUTs/s | 64% and 80% failed | None fails |
| 819 JSON clients of a router, and a paused leader | 378 and 312 PUTs got no response | All get one |
| 48 replicas and 460 idle connections per node | `EMFILE`, and no PUT succeeded for 35 s | None fails |

**Cause.** The first [fix](connections-stop-all-cells.md) reserved half of the descriptors, whatever the process used. That
was too much for a router or a few replicas, and too little for many. At that limit it closed the least recently used
connections, even those with a handshake or a call in progress. Their clients then connected to more nodes, which evicted
more.

**Fix.** The limiter counts the descriptors that are free, and closes only connections that have been idle for 10 s. HTTP
calls count as use, like gRPC calls. A call stream has no such count, but a Go client pings a leader that owes a reply.

Three parts of the first fix were undone. The limit by heap size and that of the HTTP port closed connections while
descriptors were free. The smaller cache of table files had no test of its eviction.

**Cost.** After a burst has used all but the reserve, a new connection waits until others have been idle for 10 s. Active
clients that need more descriptors therefore still see failures. On a loaded machine, 851 of about 42,000 PUTs failed with
800 TLS clients, and 196 with 700 and a paused leader. Without a limiter, 31,990 and 20,850 failed.

**Tests.** `TestServer_EvictsOnlyIdleClientsNearTheDescriptorLimit` and `TestConnectionLimiter_KeepsAnHTTPCallInProgress`.

**Options.** The number of an accepted descriptor is a cheaper signal, but only a lower bound on the count. Connections
would take the low numbers that files release, until the files fill the reserve.
