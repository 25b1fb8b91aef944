# A client read and wrote in the remains of an earlier region

**Case:** `stale-region-chosen`. **Found by** an [independent test](../zone-disk-region-tests.md). With two stale and three paused endpoints, no cached map and no pinned
region, 4 of 4 `object get` returned the earlier region's object.

**Cause.** Without a majority of the endpoints, the [search](../region-choice.md) took the only region that answered.

**No rule serves both cases.** Let two of five endpoints answer for region X, and the others be silent. In one history those are nodes of X, and in the other of the intended
region Y, which has X's addresses. The client receives the same messages in both. It must either refuse the survivors of X, or follow the remains of X.

**Fix.** A client, and so a router or a data command, refuses a region of which under half answer, counting its endpoints and a sample of the map's nodes. The error names the
region's ID, and pinning that or a cached map ends the refusal. If a sample of 16 shows too few, it grows to 64: with a third of the nodes and two of three endpoints down, 16
would refuse about one client in eight.

| Option | Decision |
|---|---|
| Always require a majority of the endpoints | One dead endpoint of two, which is a minority failure, would stop every new client |
| Refuse in administrative commands and joining nodes too | `status`, `cell recover` and the wiped nodes of a recovery run exactly when most nodes are down |
| Name the region in certificates | Its ID is drawn after they are issued, and a restore draws a new one for the same certificates |

**What remains.** An earlier region that still runs on half of its nodes is followed while no node of the intended one answers. That looks the same as a minority failure,
through which a region must serve. It stays an assumption of the guarantees, as does the choice of administrative commands.

**Cost.** P7 is weaker. While most of a region's nodes are down, a new client without `RegionID` or a cached map fails, and such a router waits, even for a cell that serves.
`TestLostPartitionFailsOnlyItsOwnKeys`, which loses six of nine nodes, therefore pins the region.

**Tests.** `TestMinorityOfARegionIsRefusedUnlessItIsPinnedOrCached`, `TestRouterWaitsForHalfOfItsEndpointsAndThenYieldsOnlyToAMajority`, and with processes
`TestDataCommandRefusesAMinorityOfARegionUnlessItIsPinned`.
