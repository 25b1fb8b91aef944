# Active clients used up the file descriptors

**Found by** an independent tester of clients, with a limit of 1,024 descriptors where the manual requires 65,536. The known issue was `descriptor-limit`.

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

**Test at that time.** `TestKnownIssueActiveClientsKeepPeersOutNearTheDescriptorLimit`. No test covers the files that exceed the reserve.

## The third design: a budget by count

Both earlier limiters acted on a new connection before they knew its caller, so they had to treat peers like clients. The second also
reserved a constant, while the need of storage grows with the replicas.

- Each use now has a bound, in package `descriptors`. Accepted connections get the rest, and are counted instead of polled.
- A 16th of those slots is provisional. A connection beyond the limit of clients gets one until its first stream or authorized call shows
  its caller. A client is then refused, and a peer displaces a client. A provisional connection that is silent for 250 ms yields its slot.
- A client never displaces an active client, which is what made the first limiter collapse.

| Option | Verdict |
|---|---|
| A second port for peers | Not built. It changes every deployment |
| Recognize peers by their source address | Not built. The map has names, and clients may share a host with a node |
| A marker before the TLS handshake | Not built. It would save the handshake of a refused client, but 6d4c551 would take it for gRPC |
| Keep polling the free descriptors, and evict as storage grows | Rejected: files can still outgrow the reserve between two polls |

**Cost.** The reserve is for the worst case, so a node with 1,024 descriptors serves fewer clients than before. With 65,536 and 25 replicas
in a region of 1,000 nodes, 51,000 remain. A refused client costs a handshake per attempt.

**On real processes.** Three nodes with 1,024 descriptors and 24 replicas each, 600 TLS clients, 1,000 calls/s, and one node killed and
restarted. The limit fits about 400 clients. No node used over 806 descriptors, no replica failed, and the restarted node rejoined. The
first version failed 10,393 of 24,602 calls and caused nine leadership transfers, because a follower took the refusal of its proxy stream
for an unreachable leader. Nodes' call streams now count as peers, and that refusal as no evidence: 3,759 failed calls, and no transfer.
