# Costs that grow with the region

**Problem.** From 24 to 48 nodes with 64 replicas each, connections and redials to a dead rack grew with the square of the node count.
`init` once took 3.7 times as long for twice the cells.

**Method.** Processes on ten cores of a shared VM, with data in a tmpfs, 25 replicas per node and 8 racks. The figures with a dead rack are
from 25 to 33 s after its loss. One run each.

| Per node | 404d087, 128 nodes | Now, 64 nodes | Now, 128 nodes |
|---|---|---|---|
| Connections | 91 | 88 | 90 |
| Idle cores; with a dead rack | 0.033; 0.049 | 0.041; 0.049 | 0.034; 0.050 |
| Dials/s with a dead rack | 40 | 17 | 21 |
| `init`, for the region | 5.8 s | 3.0 s | 5.2 s |

- **The square was an artifact of small regions.** With more replicas than nodes, every node is a peer of every other. Beyond about twice
  the replicas, the peers of a node are constant.
- **`init` is linear** without a shared disk, so nothing was changed. Placing 8,192 cells takes 2 s.
- **Redials.** The Raft mesh dialed a dead peer up to ten times a second for the whole outage. It now waits a twentieth of the outage, up to
  5 s. gRPC still dials each dead peer twice a second. That was left, because the control cell and restarting nodes depend on those
  connections, and the cost is bounded by the node's own peers.
- **Gossip had a real dependence on the region,** found by reading: each round rebuilt the roles and topology of all nodes and cells. With
  1,024 nodes and 8,192 cells that took 5 ms and 1.7 MB per second, half of the target for an idle node. It is now computed when the map or
  the peers change, and a round takes 3 µs for it.

**The target of 0.01 cores is missed.** A profile of an idle node has no dominant part: a quarter each is the Go scheduler and the event
loop's Raft traffic, 14% serving gRPC, 8% the load monitor and 5% starting gossip rounds. No region of 8,192 cells was run
as processes; [capacity-evidence](capacity-evidence.md) has one in the simulation.
