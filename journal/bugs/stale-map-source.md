# A client kept polling a partitioned node

**Case:** `stale-map-source`.

An independent tester of clients cut a router's map source off from its peers, and added a cell. That cell's calls failed
for 40 s or more.

**Cause.** Every poll asked the same node first, and its answer "nothing newer" ended the poll.

**Fix.** While a route fails and the map does not change, each poll starts with the next of four nodes, which are in
different racks if possible. A random node per poll would cost every client a handshake each time, in every outage.

**Cost.** Up to three more connections per client and 40 s while a route fails.

**Test.** `TestClient_LeavesAStaleMapSourceWhileARouteFails`.
