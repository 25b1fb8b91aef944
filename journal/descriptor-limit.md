# Active clients still use up the file descriptors

**Found by** an independent tester of clients, with a limit of 1,024 descriptors where the manual requires 65,536. The known issue is `descriptor-limit`.

| Case | Result |
|---|---|
| `restart-locks-out-connected-client` | With 1,200 clients, two graceful restarts left a client that had been served without a connection, in 3 of 4 runs. The first limiter had no failure in 2 |
| `files-outgrow-descriptor-reserve` | With 48 cells on 3 nodes, 600 clients and 10,000 PUTs/s, storage reached `EMFILE`. About 35 replicas were quarantined, and one or two rebuilt. The first limiter failed too |
| `reserve-refuses-silently` | No node logged why it accepted no connection |

**Cause.** The reserve is a 16th of the limit, whatever the number of replicas, and an active connection is never closed. The first limiter closed active
ones, which [collapsed under TLS](eviction-closes-active-connections.md). No third design was built. The limiter stays, because without it one process with
idle connections [stops every cell](connections-stop-all-cells.md). These cases were not run without any limiter.

**Fixed.** A refusal at the reserve is logged, like a failed accept. The reproduction and its control pass, and
`TestLimitedListener_LogsThatItRefusesConnections` failed without the fix.

**Test.** `TestKnownIssueActiveClientsKeepPeersOutNearTheDescriptorLimit`. No test covers the files that exceed the reserve.
