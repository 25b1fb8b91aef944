# Which region a list of endpoints means

**Problem.** A client adopted the region of the first endpoint that answered. With two nodes of a stopped region at
addresses of a new one, a tester got the old region's object from 9 of 32 `object get`, and 3 of 12 `object put` exited 0
and were absent from the new region. Administrative commands chose again for each call. A joining node took the first map
of its `--join` list.

**Decision.** `mapstore.RegionSearch` is the one place that chooses. Its comment has the four rules. A command keeps its
first choice, and sends it as a gRPC header, which a node of another region refuses. Without that header a command with the
right map still called a stale control leader at an address of that map. Data calls were already safe, because a client
probes each stream with its region ID before it uses it.

| Option | Why not |
|---|---|
| A strict majority of all endpoints, or failure | Two endpoints with one dead, or a region that has lost most nodes, would need `--region-id`, exactly when an operator runs `status` and `cell recover`. It also breaks P7 |
| A majority of the endpoints that answer | One fast stale node wins while the others are slow or down. So do two stale nodes against one live and two dead ones |
| Adopt an uncontested minority at once | The same. Rule 3 waits 1.5 s, and asks up to 16 nodes of each map, because a new region usually holds the old one's addresses |
| Break a tie of endpoints by the nodes of the maps | It picks the old region when most of the new one is down. A tie is broken only in favour of the cached region |
| Any dissent among the listed nodes fails | One reused address, anywhere in the region, would then stop a client with one dead endpoint |
| A majority of any list | 501 handshakes per client for 1,000 endpoints. Sixteen unanimous answers in random order end the search |
| Identify a node by its resolved address | It misses a node with two interfaces. The reply now has the node's name; one of the previous release counts by address |

**Cost.** `New` asks a majority of the endpoints, at most 16, where it asked one, and closes the further connections. With
half or more of the endpoints silent it takes 1.5 s longer. Refused connections cost nothing.

**A wrong first version.** It returned the cached map after 1 s unless an *endpoint* disagreed. An outdated cache, one
stale endpoint and two silent ones then passed although the listed nodes had answered for the new region. The table of
`TestRegionSearchChoosesByEvidence` found it.

**What remains.** If no node of the intended region answers, a stale one is indistinguishable from the last survivor, and
is followed. A router corrects that once a majority answers. Pinning excludes it.

**Tests.** `TestCommandsIgnoreNodesOfAnEarlierRegion` runs both regions as processes. With the binary of 6d4c551 it fails.
